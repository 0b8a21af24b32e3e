package org.tamberlane.simulator.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.VirtualDisk;
import org.tamberlane.simulator.world.World;

/**
 * Follows each win notice from the bidder that took it to the ledger, throwing a {@link Violation}. One that came in time
 * to a connected bidder must be charged, even if that dies and is back in time, and one that was spooled, or that it had time to write to a page, must end up on record.
 */
final class TakenWins {
    /** A bidder is connected while the newest stamp that it has heard was given less than this much ledger time ago. */
    private static final long CONNECTED_MILLIS = 10_000;

    /** What a stamp is ahead of the ledger time at which it is given. */
    static final long STAMP_LEAD_MILLIS = 1_500;

    /** After a bidder was last heard, its claims have no longer than its money would: this and the win window. */
    private static final long CLAIMABLE_MILLIS = ReturnChecks.LEASE_MILLIS + ReturnChecks.RETURN_MILLIS;

    /** By then a bidder has spooled a win that had no receipt. */
    private static final long GIVEN_UP_MILLIS = 10_000;

    /** A slow write that began before the disk was mended may take 4 s. */
    private static final int MOST_LOOKS_UNSAVED = 7;

    /** By then the first write of a win has been synced, on a disk that is well. */
    private static final long FIRST_SYNC_MILLIS = 20;

    /** A bidder makes no first writes while it takes its disk to be failing, which can outlast the fault by a slow write. */
    private static final long CALM_MILLIS = 6_000;

    /** One notice at one bidder. */
    private static final class Copy {
        final SentBid sent;
        final Notice notice;
        final BidderNode bidder;
        final long ageMillis;
        final long horizonAgeMillis;
        boolean timely;
        boolean onDisk;
        boolean inPage;
        boolean keptInMemory;

        /** Nothing says that a claim of it stands, as its bidder is away, has yet to read it, or can't. */
        boolean isUnclaimed;

        /** Its bidder's newest stamp, if that died with a permit before the win's window had ended. */
        long diedUnderStampMillis;

        long claimableUntilMillis;
        /** For how many looks in a row only memory has had it although the disk was sound. */
        int looksUnsaved;

        Copy(SentBid sent, Notice notice, BidderNode bidder) {
            this.sent = sent;
            this.notice = notice;
            this.bidder = bidder;
            this.ageMillis = sent.ageMillis();
            this.horizonAgeMillis = sent.horizonAgeMillis();
        }

        boolean is(Notice other) {
            return other.timeMillis() == notice.timeMillis() && other.kind() == notice.kind();
        }
    }

    private final World world;
    private final SentBids bids;
    private final Tally tally;
    private final Map<SentBid, List<Copy>> copiesByBid = new LinkedHashMap<>();
    private final Set<Copy> timely = new LinkedHashSet<>();
    private final Set<Copy> unanswered = new LinkedHashSet<>();
    private final Set<Copy> refused = new LinkedHashSet<>();

    private final List<Losses> lossesByShard;
    private final Map<BidderNode, long[]> newestStamps = new HashMap<>();
    private final Map<Node, Long> frozenAtMillis = new HashMap<>();

    TakenWins(World world, SentBids bids, Tally tally) {
        this.world = world;
        this.bids = bids;
        this.tally = tally;
        lossesByShard = world.shards().stream()
                .map(_ -> new Losses(world.layout().settings().winWindowMillis()))
                .toList();
        world.scheduler().every(0, 1_000, () -> world.bidders().forEach(this::lookAtDisks));
        world.scheduler().every(0, 1_000, () -> refused.removeIf(this::hasLeftMemory));
    }

