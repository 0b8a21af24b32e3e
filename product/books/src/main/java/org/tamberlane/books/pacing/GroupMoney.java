package org.tamberlane.books.pacing;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.GroupBook;
import org.tamberlane.books.state.ShardState;

/**
 * Keeps the members of an advertiser or an order from each treating its money as their own. Each may keep ready only an
 * equal number of bids, and when little is free beside what they hold, all of them give back what lies idle.
 */
final class GroupMoney {
    private static final long LOOK_MILLIS = 250;
    private static final long MOST_REST_MILLIS = 2_000;

    /** For a group whose free money has hardly changed. */
    private static final long CALM_LOOK_MILLIS = 5_000;

    /** A group is short once its members hold so many times more unbid money than it has free. */
    private static final int SHORT_FACTOR = 16;

    /** The rest is left for the members that turn out to be busy. */
    private static final double STANDING_SHARE = 0.5;

    /** What a group's open members had at its last look. */
    private static final class Look {
        long millis;
        long restsUntilMillis;
        long freeNanoUsd;
        int members;

        /** What one bid for each of them reserves. */
        double roundNanoUsd;

        double leasedNanoUsd;

        /** The bids for each at which their standing bids were last reviewed. */
        double reviewedBids;

        double unbidBids() {
            return ((double) freeNanoUsd + leasedNanoUsd) / roundNanoUsd;
        }
    }

    /** By the number of their group. */
    private final List<Look> looks = new ArrayList<>();

    private int swept;

    /** How many bids of its groups' unbid money this campaign may count on for its standing bids. */
    double unbidBids(CampaignBook book) {
        return least(book, Look::unbidBids) * STANDING_SHARE;
    }

    /** The same of their free money. */
    double freeBids(CampaignBook book) {
        return least(book, look -> (double) look.freeNanoUsd / look.roundNanoUsd);
    }

    /**
     * Looks at the share of the groups that is due after so long.
     *
     * @param onResized hears each member whose part has changed, or whose group has more free
     * @param onShort hears each member that should give back idle money
     */
    void review(ShardState state, long millis, Consumer<CampaignBook> onResized, Consumer<CampaignBook> onShort) {
        List<GroupBook> groups = state.groups().all();
        long now = state.timeline().ledgerMillis();
        for (long left = Math.ceilDiv(Math.min(millis, LOOK_MILLIS) * groups.size(), LOOK_MILLIS); left > 0; left--) {
            swept = (swept + 1) % groups.size();
            while (looks.size() <= swept) {
                looks.add(new Look());
            }
            GroupBook group = groups.get(swept);
            if (now >= looks.get(swept).restsUntilMillis
                    && group.hasBudget()
                    && !group.members().isEmpty()) {
                review(group, now, onResized, onShort);
            }
        }
    }

    private void review(GroupBook group, long now, Consumer<CampaignBook> onResized, Consumer<CampaignBook> onShort) {
        Look look = looks.get(group.number());
        long free = group.freeNanoUsd(group.today());
        // The more is free beside what the members hold, the longer it must last.
        look.restsUntilMillis = look.leasedNanoUsd == 0
                ? 0
                : now + (long) Math.min(MOST_REST_MILLIS, LOOK_MILLIS * (double) free / look.leasedNanoUsd);
        boolean isCalm = Math.abs(free - look.freeNanoUsd) < look.freeNanoUsd / 8
                && (double) free * SHORT_FACTOR > 2 * look.leasedNanoUsd;
        if (isCalm && look.members == group.members().size() && now - look.millis < CALM_LOOK_MILLIS) {
            return;
        }
        List<CampaignBook> open = group.members().stream()
                .filter(member -> member.listing().open())
                .toList();
        boolean hasMore = free > look.freeNanoUsd;
        look.millis = now;
        look.freeNanoUsd = free;
        look.members = group.members().size();
        look.roundNanoUsd = Math.max(
                1,
                open.stream()
                        .mapToDouble(member -> (double) member.terms().bidNanoUsd())
                        .sum());
        look.leasedNanoUsd = open.stream()
                .mapToDouble(member -> (double) member.leasedNanoUsd())
                .sum();
        if (hasMore || Math.abs(look.unbidBids() - look.reviewedBids) > look.reviewedBids / 16) {
            look.reviewedBids = look.unbidBids();
            open.forEach(onResized);
        }
        // A shard can't see another's requests. That its free money is gone is all that it learns of them.
        boolean isShort = (double) free * SHORT_FACTOR < look.leasedNanoUsd && group.isShared();
        if (isShort || (look.leasedNanoUsd > 0 && open.stream().anyMatch(member -> waitsFor(member, free, look)))) {
            open.forEach(onShort);
        }
    }

    /** Whether requests wait for money that the member's own budgets have, and that only other holders could give. */
    private static boolean waitsFor(CampaignBook member, long freeNanoUsd, Look look) {
        if (!member.isWanted() || member.budget().ownFreeNanoUsd() <= freeNanoUsd) {
            return false;
        }
        long large = member.leastLargeWantNanoUsd();
        boolean isLow = (double) freeNanoUsd * SHORT_FACTOR < look.leasedNanoUsd
                || freeNanoUsd < member.terms().bidNanoUsd();
        return (large > freeNanoUsd && (double) (large - freeNanoUsd) <= look.leasedNanoUsd)
                || (isLow
                        && member.accounts().stream()
                                .anyMatch(account ->
                                        account.isCurrent() && account.isUrgent() && account.unmetNanoUsd() > 0));
    }

    private double least(CampaignBook book, ToDoubleFunction<Look> bids) {
        double least = Double.POSITIVE_INFINITY;
        for (GroupBook group : book.groups()) {
            Look look = group.hasBudget() && group.number() < looks.size() ? looks.get(group.number()) : null;
            least = look == null || look.members == 0 ? least : Math.min(least, bids.applyAsDouble(look));
        }
        return least;
    }
}
