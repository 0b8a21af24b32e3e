package org.tamberlane.simulator.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.campaign.Money;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.simulator.check.RestoreChecks;
import org.tamberlane.simulator.check.SettlementChecks;
import org.tamberlane.simulator.check.Stall;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.ShardStore;
import org.tamberlane.simulator.world.VirtualDisk;

/**
 * Campaigns are made and bid for, backups are taken, and any of them is restored, several times over. Win notices come
 * whenever they like, so also to books that never knew their bids. The ledger may have been down for hours, and one clock
 * may be wrong. The last restore loses a raise, and the operator settles its write-offs.
 */
final class RestoreScript extends Script implements Observer {
    private static final long PATIENCE_MILLIS = 25_000;
    private static final String RAISED = "raised";
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

    /** Every shard's backup, and the bids that had been sent in those books' own past. */
    private record Backup(long millis, List<ShardStore.Backup> shards, List<Bid> pastBids) {}

    private final RestoreChecks checks = new RestoreChecks(world);
    private final List<Backup> backups = new ArrayList<>();
    private final List<Bid> allBids = new ArrayList<>();
    private final Set<String> biddingLong = new HashSet<>();
    private final int windowSeconds;
    private List<Bid> pastBids = new ArrayList<>();
    private long restoredWaitUntilMillis;
    private int campaignsMade;
    private boolean stopped;

    /** @param windowSeconds the long billing window that half of the bids have, or zero */
    RestoreScript(Setup setup, int windowSeconds) {
        super(setup, layout(setup));
        this.windowSeconds = windowSeconds;
        world.observe(checks);
        world.observe(this);
    }

    private static Layout layout(Setup setup) {
        Dice dice = setup.dice();
        var geography = Geography.random(dice.count(2, 4), 1, setup.biddersOr(dice.count(1, 3)), dice.seed());
        var settings = new BooksSettings(Duration.ofMillis(dice.spread(2_000, 60_000)), Duration.ofHours(1));
        return new Layout(geography, dice.count(1, 2), 50, 50, NOON_MILLIS, settings);
    }

    @Override
    void play() {
        scheduler.every(0, 100, this::request);
        for (int left = dice.count(2, 5); left > 0; left--) {
            trade();
            restore(dice.pick(backups));
        }
        trade();
        stopTrading();
        sendEveryWinAgain();
        loseARaise();
        world.shards().forEach(shard -> shard.store().rebuild());
    }

    @Override
    public void sent(String campaign, Bid bid, long windowMillis) {
        if (stopped) {
            throw new Violation("%s bid after a restore, before bidding was started", campaign);
        }
        tally.add(Figure.BIDS, 1);
        allBids.add(bid);
        pastBids.add(bid);
        scheduler.after(
                dice.spread(10, 40_000), () -> dice.pick(world.bidders()).take(win(bid), _ -> {}));
    }

    private void trade() {
        if (!backups.isEmpty() && dice.chance(0.3)) {
            trace("an outage of an hour or two");
            world.nodes().forEach(Node::crash);
            world.skipWallTime(dice.between(HOUR_MILLIS, 2 * HOUR_MILLIS));
            world.nodes().forEach(Node::start);
        }
        for (int left = dice.count(1, 3); left > 0; left--) {
            String id = "campaign-" + campaignsMade++;
            operator.put(campaign(id, "3", "1000"));
            awaitBids(List.of(id), PATIENCE_MILLIS);
            awaitBids(campaigns(), Math.max(restoredWaitUntilMillis - scheduler.millis(), PATIENCE_MILLIS));
            if (windowSeconds > 0) {
                if (dice.chance(0.5)) {
                    backups.add(backUp());
                }
                beginLongBids(id);
            }
            scheduler.runFor(dice.between(0, 2_000));
            if (backups.isEmpty() || dice.chance(0.6)) {
                backups.add(backUp());
            }
        }
        dice.pick(world.shards()).store().capture();
    }

    /** Its first long bid may be the last thing before a restore, while a slow disk is still writing. */
    private void beginLongBids(String campaign) {
        List<VirtualDisk> disks = world.bidders().getFirst().disks();
        boolean isSudden = !backups.isEmpty() && dice.chance(0.2);
        if (isSudden) {
            disks.forEach(disk -> disk.set(VirtualDisk.Health.SOUND, 8_000));
        }
        biddingLong.add(campaign);
        if (!scheduler.runUntil(
                () -> campaigns().stream().allMatch(each -> bidsLong(each, false)) && bidsLong(campaign, true),
                3 * PATIENCE_MILLIS)) {
            throw new Stall("a campaign gets no money in the long window");
        }
        disks.forEach(disk -> disk.set(VirtualDisk.Health.SOUND, VirtualDisk.USUAL_ACCESS_MILLIS));
        boolean losesNotes = !isSudden && dice.chance(0.15);
        if (losesNotes) {
            trace("the bidder loses its notes, and only a new backup knows of the long bids");
            backups.add(backUp());
            world.bidders().getFirst().crash();
            disks.forEach(VirtualDisk::loseWindowNotes);
        }
        if (isSudden || losesNotes) {
            restore(backups.getLast());
            awaitBids(campaigns(), restoredWaitUntilMillis - scheduler.millis());
        }
    }

