package org.tamberlane.books.command;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Merge.Part;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The settings that hold a campaign or a group back. Amounts are in nano-dollars, and no total budget is {@link #UNLIMITED}. */
public record Limits(Campaign.Status status, long daily, long total, long bidCpm) {
    public static final long UNLIMITED = Long.MAX_VALUE;

    private static final int STEEP_FACTOR = 10;
    private static final List<Part> AMOUNTS = List.of(Part.DAILY_BUDGET, Part.TOTAL_BUDGET, Part.BID_CPM);

    public static Limits of(PackedCampaign packed) {
        Campaign campaign = packed.outline();
        return new Limits(
                campaign.status(),
                campaign.dailyBudget().nanoUsd(),
                nanoUsd(campaign.totalBudget()),
                campaign.offer().bidCpm().nanoUsd());
    }

    public static Limits of(Group group) {
        return new Limits(group.status(), nanoUsd(group.dailyBudget()), nanoUsd(group.totalBudget()), 0);
    }

    private static long nanoUsd(@Nullable Money budget) {
        return budget == null ? UNLIMITED : budget.nanoUsd();
    }

    /** Whether an amount rises more than tenfold, from zero, or to no limit. */
    public static boolean isSteep(long from, long to) {
        // Ten times the largest budget would overflow.
        return to > from && (to == UNLIMITED || Math.ceilDiv(to, STEEP_FACTOR) > from);
    }

    /** Whether it stops or has a lower budget, so that money may have to be recalled. */
    public boolean recalls(Limits before) {
        return (before.status == Campaign.Status.ACTIVE && status != Campaign.Status.ACTIVE)
                || daily < before.daily
                || total < before.total;
    }

    /** Whether a write of these parts of it pauses or archives, though it may find that done already. */
    public boolean stopsBy(Set<Part> parts) {
        return parts.contains(Part.STATUS) && status != Campaign.Status.ACTIVE;
    }

    public Set<Part> looserThan(Limits other) {
        return where(part -> room(part) > other.room(part));
    }

    public Set<Part> otherThan(Limits other) {
        return where(part -> room(part) != other.room(part));
    }

    boolean risesSteeplyFrom(Limits before) {
        return AMOUNTS.stream().anyMatch(part -> isSteep(before.room(part), room(part)));
    }

    static void write(WireWriter out, Limits limits) {
        out.choice(limits.status).number(limits.daily).number(limits.total).number(limits.bidCpm);
    }

    static Limits read(WireReader in) {
        return new Limits(in.choice(Campaign.Status.values()), in.number(), in.number(), in.number());
    }

    private static Set<Part> where(Predicate<Part> test) {
        return Arrays.stream(Part.values()).filter(test).collect(Collectors.toSet());
    }

    /** The more, the looser. */
    private long room(Part part) {
        return switch (part) {
            case STATUS ->
                switch (status) {
                    case ACTIVE -> 2;
                    case PAUSED -> 1;
                    case ARCHIVED -> 0;
                };
            case DAILY_BUDGET -> daily;
            case TOTAL_BUDGET -> total;
            case BID_CPM -> bidCpm;
            case REST, NAME, LABELS, END_TIME -> 0;
        };
    }
}
