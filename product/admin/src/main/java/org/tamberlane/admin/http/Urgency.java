package org.tamberlane.admin.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Limits;
import org.tamberlane.campaign.Campaign.Status;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.campaign.json.Value;

/**
 * How much it matters that a small edit gets through a crowd of others. It only picks the {@link EditRoom}, so a wrong
 * judgement by books that lag costs no right answer.
 */
public enum Urgency {
    /** It raises a limit, or is about something else. */
    ORDINARY(256, 512),
    /** It only tightens, and leaves over half of what is left. A tool that adjusts budgets sends crowds of these. */
    TRIM(128, 512),
    /** It stops, or takes at least half of the money, the price or the time that is left, whatever else it does. */
    CUT(192, 2_048);

    private static final Set<String> LIMITS =
            Set.of("id", "version", "status", "daily_budget", "total_budget", "bid_cpm", "end_time");

    private static final Money ANY_AMOUNT = new Money(Long.MAX_VALUE);

    /** A campaign's or a group's limits, and the money that is charged or held against its budgets. */
    public record Standing(Limits limits, long endMillis, long todayNanoUsd, long everNanoUsd) {}

    /** The places in its room. The fewest are enough to keep a processor busy, while each edit waits for its round trips. */
    final int fewestPlaces;

    final int mostPlaces;

    Urgency(int fewestPlaces, int mostPlaces) {
        this.fewestPlaces = fewestPlaces;
        this.mostPlaces = mostPlaces;
    }

    /** @param stored null if this replica has none */
    public static Urgency of(ObjectNode json, @Nullable Standing stored, Instant now) {
        Urgency ifUnchanged =
                json.propertyStream().allMatch(field -> LIMITS.contains(field.getKey())) ? TRIM : ORDINARY;
        if (stored == null) {
            return ifUnchanged;
        }
        try {
            List<Urgency> changes = changes(json, stored, now);
            if (changes.isEmpty()) {
                return ifUnchanged;
            }
            return changes.contains(CUT) ? CUT : changes.contains(ORDINARY) ? ORDINARY : TRIM;
        } catch (InvalidFieldException _) {
            return ORDINARY; // Its plan says what is wrong with it.
        }
    }

    private static List<Urgency> changes(ObjectNode json, Standing stored, Instant now) {
        record Limit(String field, long from, long used, ToLongFunction<Value> read) {}
        ToLongFunction<Value> amount = value -> value.money(ANY_AMOUNT).nanoUsd();
        Limits limits = stored.limits();
        List<Urgency> changes = new ArrayList<>();
        for (Limit limit : List.of(
                new Limit("status", room(limits.status()), 0, value -> room(value.oneOf(Status.values()))),
                new Limit("daily_budget", limits.daily(), stored.todayNanoUsd(), amount),
                new Limit("total_budget", limits.total(), stored.everNanoUsd(), amount),
                new Limit("bid_cpm", limits.bidCpm(), 0, amount),
                new Limit(
                        "end_time",
                        stored.endMillis(),
                        now.toEpochMilli(),
                        value -> value.time(ZoneOffset.UTC.getRules()).toEpochMilli()))) {
            if (json.has(limit.field)) {
                long to = json.hasNonNull(limit.field)
                        ? limit.read.applyAsLong(new Value(json.get(limit.field), limit.field))
                        : Limits.UNLIMITED;
                if (to != limit.from) {
                    changes.add(to > limit.from ? ORDINARY : to - limit.used > limit.from - to ? TRIM : CUT);
                }
            }
        }
        return changes;
    }

    private static long room(Status status) {
        return status == Status.ACTIVE ? 1 : 0;
    }
}