    private Backup backUp() {
        return new Backup(
                scheduler.millis(),
                world.shards().stream().map(shard -> shard.store().backup()).toList(),
                List.copyOf(pastBids));
    }

    private void loseARaise() {
        operator.setStopped(false);
        operator.put(campaign(RAISED, "3", "0"));
        awaitEdits();
        Backup backup = backUp();
        operator.put(campaign(RAISED, "3", "1000"));
        awaitBids(List.of(RAISED), PATIENCE_MILLIS);
        for (int left = dice.count(5, 50); left > 0; left--) {
            dice.pick(world.bidders()).bid(RAISED);
            scheduler.runFor(20);
        }
        restore(backup);
        awaitEdits();
        sendEveryWinAgain();
        var settlement = new SettlementChecks(world, RAISED);
        long billNanoUsd = settlement.grossNanoUsd();
        if (dice.chance(0.5)) {
            trace("the raise is made again, by just what was written off");
            operator.put(campaign(RAISED, "3", Money.format(settlement.writtenOffNanoUsd())));
            scheduler.runFor(restoredWaitUntilMillis - scheduler.millis() + 5_000);
            settlement.checkNothingIsGranted();
        }
        settlement.settle(dice.between(0, billNanoUsd));
        settlement.settle(dice.between(billNanoUsd, 2 * billNanoUsd));
        checks.checkWinLogs();
    }

    private void awaitEdits() {
        if (!scheduler.runUntil(operator::isDone, PATIENCE_MILLIS)) {
            throw new Stall("an edit is not acknowledged");
        }
    }

    private void restore(Backup backup) {
        BidderNode longBidder = world.bidders().getFirst();
        boolean returnsLate = windowSeconds > 0 && longBidder.isRunning() && dice.chance(0.2);
        if (returnsLate) {
            trace("the bidder with the long bids drains, and is back only after the others have money again");
            longBidder.drain();
            scheduler.runFor(10_000);
        }
        if (dice.chance(0.5)) {
            // The bidders' spools then outlast the restore.
            world.ledgers().forEach(Node::crash);
            scheduler.runFor(4_000);
        }
        trace("everything stops, and the backup of " + backup.millis + " ms is restored");
        tally.add(Figure.RESTORES, 1);
        world.nodes().forEach(Node::crash);
        scheduler.runFor(dice.between(1_000, 10_000));
        world.shards().forEach(shard -> shard.restore(backup.shards.get(shard.number())));
        pastBids = new ArrayList<>(backup.pastBids);
        stopped = true;
        restoredWaitUntilMillis =
                scheduler.millis() + world.layout().settings().winWindowMillis() + 1_000L * windowSeconds + 30_000;
        checks.restored(campaigns());
        world.ledgers().forEach(node -> node.setWallError(0));
        if (dice.chance(0.5)) {
            dice.pick(world.ledgers()).setWallError(dice.spread(60_000, 48 * HOUR_MILLIS));
        }
        world.nodes().stream()
                .filter(node -> !returnsLate || !node.equals(longBidder))
                .forEach(Node::start);
        if (returnsLate) {
            long awayMillis = world.layout().settings().winWindowMillis() + 35_000;
            checks.staysAway(longBidder, awayMillis);
            scheduler.runFor(awayMillis);
            longBidder.start();
            scheduler.runFor(5_000);
        }
        scheduler.runFor(dice.between(0, 5_000));
        checks.checkWinLogs();
        stopped = false;
        operator.setStopped(false);
    }

    private void stopTrading() {
        operator.setStopped(true);
        scheduler.runFor(3_000);
    }

    /** A bid from these books' own past must then be on record. Any other may be refused. */
    private void sendEveryWinAgain() {
        List<NoticeOutcome> outcomes = new ArrayList<>();
        allBids.forEach(bid -> dice.pick(world.bidders()).take(win(bid), outcomes::add));
        if (!scheduler.runUntil(() -> outcomes.size() == allBids.size(), PATIENCE_MILLIS)) {
            throw new Stall("some win notices never got an answer");
        }
        tally.add(Figure.WINS_REFUSED, Collections.frequency(outcomes, NoticeOutcome.GONE));
        Set<String> recorded = checks.checkWinLogs();
        for (Bid bid : pastBids) {
            if (!recorded.contains(bid.id())) {
                throw new Violation("the win of %s is not on record, though its bid came before the backup", bid.id());
            }
        }
    }

    private void request() {
        List<String> campaigns = campaigns();
        if (!campaigns.isEmpty()) {
            dice.pick(world.bidders()).bid(dice.pick(campaigns));
            if (windowSeconds > 0 && !campaigns.contains(RAISED)) {
                var _ = bidsLong(dice.pick(campaigns), true);
            }
        }
    }

    private boolean bidsLong(String campaign, boolean sends) {
        return biddingLong.contains(campaign)
                && world.bidders().getFirst().bid(campaign, "default", 1, 0, sends, windowSeconds) != null;
    }

    private List<String> campaigns() {
        return world.shards().stream()
                .flatMap(shard -> shard.books().state().campaignsById().keySet().stream())
                .toList();
    }

    private Notice win(Bid bid) {
        return new Notice(Notice.Kind.WIN, bid, bid.mediaNanoUsd(), world.wallMillis());
    }
}