    void took(BidderNode bidder, Notice notice) {
        SentBid sent = bids.get(notice.bid());
        var copy = new Copy(sent, notice, bidder);
        sent.wins.add(notice);
        copiesByBid.computeIfAbsent(sent, _ -> new ArrayList<>()).add(copy);
        unanswered.add(copy);
        stillHeld(copy);
        world.scheduler().after(FIRST_SYNC_MILLIS, () -> copy.inPage = unanswered.contains(copy) && wasCalm(copy));
        if (copy.ageMillis <= sent.windowMillis && isConnected(copy)) {
            copy.timely = true;
            timely.add(copy);
            sent.timelyWinsWaiting++;
            sent.updateRisk();
        }
    }

    /** Whether nothing has kept the bidder from writing and syncing a win that it has just taken. */
    private boolean wasCalm(Copy copy) {
        return copy.bidder.isRunning()
                && world.scheduler().millis() - frozenAtMillis.getOrDefault(copy.bidder, -CALM_MILLIS) >= CALM_MILLIS
                && copy.bidder.disks().get(copy.sent.bid.shard()).hasBeenWellFor(CALM_MILLIS);
    }

    void froze(Node node) {
        frozenAtMillis.put(node, world.scheduler().millis());
    }

    void answered(BidderNode bidder, Notice notice, NoticeOutcome outcome) {
        SentBid sent = bids.get(notice.bid());
        if (outcome == NoticeOutcome.SAVED ? sent.recorded == null : outcome == NoticeOutcome.GONE && !sent.refused) {
            throw new Violation("bid %s got the answer %s, which no entry gave", sent.bid.id(), outcome);
        }
        tally.add(Figure.WINS_SPOOLED, outcome == NoticeOutcome.SPOOLED ? 1 : 0);
        tally.add(Figure.WINS_THE_DISK_REFUSED, outcome == NoticeOutcome.UNSAVED ? 1 : 0);
        for (Copy copy : copies(bidder, notice)) {
            unanswered.remove(copy);
            copy.onDisk |= outcome == NoticeOutcome.SPOOLED;
            copy.keptInMemory |= outcome == NoticeOutcome.UNSAVED;
            if (copy.keptInMemory) {
                refused.add(copy);
            }
        }
    }

    /** A win that the disk refused must reach it once it is sound, unless it is on record first. */
    private boolean hasLeftMemory(Copy copy) {
        VirtualDisk disk = copy.bidder.disks().get(copy.sent.bid.shard());
        if (!copy.keptInMemory
                || copy.sent.recorded != null
                || copy.sent.refused
                || disk.wins().anyMatch(win -> win.bid().equals(copy.notice.bid()))) {
            return true;
        }
        copy.looksUnsaved = disk.isWell() && copy.bidder.isRunning() ? copy.looksUnsaved + 1 : 0;
        if (copy.looksUnsaved > MOST_LOOKS_UNSAVED) {
            throw new Violation(
                    "%s keeps the win of %s only in memory, beside a sound disk", copy.bidder, copy.sent.bid.id());
        }
        return false;
    }

    /** The bidder is still trying to get this win committed. If it has read it in time, it can claim it as any other. */
    void sent(BidderNode bidder, Notice notice) {
        for (Copy copy : copies(bidder, notice)) {
            stillHeld(copy);
            copy.isUnclaimed &= !(copy.timely && isYoung(copy) && isConnected(copy));
        }
    }

    /** A bidder may claim for the wins on its disks, and for those that it has yet to answer. */
    void claimed(BidderNode bidder, Claims claims) {
        lookAtDisks(bidder);
        if (!claims.isEmpty()) {
            unanswered.stream()
                    .filter(copy -> copy.bidder.equals(bidder) && copy.sent.bid.shard() == claims.shard())
                    .forEach(this::stillHeld);
        }
    }

    void ended(BidderNode bidder) {
        unanswered.removeIf(copy -> copy.bidder.equals(bidder));
        for (List<Copy> copies : copiesByBid.values()) {
            for (Copy copy : copies) {
                if (copy.bidder.equals(bidder)) {
                    outliveProcess(copy);
                }
            }
        }
    }

