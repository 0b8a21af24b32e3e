package org.tamberlane.bench.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.lease.HeldAccount;
import org.tamberlane.escrow.lease.Holder;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Feed;
import org.tamberlane.escrow.message.LeaseMessage.Opened;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.LeaseMessage.Reply;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.message.Totals;
import org.tamberlane.escrow.table.Rows;

/** A broker's lease on one shard, and the bids of its 75 bidders. A few campaigns make most of them. */
final class PlayedLease extends Holder<HeldAccount> {
    private static final int BIDDERS = 75;
    private static final int THREADS = 2;
    private static final int MOST_REPORTS = 20_000;
    private static final int BIDS_PER_NOTICE = 3;
    private static final long RESERVE_BIDS = 1_000_000;
    private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Notices come this long after their bids at most, and so mix their stamps and numbers. */
    private static final int MOST_DELAY_MILLIS = 2_000;

    private record Due(int row, long nanos) {}

    private final int shard;
    private final LongAdder recalls;
    private final SplittableRandom random;
    private final Queue<Due> unreported = new ArrayDeque<>();
    private final long[] takers;
    private final long[] noticesBySource = new long[BIDDERS * THREADS];

    PlayedLease(int shard, long lease, long key, LongAdder recalls, long nowNanos) {
        super(
                new Opened(shard, key, lease),
                new Feed<>(),
                new Rows(HeldAccount.HELD_WIDTH),
                HeldAccount::new,
                Terms.BROKER_PERMIT_MILLIS,
                nowNanos);
        this.shard = shard;
        this.recalls = recalls;
        random = new SplittableRandom(key);
        takers = random.longs(BIDDERS, 1, 1L << 48).toArray();
    }

    void hear(Reply reply, long nowNanos) {
        if (accept(reply, nowNanos)) {
            for (Listing listing : takeListings()) {
                if (listings.add(listing)) {
                    list(listing, nowNanos);
                }
            }
        }
    }

    Renewal nextRenewal(long nowNanos) {
        while (!unreported.isEmpty() && nowNanos - unreported.element().nanos >= 0) {
            refill(accounts.at(unreported.remove().row));
        }
        return renew(false, MOST_REPORTS, BIDDERS, false, nowNanos);
    }

    /** Leaves out the bids that find no money. */
    List<Notice> notices(Notice.Kind kind, int count, long nowNanos) {
        List<Notice> notices = new ArrayList<>(count);
        long wallMillis = System.currentTimeMillis();
        for (int i = 0; i < count && nowNanos - permitUntilNanos() < 0; i++) {
            double skew = random.nextDouble();
            int campaign = (int) (listings.campaignCount() * skew * skew * skew * skew);
            if (spend(accounts.current(campaign), nowNanos)) {
                notices.add(notice(kind, Objects.requireNonNull(listings.get(campaign)), wallMillis));
            }
        }
        return notices;
    }

    private boolean spend(@Nullable HeldAccount pool, long nowNanos) {
        if (pool == null || pool.unspentNanoUsd() < BIDS_PER_NOTICE * pool.get(HeldAccount.BID)) {
            return false;
        }
        if (pool.unreportedNanoUsd() == 0) {
            unreported.add(new Due(pool.row, nowNanos + REPORT_NANOS));
        }
        pool.add(Totals.USED, BIDS_PER_NOTICE * pool.get(HeldAccount.BID));
        pool.set(HeldAccount.USED_STAMP, stampMillis());
        return true;
    }

    private void refill(HeldAccount pool) {
        if (pool.is(HeldAccount.OPEN) && !pool.is(HeldAccount.RECALLED)) {
            pool.wantUnspent(RESERVE_BIDS * pool.get(HeldAccount.BID));
            report(pool);
        }
    }

    private Notice notice(Notice.Kind kind, Listing listing, long wallMillis) {
        int source = random.nextInt(noticesBySource.length);
        int delayMillis = random.nextInt(MOST_DELAY_MILLIS);
        long stampMillis = permitTerms().loggedStampMillis();
        boolean win = kind == Notice.Kind.WIN;
        var bid = new Bid(
                shard,
                listing.campaign(),
                listing.generation(),
                listing.dayAt(wallMillis),
                Terms.bidderLease(lease(), source / THREADS),
                source % THREADS,
                nextNumber(source),
                Math.max(0, stampMillis - delayMillis),
                listing.bidNanoUsd(),
                win ? 1_000_000 : 0,
                win ? wallMillis - delayMillis : 0,
                win ? "default" : "",
                win ? "banner-" + random.nextInt(3) : "",
                win ? new UUID(random.nextLong(), random.nextLong()).toString() : "",
                win ? "1" : "",
                terms().epoch(),
                Bid.NO_SOURCE);
        return win
                ? new Notice(
                        kind,
                        bid,
                        random.nextLong(listing.bidNanoUsd()),
                        wallMillis,
                        new TakenBy(takers[random.nextInt(BIDDERS)], stampMillis, false))
                : new Notice(kind, bid, 0, wallMillis);
    }

    /** Each comes once, in an order that is shuffled within runs of 1,024. */
    private long nextNumber(int source) {
        long count = noticesBySource[source]++;
        return BIDS_PER_NOTICE * ((count & ~1023) | ((count * 389) & 1023));
    }

    @Override
    protected void onListed(HeldAccount pool, Listing listing, long moreStandingNanoUsd, long nowNanos) {
        refill(pool);
    }

    @Override
    protected void onRecalled(HeldAccount pool, long nowNanos) {
        recalls.increment();
    }

    @Override
    protected void onGranted(HeldAccount pool, long moreNanoUsd, long nowNanos) {}
}
