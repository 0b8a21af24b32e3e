package org.tamberlane.status;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** {@link Matches} that have yet to be passed on. Any thread may add to them, at the cost of one atomic addition. */
public final class MatchCounts {
    /** The ends to which a match can come. */
    public enum End {
        BID,
        OUTBID,
        UNFUNDED,
        CAPPED,
        UNKNOWN_USER,
        NO_PROFILE
    }

    private static final int ENDS = End.values().length;
    private static final int PAGE_CAMPAIGNS = 1 << 12;
    private static final int PAGES_A_SHARD = 1 << 14;

    private final int shards;
    private final AtomicReferenceArray<@Nullable AtomicLongArray> pages;

    public MatchCounts(int shards) {
        this.shards = shards;
        this.pages = new AtomicReferenceArray<>(shards * PAGES_A_SHARD);
    }

    /** A campaign that this fleet cannot have is ignored. */
    public void add(int shard, int campaign, End end, long impressions) {
        if (impressions == 0 || shard >= shards || campaign / PAGE_CAMPAIGNS >= PAGES_A_SHARD) {
            return;
        }
        int index = shard * PAGES_A_SHARD + campaign / PAGE_CAMPAIGNS;
        AtomicLongArray page = pages.get(index);
        while (page == null) {
            pages.compareAndSet(index, null, new AtomicLongArray(PAGE_CAMPAIGNS * ENDS));
            page = pages.get(index);
        }
        page.addAndGet(campaign % PAGE_CAMPAIGNS * ENDS + end.ordinal(), impressions);
    }

    /** The bids not yet passed on. Reading them early lets the cache miss of an {@link #add} overlap others. */
    public long bids(int shard, int campaign) {
        AtomicLongArray page = pages.getPlain(shard * PAGES_A_SHARD + campaign / PAGE_CAMPAIGNS % PAGES_A_SHARD);
        return page == null ? 0 : page.getPlain(campaign % PAGE_CAMPAIGNS * ENDS + End.BID.ordinal());
    }

    public void add(Matches matches) {
        add(matches.shard(), matches.campaign(), End.BID, matches.bid());
        add(matches.shard(), matches.campaign(), End.OUTBID, matches.outbid());
        add(matches.shard(), matches.campaign(), End.UNFUNDED, matches.unfunded());
        add(matches.shard(), matches.campaign(), End.CAPPED, matches.capped());
        add(matches.shard(), matches.campaign(), End.UNKNOWN_USER, matches.unknownUser());
        add(matches.shard(), matches.campaign(), End.NO_PROFILE, matches.noProfile());
    }

    /** Takes all that has been added, in order of shard. */
    public List<Matches> drain() {
        List<Matches> taken = new ArrayList<>();
        for (int index = 0; index < pages.length(); index++) {
            AtomicLongArray page = pages.get(index);
            for (int at = 0; page != null && at < page.length(); at += ENDS) {
                long any = 0;
                for (int end = 0; end < ENDS; end++) {
                    any |= page.get(at + end);
                }
                if (any != 0) {
                    taken.add(new Matches(
                            index / PAGES_A_SHARD,
                            index % PAGES_A_SHARD * PAGE_CAMPAIGNS + at / ENDS,
                            page.getAndSet(at + End.BID.ordinal(), 0),
                            page.getAndSet(at + End.OUTBID.ordinal(), 0),
                            page.getAndSet(at + End.UNFUNDED.ordinal(), 0),
                            page.getAndSet(at + End.CAPPED.ordinal(), 0),
                            page.getAndSet(at + End.UNKNOWN_USER.ordinal(), 0),
                            page.getAndSet(at + End.NO_PROFILE.ordinal(), 0)));
                }
            }
        }
        return taken;
    }
}