    private void outliveProcess(Copy copy) {
        int shard = copy.sent.bid.shard();
        if (copy.timely && copy.diedUnderStampMillis == 0 && isYoung(copy) && copy.bidder.hasPermit(shard)) {
            copy.diedUnderStampMillis = newestStampMillis(copy.bidder, shard);
        }
        if (!copy.onDisk) {
            tally.add(Figure.WINS_LEFT_IN_PAGES, copy.inPage && copy.sent.recorded == null ? 1 : 0);
            copy.keptInMemory = false;
            copy.isUnclaimed = true;
            if (!copy.inPage) {
                excuse(copy);
            }
        }
    }

    /** Call before an entry's notices are looked at, as its step of ledger time comes first. */
    void excuseOverdue(int shard, List<Command> entry, ShardState state) {
        lossesByShard.get(shard).committed(entry, state);
        for (Copy copy : List.copyOf(timely)) {
            copy.isUnclaimed |= !isConnected(copy);
            if (copy.isUnclaimed && !isAwaited(copy)) {
                excuse(copy);
            }
        }
    }

    /** Whether a win's money must be held though nobody claims it. A recall and a long window have deadlines of their own. */
    private boolean isAwaited(Copy copy) {
        Bid bid = copy.sent.bid;
        Books books = world.shards().get(bid.shard()).books();
        return copy.sent.isInWindow()
                || (copy.diedUnderStampMillis > 0
                        && !Windows.isLong(bid.generation())
                        && copy.sent.campaign.book(books).listing().isCurrent(bid.generation())
                        && books.state().timeline().ledgerMillis()
                                < lossesByShard.get(bid.shard()).awaitedUntilMillis(copy.diedUnderStampMillis));
    }

    private static boolean isYoung(Copy copy) {
        return copy.sent.ageMillis() <= copy.sent.windowMillis;
    }

    /** A first attempt that was held up for longer than its bidder waits. That still {@link #owed owes} the win. */
    boolean isSuperseded(SentBid sent, Notice notice) {
        return !notice.takenBy().forwarded()
                && copiesOf(sent, notice).stream()
                        .anyMatch(copy -> sent.ageMillis() - copy.ageMillis > GIVEN_UP_MILLIS);
    }

    /** However long a notice has waited, its age counts from when its bidder took it, if that had heard a stamp by then. */
    void refused(SentBid sent, Notice notice) {
        List<Copy> same = copiesOf(sent, notice);
        if (notice.takenBy().takenStampMillis() > 0 && same.stream().allMatch(this::isPromised)) {
            throw new Violation(
                    "%s took the win of %s before the horizon, but it was refused",
                    same.getFirst().bidder, sent.bid.id());
        }
    }

    void committed(SentBid sent, Notice notice) {
        List<Copy> same = copiesOf(sent, notice);
        boolean allTimely = same.stream().allMatch(copy -> copy.timely);
        // A later notice in the same entry may have raised the price too late.
        RecordedWin win = sent.recorded;
        boolean raisedSince = win != null
                && notice.kind() != Notice.Kind.WIN
                && win.costNanoUsd() != notice.costNanoUsd()
                && win.chargedNanoUsd() >= sent.grossNanoUsd(notice.kind(), notice.costNanoUsd());
        if (allTimely && !sent.lost && !sent.isChargedInFull() && !raisedSince) {
            throw new Violation(
                    "%s took the win of %s in time and stayed connected, but it is on record as %s",
                    same.getFirst().bidder, sent.bid.id(), sent.recorded);
        }
        tally.add(Figure.TIMELY_WINS_COMMITTED_LATE, allTimely && !sent.isInWindow() ? 1 : 0);
        same.forEach(this::excuse);
    }

