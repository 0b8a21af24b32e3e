package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.books.command.GroupBalance;

/**
 * A campaign's part in its groups' sums. It remembers what it last counted there and adds the difference, so the groups
 * stay exact by whatever rule the campaign's own {@link Sums} change.
 */
final class Membership {
    private final CampaignBook book;
    private final Int2ObjectMap<Counted> countedBySpan = new Int2ObjectArrayMap<>();

    private final Int2LongMap deferredBySpan = new Int2LongArrayMap();

    /** Its order and its advertiser, as far as they have records. */
    List<GroupBook> groups = List.of();

    private final class Counted {
        final List<GroupSum> sums;
        long committed;
        long lateWriteOffs;

        Counted(int span) {
            sums = groups.stream().map(group -> group.enter(span)).toList();
        }

        void set(long committedNanoUsd, long lateWriteOffsNanoUsd) {
            for (GroupSum sum : sums) {
                sum.committed.add(committedNanoUsd - committed);
                sum.lateWriteOffs.add(lateWriteOffsNanoUsd - lateWriteOffs);
            }

            committed = committedNanoUsd;
            lateWriteOffs = lateWriteOffsNanoUsd;
        }
    }

    Membership(CampaignBook book) {
        this.book = book;
    }

    /** Makes these its groups, and brings its money along. */
    void join(List<GroupBook> all) {
        for (int span : countedBySpan.keySet().toIntArray()) {
            withdraw(span);
        }
        all.stream().filter(group -> !groups.contains(group)).forEach(group -> deferredBySpan.forEach(group::defer));
        groups = all;
        recount();
    }

    /** Counts the price of one of the {@link DeferredWins}, or takes it back. */
    void defer(List<Integer> days, long nanoUsd) {
        for (int span : withLifetime(days)) {
            GroupBook.add(deferredBySpan, span, nanoUsd);
            groups.forEach(group -> group.defer(span, nanoUsd));
        }
    }

    /** Whether the other shards already allow for this much more, be it charged or written off. */
    boolean sharesCover(int epochDay, long nanoUsd) {
        for (GroupBook group : groups) {
            if (!group.isAllowedFor(epochDay, nanoUsd)) {
                return false;
            }
        }
        return true;
    }

    /** Whether its groups have the money for a deferred win, but the round has offered it to another shard's first. */
    boolean isContested(List<Integer> days, long nanoUsd) {
        List<Integer> spans = withLifetime(days);
        return spans.stream().anyMatch(span -> nanoUsd > uncommittedNanoUsd(span))
                && groups.stream().allMatch(group -> spans.stream().allMatch(span -> group.mayCover(span, nanoUsd)));
    }

    private static List<Integer> withLifetime(List<Integer> days) {
        return Stream.concat(days.stream(), Stream.of(GroupBalance.LIFETIME)).toList();
    }

    /** Must follow each change of what the campaign has charged, held or written off. */
    void recount() {
        if (groups.isEmpty()) {
            return;
        }
        Budget budget = book.budget;
        count(GroupBalance.LIFETIME, budget.lifetimeCommittedNanoUsd(), budget.lifetimeLateWriteOffsNanoUsd());
        for (Day day : book.days.all()) {
            count(day.epochDay(), day.committedNanoUsd(), budget.lateWriteOffsNanoUsd(day));
            if (day.awaited && day.usedNanoUsd() == 0 && day.chargedNanoUsd() + budget.lateWriteOffsNanoUsd(day) > 0) {
                groups.forEach(group -> group.billedAhead.add(book));
            }
        }
    }

    /** A day moves to the history, and stays in its groups' books. */
    void noteRemoval(Day finalDay) {
        withdraw(finalDay.epochDay());
        long billed = finalDay.chargedNanoUsd() + book.budget.lateWriteOffsNanoUsd(finalDay);
        groups.forEach(group -> group.addFinalBill(finalDay.epochDay(), billed));
    }

    /** What all its groups leave for grants. */
    long freeNanoUsd(int epochDay) {
        long free = Long.MAX_VALUE;
        for (GroupBook group : groups) {
            free = Math.min(free, group.freeNanoUsd(epochDay));
        }
        return free;
    }

    boolean isLimitedByOtherDates() {
        for (GroupBook group : groups) {
            if (group.isLimitedByOtherDates()) {
                return true;
            }
        }
        return false;
    }

    /** What they leave of one budget beside charged and held money. */
    long uncommittedNanoUsd(int span) {
        long left = Long.MAX_VALUE;
        for (GroupBook group : groups) {
            left = Math.min(left, group.leftNanoUsd(span, false));
        }
        return left;
    }

    /** Whether it may still bid with money that one of its groups no longer has, or that a restore's lost bids may have. */
    boolean needsRecall() {
        return groups.stream()
                        .anyMatch(group -> group.awaitsLostBids()
                                || group.isOverdrawn(GroupBalance.LIFETIME)
                                || group.isOverdrawn(book.today().epochDay())
                                || group.isOverdrawn(book.days.leased().epochDay()))
                && book.accounts().stream().anyMatch(account -> account.isCurrent() && account.heldNanoUsd() > 0);
    }

    private void count(int span, long committedNanoUsd, long lateWriteOffsNanoUsd) {
        countedBySpan
                .computeIfAbsent(span, (int missing) -> new Counted(missing))
                .set(committedNanoUsd, lateWriteOffsNanoUsd);
    }

    private void withdraw(int span) {
        Counted counted = countedBySpan.remove(span);
        if (counted != null) {
            counted.set(0, 0);
            groups.forEach(group -> group.leave(span));
        }
    }
}
