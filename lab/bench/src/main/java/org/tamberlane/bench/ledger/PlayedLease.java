package org.tamberlane.bench.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.lease.HeldAccount;
import org.tamberlane.escrow.lease.Holder;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Custody;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.message.Message.Renewal;
import org.tamberlane.escrow.message.Message.Reply;
import org.tamberlane.escrow.message.Notice;

/** A broker's lease on one shard, and the bids of its 75 bidders. A few campaigns make most of them. */
final class PlayedLease extends Holder<PlayedLease.Pool> {
    private static final int BIDDERS = 75;
    private static final int THREADS = 2;
    private static final int MOST_REPORTS = 20_000;
    private static final int BIDS_PER_NOTICE = 3;
    private static final long RESERVE_BIDS = 1_000_000;
    private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Notices come this long after their bids at most, and so mix their stamps and numbers. */
    private static final int MOST_DELAY_MILLIS = 2_000;

    static final class Pool extends HeldAccount {
        long reportNanos;
        boolean awaitsReport;

        Pool(Listing listing) {
            super(listing);
        }
    }

    private final int shard;
    private final SplittableRandom random;
    private final Queue<Pool> unreported = new ArrayDeque<>();
    private final long[] takers;
    private final long[] noticesBySource = new long[BIDDERS * THREADS];
    private long listingsSeen;
    private int campaigns;

    PlayedLease(int shard, long lease, long key, long nowNanos) {
        super(shard, lease, key, MOST_REPORTS, Terms.BROKER_PERMIT_MILLIS, nowNanos);
        this.shard = shard;
        random = new SplittableRandom(key);
        takers = random.longs(BIDDERS, 1, 1L << 48).toArray();
    }

    void hear(Reply reply, long nowNanos) {
        if (accept(reply, nowNanos)) {
            for (Listing listing : takeListings()) {
                listingsSeen = Math.max(listingsSeen, listing.sequence());
                campaigns = Math.max(campaigns, listing.campaign() + 1);
                list(listing, nowNanos);
            }
        }
    }

    Renewal nextRenewal(long nowNanos) {
        while (!unreported.isEmpty() && nowNanos - unreported.element().reportNanos >= 0) {
            Pool pool = unreported.remove();
            pool.awaitsReport = false;
            onListed(pool, nowNanos);
        }
        return renew(listingsSeen, false, nowNanos);
    }

    /** Leaves out the bids that find no money. */
    List<Notice> notices(Notice.Kind kind, int count, long nowNanos) {
        List<Notice> notices = new ArrayList<>(count);
        long wallMillis = System.currentTimeMillis();
        for (int i = 0; i < count && nowNanos - permitUntilNanos() < 0; i++) {
            double skew = random.nextDouble();
            Pool pool = spend(current((int) (campaigns * skew * skew * skew * skew)), nowNanos);
            if (pool != null) {
                notices.add(notice(kind, pool.listing(), wallMillis));
            }
        }
        return notices;
    }

    private @Nullable Pool spend(@Nullable Pool pool, long nowNanos) {
        if (pool == null
                || pool.unspentNanoUsd() < BIDS_PER_NOTICE * pool.listing().bidNanoUsd()) {
            return null;
        }
        pool.usedNanoUsd += BIDS_PER_NOTICE * pool.listing().bidNanoUsd();
        pool.usedStampMillis = stampMillis();
        if (!pool.awaitsReport) {
            pool.awaitsReport = true;
            pool.reportNanos = nowNanos + REPORT_NANOS;
            unreported.add(pool);
        }
        return pool;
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
                        new Custody(takers[random.nextInt(BIDDERS)], stampMillis, false))
                : new Notice(kind, bid, 0, wallMillis);
    }

    /** Each comes once, in an order that is shuffled within runs of 1,024. */
    private long nextNumber(int source) {
        long count = noticesBySource[source]++;
        return BIDS_PER_NOTICE * ((count & ~1023) | ((count * 389) & 1023));
    }

    @Override
    protected Pool open(Listing listing, long nowNanos) {
        return new Pool(listing);
    }

    @Override
    protected void onListed(Pool pool, long nowNanos) {
        if (!pool.isRecalled()) {
            pool.wantedNanoUsd =
                    pool.usedNanoUsd + RESERVE_BIDS * pool.listing().bidNanoUsd();
            report(pool);
        }
    }

    @Override
    protected void onGranted(Pool pool, long moreNanoUsd, long nowNanos) {}

    @Override
    protected int bidders() {
        return BIDDERS;
    }
}
