package org.tamberlane.simulator.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.simulator.check.ExchangeBooks;
import org.tamberlane.simulator.check.ReturnChecks;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.Network.Filter;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.VirtualDisk;

/**
 * A bidder takes wins in time, and then can't claim them: first because it dies, and then because it can't read their file. At last
 * it dies for good.
 */
final class AwayScript extends Script {
    private static final String SALE = "sale";
    private static final String OTHER = "other";
    private static final long WINDOW_MILLIS = 30_000;
    private static final long PATIENCE_MILLIS = 25_000;

    /** After this, no money waits for a lost node. */
    private static final long RETURNED_MILLIS = WINDOW_MILLIS + 55_000;

    private final ExchangeBooks books = new ExchangeBooks(world, tally);
    private final BidderNode unlucky = world.bidders().getFirst();
    private final BidderNode neighbour = world.bidders().getLast();
    private final VirtualDisk disk = unlucky.disks().getFirst();

    AwayScript(Setup setup) {
        super(
                setup,
                new Layout(
                        Geography.random(1, 2, 2, setup.dice().seed()),
                        1,
                        50,
                        50,
                        NOON_MILLIS,
                        new BooksSettings(WINDOW_MILLIS, 3_600_000, 92)));
        world.observe(books);
    }

    @Override
    void play() {
        operator.put(campaign(SALE, "3", "1000"));
        operator.put(campaign(OTHER, "3", "1000"));
        dieBeforeClaiming();
        loseFileForTooLong();
        stayAway();
    }

    private void dieBeforeClaiming() {
        List<Bid> bids = bidsAfterCalm(dice.pick(world.bidders()));
        scheduler.runFor(dice.between(WINDOW_MILLIS / 2, WINDOW_MILLIS - 1_000));
        Filter blocked = blockNotices(unlucky);
        win(unlucky, bids);
        scheduler.runFor(dice.between(50, 3_000));
        trace("the bidder crashes");
        tally.add(Figure.FAULTS, 1);
        unlucky.crash();
        world.network().removeFilter(blocked);
        world.brokers().stream().filter(_ -> dice.chance(0.3)).forEach(this::restart);
        if (dice.chance(0.5) && disk.hidePage()) {
            trace("it starts, and can't read its page");
            unlucky.start();
        }
        scheduler.runFor(dice.between(0, WINDOW_MILLIS + 15_000));
        disk.mendSectors();
        unlucky.start();
        awaitRecords();
        // Free money would pay for a late win too.
        for (WinRow row : world.shards().getFirst().store().winLog()) {
            if (row.timing() != WinRow.Timing.IN_WINDOW) {
                throw new Violation(
                        "the money of %s had lapsed, though its bidder was back in time",
                        row.bid().id());
            }
        }
    }

    /** The campaign is cut and loses no bid, so the money that stays held is just the neighbour's wins'. */
    private void loseFileForTooLong() {
        List<Bid> bids = bidsAfterCalm(neighbour);
        operator.put(campaign(SALE, "3", "0"));
        Filter unluckyIsBlocked = blockNotices(unlucky);
        Filter neighbourIsBlocked = blockNotices(neighbour);
        win(unlucky, bids.subList(0, bids.size() / 2));
        win(neighbour, bids.subList(bids.size() / 2, bids.size()));
        scheduler.runFor(WINDOW_MILLIS);
        trace("the bidder crashes, and can then read only a page with another campaign's wins");
        tally.add(Figure.FAULTS, 1);
        disk.hideSector();
        disk.loseSums();
        win(unlucky, bids(neighbour, OTHER));
        scheduler.runFor(200);
        restart(unlucky);
        scheduler.runFor(RETURNED_MILLIS);

        trace("its file is mended");
        disk.mendSectors();
        scheduler.runFor(dice.between(0, 2_000));
        world.network().removeFilter(unluckyIsBlocked);
        scheduler.runFor(PATIENCE_MILLIS);
        world.network().removeFilter(neighbourIsBlocked);
        awaitRecords();
    }

    /** The campaign is not cut and the brokers live, so only the end of the wait frees the money. */
    private void stayAway() {
        scheduler.runFor(RETURNED_MILLIS);
        long dueNanoUsd = lapsedNanoUsd(OTHER)
                + bids(unlucky, OTHER).stream().mapToLong(Bid::reservedNanoUsd).sum();
        trace("the bidder dies for good");
        unlucky.crash();
        if (dice.chance(0.5)) {
            scheduler.after(dice.between(0, WINDOW_MILLIS + 15_000), neighbour::crash);
        }
        scheduler.runFor(ReturnChecks.LEASE_MILLIS + ReturnChecks.RETURN_MILLIS + WINDOW_MILLIS);
        if (lapsedNanoUsd(OTHER) < dueNanoUsd) {
            throw new Violation("%d of a dead bidder's money has not returned", dueNanoUsd - lapsedNanoUsd(OTHER));
        }
    }

    private long lapsedNanoUsd(String campaign) {
        var campaigns = world.shards().getFirst().books().state().campaignsById();
        return Objects.requireNonNull(campaigns.get(campaign)).today().lapsedNanoUsd();
    }

    private List<Bid> bidsAfterCalm(BidderNode bidder) {
        awaitBids(List.of(SALE, OTHER), PATIENCE_MILLIS);
        scheduler.runFor(RETURNED_MILLIS);
        return bids(bidder, SALE);
    }

    private List<Bid> bids(BidderNode bidder, String campaign) {
        List<Bid> bids = new ArrayList<>();
        for (int left = dice.count(2, 8); left > 0; left--) {
            Bid bid = bidder.bid(campaign);
            if (bid != null) {
                bids.add(bid);
            }
        }
        return bids;
    }

    private Filter blockNotices(BidderNode bidder) {
        Filter filter = (from, _, message) -> from.equals(bidder) && message instanceof NoticeMessage.Notices;
        world.network().addFilter(filter);
        return filter;
    }

    private void win(BidderNode bidder, List<Bid> bids) {
        for (Bid bid : bids) {
            bidder.take(new Notice(Notice.Kind.WIN, bid, bid.reservedNanoUsd(), world.wallMillis()), _ -> {});
        }
    }

    private void restart(Node node) {
        node.crash();
        node.start();
    }

    private void awaitRecords() {
        if (!scheduler.runUntil(() -> books.owedWins().isEmpty(), PATIENCE_MILLIS)) {
            throw new Violation("wins that a bidder had kept are not on record: %s", books.owedWins());
        }
    }
}
