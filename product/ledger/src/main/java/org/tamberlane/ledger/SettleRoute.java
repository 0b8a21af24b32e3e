package org.tamberlane.ledger;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.Reports;
import org.tamberlane.books.UnsettledDay;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.GroupBalance;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.history.CampaignChange.Budgets;
import org.tamberlane.books.history.CampaignChange.Statement;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Money;
import org.tamberlane.escrow.message.Notice;

/**
 * The call behind {@code ledger settle}. It logs the operator's statements, offers the books each win that a restore wrote
 * off, in the win log's order, and then closes the stated days. Every step is safe to repeat, but a late repeat would
 * undo a later statement, so the first shard remembers the key of a call that was finished.
 */
record SettleRoute(Shards shards) {
    private static final Logger LOG = LoggerFactory.getLogger(SettleRoute.class);
    private static final Set<String> FIELDS = Set.of("campaign", "day", "budget", "total_budget");
    private static final int MOST_IN_A_COMMAND = 1_000;

    private record CampaignDay(String campaign, long epochDay) {
        static CampaignDay of(UnsettledDay day) {
            return new CampaignDay(day.spend().campaign(), day.spend().day().toEpochDay());
        }
    }

    void handle(Call call) throws IOException {
        ObjectNode body = call.json();
        call.reply()
                .json(
                        200,
                        !call.write().isKeyed()
                                ? settle(call.actor(), body)
                                : settleOnce(
                                        call.actor(),
                                        body,
                                        call.write()
                                                .key(JsonNodeFactory.instance
                                                        .objectNode()
                                                        .set("settle", body))));
    }

    /** A repeat states nothing, and shows the days as they are now. */
    ObjectNode settleOnce(String actor, ObjectNode body, long key) throws IOException {
        shards.all().forEach(Shard::catchUp);
        Shard first = shards.all().getFirst();
        if (first.read(books -> books.state().knowsKey(key))) {
            List<UnsettledDay> days = unsettledDays();
            var groups = new GroupSettlement(shards);
            groups.recall(withPaidDays());
            return answer(days, days, 0, 0, groups);
        }
        ObjectNode answer = settle(actor, body);
        var _ = first.submit(EditCommand.Edit.noteOf(actor, key));
        return answer;
    }

    ObjectNode settle(String actor, ObjectNode body) throws IOException {
        shards.all().forEach(Shard::catchUp);
        var groups = new GroupSettlement(shards);
        Map<CampaignDay, Statement> statements = statementsIn(body, groups);
        List<UnsettledDay> before = unsettledDays();
        groups.recall(withPaidDays());
        Map<Shard, List<Statement>> statedByShard = new HashMap<>();
        // In one order, so that two calls at once count each other's charges against a group.
        for (var ofShard : before.stream()
                .filter(day -> !staysAccepted(day, statements.get(CampaignDay.of(day)), groups))
                .collect(groupingBy(
                        day -> shards.of(day.spend().campaign()),
                        () -> new TreeMap<>(Comparator.comparingInt(shards.all()::indexOf)),
                        Collectors.toList()))
                .entrySet()) {
            List<Statement> stated = ofShard.getValue().stream()
                    .map(day -> statements.get(CampaignDay.of(day)))
                    .filter(Objects::nonNull)
                    .toList();
            statedByShard.put(ofShard.getKey(), stated);
            groups.statementsOver(ofShard.getValue()).stream()
                    .gather(Gatherers.windowFixed(MOST_IN_A_COMMAND))
                    .forEach(some ->
                            commit(ofShard.getKey(), new EpochCommand.StateBudgets(actor, List.of(), false, some)));
            state(ofShard.getKey(), actor, stated, false);

            charge(ofShard.getKey(), ofShard.getValue(), groups);
        }
        // Before they close, as a day may then be final at once.
        List<UnsettledDay> after = unsettledDays();
        // A group's budget that nobody has stated must not make a write-off final, as the restore may have lost its
        // raise.
        Set<CampaignDay> awaitGroups = after.stream()
                .filter(day -> !groups.stated().keySet().containsAll(groups.limiting(day)))
                .map(CampaignDay::of)
                .collect(toSet());
        statedByShard.forEach((shard, ofShard) -> state(
                shard,
                actor,
                ofShard.stream()
                        .filter(each -> !awaitGroups.contains(new CampaignDay(each.campaign(), each.epochDay())))
                        .toList(),
                true));
        groups.stated()
                .forEach((budget, nanoUsd) -> LOG.info("{} stated ${} for {}", actor, Money.format(nanoUsd), budget));
        long stated = before.stream()
                .map(CampaignDay::of)
                .filter(statements::containsKey)
                .count();
        LOG.info("{} settled the write-offs of a restore, and stated the budgets of {} days", actor, stated);
        return answer(before, after, stated, statements.size() - stated, groups);
    }

