package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Collection;
import java.util.function.IntUnaryOperator;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The leases whose brokers can't be heard, and so can't pass claims on. None of such a lease's money lapses while it may
 * yet be renewed. Once it has expired, its last bids' money waits until it is {@link Timeline#returnDueMillis due back}.
 * Its bidders are then {@link LostBidders lost}, and for those the money of every lease waits.
 */
final class SilentLeases {
    /** Less than is left of a period's grace after a bidder's link has been silent for a lease. */
    private static final long SILENCE_MILLIS = 3_000;

    /** For the wins to commit once their broker is heard again. */
    private static final long CATCH_UP_MILLIS = 5_000;

    /** Each recalled account is due at a time of its own, so kept money is looked at this often. */
    private static final long REVIEW_MILLIS = 500;

    private static final long EXPIRED = Long.MAX_VALUE;

    /**
     * @param sincePeriod the first whose money it keeps
     * @param heardMillis the last renewal before it
     * @param caughtUpMillis when it ends, or {@link #EXPIRED}
     */
    private record Silence(long sincePeriod, long windowMillis, long heardMillis, long caughtUpMillis) {}

    final LostBidders lost;
    private final Long2ObjectLinkedOpenHashMap<Silence> byLease = new Long2ObjectLinkedOpenHashMap<>();

    /** When each generation ended whose money is not yet due back. Oldest first. */
    private final Long2LongLinkedOpenHashMap recalledMillis = new Long2LongLinkedOpenHashMap();

    private final Timeline timeline;
    private final IntUnaryOperator generationOfCampaign;
    private final LongFunction<@Nullable BrokerLease> leases;

    SilentLeases(Timeline timeline, IntUnaryOperator generationOfCampaign, LongFunction<@Nullable BrokerLease> leases) {
        this.leases = leases;
        this.timeline = timeline;
        this.lost = new LostBidders(timeline);
        this.generationOfCampaign = generationOfCampaign;
    }

    /** Takes each lease that has not ended, at each step of ledger time. */
    void watch(BrokerLease lease) {
        long silentMillis = timeline.ledgerMillis() - lease.renewedMillis;
        if (silentMillis < SILENCE_MILLIS || timeline.format() < Format.LONG_CLAIMS) {
            return;
        }
        long windowMillis = timeline.shortestWindowMillis();
        if (silentMillis >= Terms.LEASE_MILLIS) {
            long lastPeriod = Timeline.periodOf(Math.max(lease.renewedMillis, timeline.windowFromMillis()));
            byLease.put(lease.id(), new Silence(lastPeriod, windowMillis, lease.renewedMillis, EXPIRED));
            if (lease.wasRenewed()) {
                lost.add(lease.renewedMillis);
            }
            return;
        }
        Silence known = byLease.get(lease.id());
        long heardMillis = known == null ? lease.renewedMillis : known.heardMillis;
        // A broker that keeps falling silent must not keep its money for ever.
        long caughtUpMillis = Math.min(timeline.ledgerMillis(), heardMillis + Terms.LEASE_MILLIS) + CATCH_UP_MILLIS;
        long sincePeriod = known == null ? timeline.closedPeriods().end() : known.sincePeriod;
        byLease.put(lease.id(), new Silence(sincePeriod, windowMillis, heardMillis, caughtUpMillis));
    }

    /** A generation's bids end with it, so its money waits no longer for a broker that falls silent afterwards. */
    void recalled(int campaign, int generation) {
        if (timeline.format() >= Format.LONG_CLAIMS) {
            recalledMillis.putAndMoveToLast(key(campaign, generation), timeline.ledgerMillis());
        }
    }

    /** Follows a step of ledger time, and says whether money that was kept may be due back now. */
    boolean forgetExpired(long stepMillis) {
        boolean waitEnded = lost.review();
        boolean recallIsDue = lost.keeps()
                && !recalledMillis.isEmpty()
                && isDue(recalledMillis.get(recalledMillis.firstLongKey()) - REVIEW_MILLIS, lost.windowMillis());
        while (!recalledMillis.isEmpty()
                && isDue(
                        recalledMillis.get(recalledMillis.firstLongKey()),
                        timeline.settings().winWindowMillis())) {
            recalledMillis.removeFirstLong();
        }
        boolean silenceEnded = byLease.values()
                .removeIf(each ->
                        timeline.ledgerMillis() >= each.caughtUpMillis || isDue(each.heardMillis, each.windowMillis));
        boolean isTimeToLook = timeline.ledgerMillis() % REVIEW_MILLIS < stepMillis;
        return waitEnded || silenceEnded || (isTimeToLook && (recallIsDue || !byLease.isEmpty()));
    }

    void clear() {
        byLease.clear();
        lost.clear();
    }

    boolean any() {
        return !byLease.isEmpty() || lost.keeps();
    }

