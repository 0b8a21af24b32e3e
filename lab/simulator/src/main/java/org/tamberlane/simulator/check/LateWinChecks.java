package org.tamberlane.simulator.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.GroupBalance;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.Day;
import org.tamberlane.books.state.GroupBook;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.ShardLog;
import org.tamberlane.simulator.world.World;

/** Holds the late wins of groups' members to their ruling on any number of shards, throwing a {@link Violation}. */
public final class LateWinChecks implements Observer {
    private record CampaignDay(int shard, int campaign, int epochDay) {
        CampaignDay(Bid bid) {
            this(bid.shard(), bid.campaign(), bid.day());
        }
    }

    private final World world;
    private final Tally tally;
    private final Set<Bid> recorded = new HashSet<>();

    /** What all its budgets left, over all shards, after the last commit. */
    private Map<CampaignDay, Long> freeNanoUsd = Map.of();

    /** For each win that the books have deferred, the least of that since. */
    private final Map<Bid, Long> leastFreeNanoUsd = new HashMap<>();

    private boolean wasRestored;

    public LateWinChecks(World world, Tally tally) {
        this.world = world;
        this.tally = tally;
    }

    /** Restored books have lost wins and budgets, and write off by rules of their own. */
    public void restored() {
        wasRestored = true;
    }

    @Override
    public void answered(BidderNode bidder, Notice notice, NoticeOutcome outcome) {
        if (outcome == NoticeOutcome.SAVED
                && notice.kind() != Notice.Kind.FINAL_LOSS
                && !recorded.contains(notice.bid())) {
            throw new Violation(
                    "the win of %s was acknowledged, but is not in the win log",
                    notice.bid().id());
        }
    }

    @Override
    public void committed(int shard, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {
        Map<CampaignDay, Long> before = freeNanoUsd;
        freeNanoUsd = findFreeMoney();
        long charged = wins.stream()
                .mapToLong(win -> Math.max(0, win.chargedNanoUsd()))
                .sum();
        ToLongFunction<Bid> throughout = bid -> Math.min(
                        before.getOrDefault(new CampaignDay(bid), 0L),
                        freeNanoUsd.getOrDefault(new CampaignDay(bid), 0L))
                - charged;
        if (!freeNanoUsd.equals(before)) {
            leastFreeNanoUsd.replaceAll((bid, least) -> Math.min(least, throughout.applyAsLong(bid)));
        }
        for (WinRow win : wins) {
            recorded.add(win.bid());
            Long whileDeferred = leastFreeNanoUsd.remove(win.bid());
            tally.add(Tally.Figure.DEFERRED_WINS_CHARGED, whileDeferred != null && win.chargedNanoUsd() > 0 ? 1 : 0);
            // Wins that waited together can't each have the same free money.
            check(
                    win,
                    Math.min(
                            Objects.requireNonNullElse(whileDeferred, Long.MAX_VALUE) - charged,
                            throughout.applyAsLong(win.bid())));
        }
        for (int place = 0; place < entry.size(); place++) {
            if (entry.get(place) instanceof NoticeCommand.Settle batch
                    && results.get(place) instanceof Result.Answer(var _, NoticeMessage.Receipts given)
                    && given.receipts().contains(Receipt.DEFERRED)) {
                batch.notices()
                        .notices()
                        .deferredBy(given.receipts())
                        .forEach(win -> leastFreeNanoUsd.putIfAbsent(win.bid(), throughout.applyAsLong(win.bid())));
            }
        }
    }

    private void check(WinRow row, long surelyFreeNanoUsd) {
        long uncovered = row.recorded().uncoveredNanoUsd();
        if (!wasRestored
                && row.recorded().day() == row.bid().day()
                && uncovered > 0
                && ExactFees.grossNanoUsd(
                                        row.bid(),
                                        row.recorded().priceNanoUsd(),
                                        row.bid().quantityMillionths())
                                - row.recorded().chargedNanoUsd()
                        <= surelyFreeNanoUsd) {
            throw new Violation(
                    "%d of the late win of %s was written off, though its budgets had %d free",
                    uncovered, row.bid().id(), surelyFreeNanoUsd);
        }
    }

    private Map<CampaignDay, Long> findFreeMoney() {
        Map<CampaignDay, Long> all = new HashMap<>();
        for (ShardLog shard : world.shards()) {
            for (CampaignBook book : shard.books().state().campaigns()) {
                long ofTotal = Math.min(
                        book.terms().totalNanoUsd() - book.budget().lifetimeCommittedNanoUsd(),
                        freeInGroups(book, GroupBalance.LIFETIME));
                for (Day day : book.recentDays()) {
                    long ofDay =
                            Math.min(day.budgetNanoUsd() - day.committedNanoUsd(), freeInGroups(book, day.epochDay()));
                    all.put(new CampaignDay(shard.number(), book.number(), day.epochDay()), Math.min(ofTotal, ofDay));
                }
            }
        }
        return all;
    }

    /** By the lowest budget that any shard knows. */
    private long freeInGroups(CampaignBook member, int span) {
        long free = Long.MAX_VALUE;
        for (GroupBook group : member.groups()) {
            long budget = Long.MAX_VALUE;
            long committed = 0;
            for (ShardLog shard : world.shards()) {
                GroupBook copy =
                        shard.books().state().groups().get(group.group().id());
                if (copy != null) {
                    budget = Math.min(budget, copy.budgetNanoUsd(span));
                    committed += copy.committedNanoUsd(span);
                }
            }
            free = Math.min(free, budget - committed);
        }
        return free;
    }
}