    private ObjectNode answer(
            List<UnsettledDay> before, List<UnsettledDay> after, long stated, long passedOver, GroupSettlement groups) {
        Set<CampaignDay> open = unsettledDays().stream()
                .filter(day -> !day.isClosed())
                .map(CampaignDay::of)
                .collect(toSet());
        ObjectNode answer = JsonNodeFactory.instance
                .objectNode()
                .put("written_off_before", writtenOff(before))
                .put("written_off", writtenOff(after))
                .put("stated", stated)
                .put("passed_over", passedOver);
        ArrayNode rows = answer.putArray("days");
        for (UnsettledDay day : after) {
            rows.addObject()
                    .put("campaign", day.spend().campaign())
                    .put("day", day.spend().day().toString())
                    .put("budget", Money.format(day.budgetNanoUsd()))
                    .put("charged", Money.format(day.spend().totals().chargedNanoUsd()))
                    .put(
                            "written_off_restore",
                            Money.format(day.spend().totals().restoreNanoUsd()))
                    .put(
                            "limited_by",
                            groups.limiting(day).stream()
                                    .min(Comparator.comparing(groups.stated()::containsKey))
                                    .map(budget -> budget.group().path()
                                            + (budget.span() == GroupBalance.LIFETIME ? " total_budget" : " budget"))
                                    .orElse(day.isLimitedByTotal() ? "total_budget" : "budget"))
                    .put("settled", !open.contains(CampaignDay.of(day)));
        }
        return answer;
    }

    /** A settled day is charged again only if the file says more than its listing. */
    private static boolean staysAccepted(UnsettledDay day, @Nullable Statement statement, GroupSettlement groups) {
        return day.isClosed()
                && !groups.hasStatementOver(day)
                && (statement == null || statement.budgets().equals(new Budgets(day.budgetNanoUsd(), null)));
    }

    private List<UnsettledDay> unsettledDays() {
        return withPaidDays().stream()
                .filter(day ->
                        !day.isClosed() || day.spend().totals().restoreNanoUsd().signum() != 0)
                .toList();
    }

    /** Also those that only keep their groups' statements. */
    private List<UnsettledDay> withPaidDays() {
        shards.all().forEach(Shard::catchUp);
        return shards.scan("", Reports::unsettledDays).flatMap(List::stream).toList();
    }

    private static String writtenOff(List<UnsettledDay> days) {
        return Money.format(days.stream()
                .map(day -> day.spend().totals().restoreNanoUsd())
                .reduce(BigInteger.ZERO, BigInteger::add));
    }

    private static void state(Shard shard, String actor, List<Statement> statements, boolean closes) {
        statements.stream()
                .gather(Gatherers.windowFixed(MOST_IN_A_COMMAND))
                .forEach(some -> commit(shard, new EpochCommand.StateBudgets(actor, some, closes)));
        // So that the scan sees every win that was written off before the statement.
        shard.catchUp();
    }

    private static void charge(Shard shard, List<UnsettledDay> days, GroupSettlement groups) throws IOException {
        Set<CampaignDay> asked = days.stream().map(CampaignDay::of).collect(toSet());
        List<Notice> wins = new ArrayList<>();
        var charger = new Charger(shard, () -> groups.reserveFor(shard, days));
        shard.scanWins(days.stream().mapToLong(UnsettledDay::fromRow).min().orElseThrow(), (_, row) -> {
            if (row.recorded().isWrittenOffByRestore()
                    && asked.contains(
                            new CampaignDay(row.campaign(), row.recorded().day()))) {
                wins.add(row.notice());
            }
            if (wins.size() == MOST_IN_A_COMMAND) {
                charger.charge(List.copyOf(wins));
                wins.clear();
            }
        });
        if (!wins.isEmpty()) {
            charger.charge(wins);
        }
        charger.charge(List.of());
    }