    /** Whether a broker that still counts as connected is silent or catching up. Its bidders may have any lease's wins. */
    boolean anyMayBringWins(Collection<BrokerLease> leases) {
        // The record of a broker that keeps falling silent ends in the middle of a silence.
        for (BrokerLease lease : leases) {
            if (!lease.ended && timeline.ledgerMillis() - lease.renewedMillis >= SILENCE_MILLIS) {
                return true;
            }
        }
        return !byLease.isEmpty() && byLease.values().stream().anyMatch(each -> each.caughtUpMillis != EXPIRED);
    }

    boolean keeps(AccountId account) {
        return isKeptForItsBroker(account) || isKeptForLostBidders(account);
    }

    /** Whether this notice was taken in time, and a silence has kept its money since its period closed. */
    boolean cover(NoticeFields notice) {
        if (!any()) {
            return false;
        }
        var account = new AccountId(notice.brokerLease(), notice.campaign(), notice.generation());
        Silence silence = byLease.get(notice.brokerLease());
        return (silence != null && wasTimelyIn(silence, notice) && isKeptForItsBroker(account))
                || (isKeptForLostBidders(account)
                        && Timeline.periodOf(notice.stampMillis()) >= lost.sincePeriod()
                        && wasTakenWithin(lost.windowMillis(), notice));
    }

    /** The oldest period that is open, or whose wins a silence may cover. */
    long oldestPeriod() {
        long oldest = Math.min(timeline.firstOpenPeriod(), lost.keeps() ? lost.sincePeriod() : Long.MAX_VALUE);
        for (Silence silence : byLease.values()) {
            oldest = Math.min(oldest, silence.sincePeriod);
        }
        return oldest;
    }

    void write(WireWriter out) {
        out.records(byLease.long2ObjectEntrySet(), (item, each) -> {
            Silence silence = each.getValue();
            item.number(each.getLongKey()).number(silence.sincePeriod).number(silence.windowMillis);
            item.number(silence.heardMillis).number(silence.caughtUpMillis);
        });
        out.list(
                recalledMillis.long2LongEntrySet(),
                (pair, each) -> pair.number(each.getLongKey()).number(each.getLongValue()));
        lost.write(out);
    }

    void read(WireReader in) {
        for (int left = in.index(); left > 0; left--) {
            in.recordInto(item -> byLease.put(
                    item.amount(), new Silence(item.amount(), item.amount(), item.amount(), item.number())));
        }
        for (int left = in.index(); left > 0; left--) {
            recalledMillis.put(in.number(), in.amount());
        }
        lost.read(in);
    }

    private boolean isKeptForItsBroker(AccountId account) {
        Silence silence = byLease.get(account.brokerLease());
        if (silence == null || (silence.caughtUpMillis == EXPIRED && timeline.isOpen(silence.sincePeriod))) {
            return false;
        }
        // A long window's wins come long after any recall.
        return Windows.isLong(account.generation()) || mayWait(account, silence.windowMillis, 0);
    }

    /** A long window's money may be that of a node whose loss has long been forgotten, and is then due. */
    private boolean isKeptForLostBidders(AccountId account) {
        return lost.keeps()
                && !Windows.isLong(account.generation())
                && mayWait(leases.apply(account.brokerLease()))
                && mayWait(account, lost.windowMillis(), REVIEW_MILLIS);
    }

    /** An ended lease's money is due too, even if it was handed back or claims have kept it. That is seen within a period. */
    private boolean mayWait(@Nullable BrokerLease lease) {
        return lease != null
                && (!lease.ended
                        || (Timeline.periodOf(lease.newestStampMillis) >= lost.sincePeriod()
                                && !isDue(lease.renewedMillis - Timeline.PERIOD_MILLIS, lost.windowMillis())));
    }

    /** Whether no recall makes the account's money due within so long. */
    private boolean mayWait(AccountId account, long windowMillis, long withinMillis) {
        long key = key(account.campaign(), account.generation());
        return recalledMillis.containsKey(key)
                ? !isDue(recalledMillis.get(key) - withinMillis, windowMillis)
                : generationOfCampaign.applyAsInt(account.campaign()) == account.generation();
    }

    private static boolean wasTakenWithin(long windowMillis, NoticeFields notice) {
        return notice.takenStampMillis() - notice.stampMillis() <= windowMillis + Timeline.GRACE_MILLIS;
    }

    private boolean wasTimelyIn(Silence silence, NoticeFields notice) {
        long period = Timeline.periodOf(notice.stampMillis());
        long secondClosingMillis = timeline.shortenings.closingMillis(notice.generation(), period);
        boolean closedInIt = period >= silence.sincePeriod
                || (silence.caughtUpMillis != EXPIRED && secondClosingMillis >= silence.heardMillis + SILENCE_MILLIS);
        return closedInIt
                && (wasTakenWithin(silence.windowMillis, notice) || notice.takenStampMillis() < secondClosingMillis);
    }

    private boolean isDue(long heardMillis, long windowMillis) {
        return timeline.ledgerMillis() >= timeline.returnDueMillis(heardMillis, windowMillis);
    }

    private static long key(int campaign, int generation) {
        return (long) generation << Integer.SIZE | campaign;
    }
}
