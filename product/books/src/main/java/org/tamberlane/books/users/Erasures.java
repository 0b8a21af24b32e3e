package org.tamberlane.books.users;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.escrow.wire.WireWriter;

/** Every erasure there has been, in order. They are kept for good, since old wins and backups outlive any other limit. */
public final class Erasures {
    private static final int PAGE_SIZE = 4_096;

    private final List<Part> parts = new ArrayList<>();
    private final Long2LongOpenHashMap wallMillisByUser = new Long2LongOpenHashMap();
    private long count;
    private long latestMillis;

    // Dates from before the time was last taken back can't be compared with those since.
    private long countBeforeTurn = Long.MAX_VALUE;
    private final Long2LongOpenHashMap sinceTurnByUser = new Long2LongOpenHashMap();

    private static final class Part extends Page {
        final List<Erasure> erasures = new ArrayList<>();

        @Override
        protected void write(WireWriter out) {
            out.list(erasures, Erasure::write);
        }
    }

    /** Whether what this user did at this time has been erased. */
    public boolean covers(long user, long wallMillis) {
        return wallMillisByUser.getOrDefault(user, -1) >= wallMillis;
    }

    /** @param isBeforeTurn the win was recorded before the time was last taken back */
    public boolean coversWin(long user, long bidMillis, boolean isBeforeTurn) {
        if (countBeforeTurn == Long.MAX_VALUE) {
            return covers(user, bidMillis);
        }
        return isBeforeTurn
                ? covers(user, bidMillis) || sinceTurnByUser.containsKey(user)
                : sinceTurnByUser.getOrDefault(user, -1) >= bidMillis;
    }

    /** A profiles node hands in each user's latest date again. */
    boolean isNews(Erasure erasure) {
        return !coversWin(erasure.user(), erasure.wallMillis(), false)
                && wallMillisByUser.getOrDefault(erasure.user(), -1) != erasure.wallMillis();
    }

    long countBeforeTurn() {
        return countBeforeTurn;
    }

    void turnAfter(long countBefore) {
        countBeforeTurn = countBefore;
        sinceTurnByUser.clear();
        for (long next = countBefore; next < count; ) {
            for (Erasure erasure : after(next)) {
                sinceTurnByUser.put(erasure.user(), erasure.wallMillis());
                next++;
            }
        }
    }

    /** No erasure covers a later time. */
    public long latestMillis() {
        return latestMillis;
    }

    public long count() {
        return count;
    }

    /** Up to a page of those that follow the first {@code skipped}. */
    public List<Erasure> after(long skipped) {
        if (skipped >= count) {
            return List.of();
        }
        List<Erasure> page = parts.get((int) (skipped / PAGE_SIZE)).erasures;
        return List.copyOf(page.subList((int) (skipped % PAGE_SIZE), page.size()));
    }

    void add(Erasure erasure) {
        if (count++ % PAGE_SIZE == 0) {
            parts.add(new Part());
        }
        parts.getLast().beforeChange();
        parts.getLast().erasures.add(erasure);
        latestMillis = Math.max(latestMillis, erasure.wallMillis());
        wallMillisByUser.mergeLong(erasure.user(), erasure.wallMillis(), Math::max);
        if (count > countBeforeTurn) {
            sinceTurnByUser.put(erasure.user(), erasure.wallMillis());
        }
    }

    int addPagesTo(List<Page> pages) {
        pages.addAll(parts);
        return parts.size();
    }
}