    /** Reserves its groups' money anew whenever its hold has been broken. */
    private static final class Charger {
        private static final int MOST_TRIES = 5;

        private final Shard shard;
        private final Supplier<Function<List<Notice>, Command>> reserve;
        private Function<List<Notice>, Command> reserved;

        Charger(Shard shard, Supplier<Function<List<Notice>, Command>> reserve) {
            this.shard = shard;
            this.reserve = reserve;
            reserved = reserve.get();
        }

        void charge(List<Notice> wins) {
            for (int tries = 0; tries < MOST_TRIES; tries++) {
                Result result = shard.submit(reserved.apply(wins));
                if (!(result instanceof Result.Late)) {
                    requireDone(result);
                    return;
                }
                reserved = reserve.get();
            }
            throw new UnavailableException(
                    "the ledger is too slow to hold an order's money for the settlement; run it again");
        }
    }

    private static void commit(Shard shard, Command command) {
        requireDone(shard.submit(command));
    }

    private static void requireDone(Result result) {
        if (!(result instanceof Result.Done)) {
            throw new IllegalStateException("the books did not take a step of the settlement: " + result);
        }
    }

    private Map<CampaignDay, Statement> statementsIn(ObjectNode body, GroupSettlement groups) {
        JsonNode rows = body.path("budgets");
        if (body.size() != (rows.isArray() ? 1 : 0)) {
            throw Problem.invalid("budgets", "must be a list, and the only field");
        }
        Map<CampaignDay, Statement> statements = new HashMap<>();
        for (int i = 0; i < rows.size(); i++) {
            String place = "budgets[" + i + "].";
            JsonNode row = rows.get(i);
            row.fieldNames().forEachRemaining(name -> {
                if (!FIELDS.contains(name)) {
                    throw Problem.invalid(place + name, "is not a field");
                }
            });
            String id = field(
                    row, place, "campaign", "the id of a campaign, or orders/ID or advertisers/ID", this::knownId);
            int day = field(row, place, "day", "a date such as 2027-01-04", SettleRoute::epochDay);
            GroupId group = GroupId.ofPath(id).orElse(null);
            if (group != null) {
                Map.of("budget", day, "total_budget", GroupBalance.LIFETIME).forEach((name, span) -> {
                    if (!row.path(name).asText("").isEmpty()
                            && !groups.state(new GroupSettlement.Budget(group, span), amount(row, place, name))) {
                        throw Problem.invalid(place + name, "is stated twice for " + id);
                    }
                });
                continue;
            }
            var budgets = new Budgets(
                    amount(row, place, "budget"),
                    row.hasNonNull("total_budget") ? amount(row, place, "total_budget") : null);
            if (statements.put(new CampaignDay(id, day), new Statement(id, day, budgets)) != null) {
                throw Problem.invalid(place + "day", "is stated twice for " + id);
            }
        }
        return statements;
    }

    private String knownId(String id) {
        boolean isKnown = GroupId.ofPath(id)
                .map(group -> shards.all()
                        .getFirst()
                        .read(books -> books.reports().group(group).isPresent()))
                .orElseGet(() -> shards.of(id)
                        .read(books -> books.state().campaignsById().containsKey(id)));
        if (!isKnown) {
            throw new IllegalArgumentException();
        }
        return id;
    }

    private static int epochDay(String text) {
        return Math.toIntExact(LocalDate.parse(text).toEpochDay());
    }

    private static long amount(JsonNode row, String place, String name) {
        return field(row, place, name, "an amount of dollars from 0 up, such as 2.50", text -> {
            long nanoUsd = Money.parse(text).nanoUsd();
            if (nanoUsd < 0) {
                throw new IllegalArgumentException();
            }
            return nanoUsd;
        });
    }

    private static <T> T field(JsonNode row, String place, String name, String form, Function<String, T> parse) {
        String text = row.path(name).asText("");
        try {
            return parse.apply(text);
        } catch (IllegalArgumentException | DateTimeException | ArithmeticException _) {
            throw Problem.invalid(place + name, "must be " + form + ", not '" + text + "'");
        }
    }
}
