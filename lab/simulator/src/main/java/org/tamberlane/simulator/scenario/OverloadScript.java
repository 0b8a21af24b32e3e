package org.tamberlane.simulator.scenario;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.books.wins.WinRow.Timing;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.ShardLog;

/**
 * Every bid wins, at a ledger that can commit only so many notices. First the requests would bring three times that many.
 * Then they fall to half of it, and a region is cut off until its spools hold seconds of the ledger's work.
 */
final class OverloadScript extends Script implements Observer {
    private static final long STEP_MILLIS = 10;
    private static final long WARM_UP_MILLIS = 8_000;

    /** For each bidder to move to its best broker. */
    private static final long SETTLING_MILLIS = 5_000;

    /** For wins to follow the first bids. */
    private static final long RAMP_MILLIS = 5_000;

    private static final long OVERLOAD_MILLIS = 40_000;
    private static final long RECOVERY_MILLIS = 60_000;
    private static final long CUT_MILLIS = 2_000;
    private static final long LONGEST_GAP_MILLIS = 250;
    private static final long RETRY_MILLIS = 1_000;
    private static final int REAL_SEGMENT_WINS = 8_000;

    /** Brokers and ledger nodes read notices this many times as fast as the ledger commits them. */
    private static final int READING_SPEED = 4;

    /** It has one replica, which does not lead. */
    private static final int CUT_REGION = 3;

    private static final String PAUSED = "paused";

    /** Its bids show whether a bidder has a permit and money. None is sent. */
    private static final String WATCHED = "watched";

    private final ShardLog shard;
    private final long capacity;
    private final int overload;
    private final List<String> winners;

    /** If so, the money for a bidder that changes brokers waits its turn in the log, and only permits are watched. */
    private final boolean starved;

    private final long longestNoticeDelayMillis;
    private final Map<BidderNode, Long> fundedMillis = new HashMap<>();
    private double load;
    private boolean regionIsCut;
    private long bids;
    private long lastBidOfPausedMillis;
    private long refused;

    OverloadScript(Setup setup) {
        this(setup, false);
    }

    /** A far slower ledger, up to ten times the load, and perhaps many campaigns and a short win window. */
    static OverloadScript starved(Setup setup) {
        return new OverloadScript(setup, true);
    }

    private OverloadScript(Setup setup, boolean starved) {
        super(setup, layout(setup, starved));
        shard = world.shards().getFirst();
        capacity = starved ? dice.spread(800, 6_000) : dice.between(6_000, 10_000);
        overload = starved && dice.chance(0.7) ? 10 : 3;
        int count = starved && dice.chance(0.5) ? (int) (capacity / 20) : 1;
        winners =
                IntStream.range(0, count).mapToObj(number -> "winner-" + number).toList();
        this.starved = starved;
        longestNoticeDelayMillis = dice.between(500, 4_000);
        world.observe(this);
    }

    private static Layout layout(Setup setup, boolean starved) {
        var geography = Geography.random(
                4,
                2,
                Math.max(4, setup.biddersOr(setup.dice().count(4, 40))),
                setup.dice().seed());
        var settings =
                starved && setup.dice().chance(0.5) ? new BooksSettings(10_000, 600_000, 92) : BooksSettings.DEFAULT;
        return new Layout(geography, 1, 20, 10, NOON_MILLIS, settings);
    }

    @Override
    void play() {
        trace("the ledger commits " + capacity + " notices a second, of " + winners.size() + " campaigns");
        world.bidders().forEach(bidder -> bidder.disks().getFirst().setSegmentWins(REAL_SEGMENT_WINS));
        List<String> campaigns =
                Stream.concat(winners.stream(), Stream.of(PAUSED, WATCHED)).toList();
        campaigns.forEach(id -> operator.put(campaign(id, "1", "1000000")));
        if (starved) {
            awaitBids(campaigns, WARM_UP_MILLIS * 3);
            scheduler.runFor(SETTLING_MILLIS);
        }
        shard.commitNoticesAt(capacity);
        Stream.concat(world.ledgers().stream(), world.brokers().stream())
                .forEach(node -> node.readNoticesAt(READING_SPEED * capacity));
        awaitBids(campaigns, WARM_UP_MILLIS * 3);
        scheduler.every(0, STEP_MILLIS, this::request);
        load = 0.3;
        scheduler.runFor(WARM_UP_MILLIS);
        overload();
        recover();
        healRegionWithSpools();
        load = 0;
        scheduler.runUntil(this::isAllSaved, RECOVERY_MILLIS);
        Totals totals = winners.stream()
                .map(id -> world.reports(id).today(id).orElseThrow().totals())
                .reduce(Totals.NONE, Totals::plus);
        require(isAllSaved() && totals.wins() == bids, "of %d wins, the books have %s", bids, totals);
        tally.add(Figure.BIDS, bids);
        tally.add(Figure.WINS, totals.wins());
    }