    /** What the wins that connected bidders have lately held could claim of a campaign's money under some broker leases. */
    long claimableNanoUsd(String campaign, LongPredicate brokerLeases, long ledgerMillis) {
        long nanoUsd = 0;
        for (Map.Entry<SentBid, List<Copy>> each : copiesByBid.entrySet()) {
            Bid bid = each.getKey().bid;
            if (brokerLeases.test(bid.brokerLease())
                    && each.getKey().campaign.id.equals(campaign)) {
                nanoUsd += bid.reservedNanoUsd()
                        * each.getValue().stream()
                                .filter(copy -> copy.claimableUntilMillis >= ledgerMillis)
                                .count();
            }
        }
        return nanoUsd;
    }

    /** The wins that a bidder has promised to forward, and that are not on record. Past the horizon it promises nothing. */
    List<String> owed() {
        return copiesByBid.entrySet().stream()
                .filter(each -> each.getKey().recorded == null)
                .flatMap(each -> each.getValue().stream())
                .filter(this::isPromised)
                .map(copy -> copy.sent.bid.id() + " at " + copy.bidder)
                .toList();
    }

    private boolean isPromised(Copy copy) {
        return (copy.onDisk || copy.inPage || copy.keptInMemory) && copy.horizonAgeMillis < sureHorizonMillis();
    }

    private List<Copy> copiesOf(SentBid sent, Notice notice) {
        return copiesByBid.getOrDefault(sent, List.of()).stream()
                .filter(copy -> copy.is(notice))
                .toList();
    }

    private List<Copy> copies(BidderNode bidder, Notice notice) {
        return copiesByBid.getOrDefault(bids.get(notice.bid()), List.of()).stream()
                .filter(copy -> copy.bidder.equals(bidder) && copy.is(notice))
                .toList();
    }

    private void lookAtDisks(BidderNode bidder) {
        if (bidder.isFrozen()) {
            froze(bidder);
        }
        for (int shard = 0; shard < bidder.disks().size(); shard++) {
            newestStampMillis(bidder, shard);
            if (!bidder.disks().get(shard).isEmpty()) {
                VirtualDisk disk = bidder.disks().get(shard);
                disk.wins().forEach(win -> copies(bidder, win).forEach(this::stillHeld));
                disk.unclaimableWins().forEach(win -> copies(bidder, win).forEach(copy -> copy.isUnclaimed = true));
            }
        }
    }

    private void stillHeld(Copy copy) {
        if (couldBeCharged(copy.sent)) {
            copy.claimableUntilMillis =
                    newestStampMillis(copy.bidder, copy.sent.bid.shard()) + CLAIMABLE_MILLIS + copy.sent.windowMillis;
        }
    }

    /** A win that is on record needs no money, unless it can still change. Past the horizon the books can't tell. */
    private boolean couldBeCharged(SentBid sent) {
        return sent.recorded == null || sent.recorded.isCorrectable() || sent.horizonAgeMillis() >= sureHorizonMillis();
    }

    private long sureHorizonMillis() {
        return world.layout().settings().horizonMillis() - WinChecks.HORIZON_MARGIN_MILLIS;
    }

    private void excuse(Copy copy) {
        if (timely.remove(copy)) {
            copy.timely = false;
            copy.sent.timelyWinsWaiting--;
            copy.sent.updateRisk();
        }
    }

    private boolean isConnected(Copy copy) {
        int shard = copy.sent.bid.shard();
        long ledgerMillis = world.shards().get(shard).books().state().timeline().ledgerMillis();
        return ledgerMillis - (newestStampMillis(copy.bidder, shard) - STAMP_LEAD_MILLIS) < CONNECTED_MILLIS
                && copy.bidder.disks().get(shard).health() != VirtualDisk.Health.FAILING;
    }

    private long newestStampMillis(BidderNode bidder, int shard) {
        long[] stamps = newestStamps.computeIfAbsent(
                bidder, _ -> new long[world.shards().size()]);
        stamps[shard] = Math.max(stamps[shard], bidder.newestStampMillis(shard));
        return stamps[shard];
    }
}