    private void overload() {
        load = overload;
        scheduler.runFor(RAMP_MILLIS);
        long winsBefore = wins();
        long cutAfterMillis = dice.between(0, OVERLOAD_MILLIS - 10_000);
        scheduler.runFor(cutAfterMillis);
        long cutMillis = scheduler.millis();
        operator.put(campaign(PAUSED, "1", "1000000").withStatus(Campaign.Status.PAUSED));
        scheduler.runFor(CUT_MILLIS);
        require(operator.isDone(), "a pause was not acknowledged within %d ms", CUT_MILLIS);
        scheduler.runFor(OVERLOAD_MILLIS - cutAfterMillis - CUT_MILLIS);
        require(
                lastBidOfPausedMillis - cutMillis <= CUT_MILLIS,
                "a campaign could bid %d ms after its pause",
                lastBidOfPausedMillis - cutMillis);
        double share = (wins() - winsBefore) * 1_000.0 / OVERLOAD_MILLIS / capacity;
        trace("at %d times that, it committed %.1f%% of it; %d wins got 503".formatted(overload, 100 * share, refused));
        require(share >= 0.9, "under overload the ledger committed %.0f%% of what it can", 100 * share);
    }

    private void recover() {
        load = 0.5;
        BooleanSupplier isWell = () -> world.bidders().stream()
                .allMatch(bidder ->
                        bidder.bidShare(0) == 1 && bidder.disks().getFirst().isEmpty());
        require(scheduler.runUntil(isWell, RECOVERY_MILLIS), "a minute after the overload, bids or wins are held back");
        trace("all is well");
    }

    private void healRegionWithSpools() {
        Partitions.Partition partition = new Partitions(world, dice).aroundRegion(CUT_REGION);
        world.network().add(partition.cut());
        regionIsCut = true;
        scheduler.runFor(dice.between(5_000, 15_000));
        world.network().heal();
        regionIsCut = false;
        trace("the region heals");
        scheduler.runFor(15_000);
    }

    private boolean isAllSaved() {
        return wins() == bids
                && world.bidders().stream()
                        .allMatch(bidder -> bidder.disks().getFirst().isEmpty());
    }

    private long wins() {
        return shard.books().state().winCount();
    }

    private void request() {
        long now = scheduler.millis();
        for (long left = Math.round(load * capacity * STEP_MILLIS / 1_000); left > 0; left--) {
            dice.pick(world.bidders()).bid(dice.pick(winners));
        }
        for (BidderNode bidder : world.bidders()) {
            if (bidder.canBid(PAUSED)) {
                lastBidOfPausedMillis = now;
            }
            if (regionIsCut && bidder.region() == CUT_REGION) {
                fundedMillis.remove(bidder);
            } else if (starved ? bidder.hasPermit(0) : bidder.canBid(WATCHED)) {
                fundedMillis.put(bidder, now);
            }
            long gapMillis = now - fundedMillis.getOrDefault(bidder, now);
            require(gapMillis < LONGEST_GAP_MILLIS, "%s had no permit or no money for %d ms", bidder, gapMillis);
            tally.add(Figure.WORST_GAP_MILLIS, gapMillis);
        }
    }

    @Override
    public void sent(String campaign, Bid bid, long windowMillis) {
        bids++;
        var win = new Notice(Notice.Kind.WIN, bid, bid.reservedNanoUsd(), world.wallMillis());
        boolean retries = !regionIsCut && mayRetry(bid);
        scheduler.after(dice.between(0, longestNoticeDelayMillis), () -> send(win, retries));
    }

    /** Only a retry may be late: it is a notice of its own, which can come after a short window and overtake the first. */
    @Override
    public void committed(int number, List<Command> entry, List<Result> results, List<WinRow> rows, Books books) {
        for (WinRow row : rows) {
            boolean mayBeLate =
                    mayRetry(row.bid()) && !world.layout().settings().equals(BooksSettings.DEFAULT);
            require(
                    mayBeLate || row.recorded().timing() == Timing.IN_WINDOW,
                    "the timely win of %s counts as late",
                    row.bid());
        }
    }

    private static boolean mayRetry(Bid bid) {
        return bid.number() % 2 == 0;
    }

    private void send(Notice win, boolean retries) {
        BidderNode taker = dice.pick(world.bidders());
        // The cut-off region gets far more than its share.
        if (regionIsCut && taker.region() != CUT_REGION) {
            taker = world.bidders().get(CUT_REGION);
        }
        taker.take(win, outcome -> {
            require(outcome != NoticeOutcome.UNSAVED, "the win of %s was dropped unsaved", win.bid());
            if (outcome == NoticeOutcome.SPOOLED) {
                refused++;
                tally.add(Figure.WINS_SPOOLED, 1);
                if (retries) {
                    scheduler.after(RETRY_MILLIS, () -> send(win, true));
                }
            }
        });
    }

    private static void require(boolean holds, String format, Object... arguments) {
        if (!holds) {
            throw new Violation(format, arguments);
        }
    }
}
