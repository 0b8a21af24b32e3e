package org.tamberlane.books.users;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Every erasure there has been, in order. They are kept for good, since old wins and backups outlive any other limit. */
public final class Erasures {
    public static final int PAGE_SIZE = 4_096;

    private static final Tag<List<Long>> MARKS = new Tag<>(
            2, List.of(), (out, marks) -> out.list(marks, WireWriter::number), in -> in.list(WireReader::amount));

    private final List<Part> parts = new ArrayList<>();
    private final Long2LongOpenHashMap wallMillisByUser = new Long2LongOpenHashMap();
    private final Long2LongOpenHashMap bidsUntilByUser = new Long2LongOpenHashMap();
    private final Long2LongOpenHashMap markByUser = new Long2LongOpenHashMap();
    private long count;
    private long latestMillis;

    // Dates from before the time was last taken back can't be compared with those since.
    private long countBeforeTurn = Long.MAX_VALUE;
    private final Long2LongOpenHashMap sinceTurnByUser = new Long2LongOpenHashMap();

    /** Stores may have wins that a restore lost, and that followed these. */
    private long countBeforeRestore;

    /**
     * Which wins an erasure ends.
     *
     * @param isInOrder it was made at its place in the log, and not handed in later, so it follows every win before it
     */
    record Reach(long bidsUntilMillis, boolean isInOrder) {
        private static final Tag<List<Reach>> OF_PAGE = Tag.ofList(
                1,
                (out, reach) -> out.number(reach.bidsUntilMillis).flag(reach.isInOrder),
                in -> new Reach(in.amount(), in.flag()));

        static Reach byDateOf(Erasure erasure) {
            return new Reach(erasure.wallMillis(), false);
        }
    }

    private static final class Part extends Page {
        final List<Erasure> erasures = new ArrayList<>();
        final List<Reach> reaches = new ArrayList<>();
        final LongArrayList marks = new LongArrayList();

        @Override
        protected void write(WireWriter out) {
            boolean areByDate = IntStream.range(0, erasures.size())
                    .allMatch(i -> reaches.get(i).equals(Reach.byDateOf(erasures.get(i))));
            out.list(erasures, Erasure::write).tagged(Reach.OF_PAGE, areByDate ? List.of() : reaches);
            out.tagged(MARKS, marks.longStream().allMatch(mark -> mark == 0) ? List.of() : marks);
        }
    }

    /** Whether an upload that began at this time has lost the user. */
    public boolean covers(long user, long wallMillis) {
        return dateOf(user) >= wallMillis;
    }

    /** The latest of the user's, or -1. */
    public long dateOf(long user) {
        return wallMillisByUser.getOrDefault(user, -1);
    }

    /** The place of the user's latest among the shard's edits. Zero if there is none since format 10. */
    public long markOf(long user) {
        return markByUser.get(user);
    }

    /** @param isBeforeTurn the win was recorded before the time was last taken back */
    public boolean coversWin(long user, long bidMillis, boolean isBeforeTurn) {
        boolean isCovered = bidsUntilByUser.getOrDefault(user, -1) >= bidMillis;
        if (countBeforeTurn == Long.MAX_VALUE) {
            return isCovered;
        }
        return isBeforeTurn
                ? isCovered || sinceTurnByUser.containsKey(user)
                : sinceTurnByUser.getOrDefault(user, -1) >= bidMillis;
    }

    /** For a row that adds the user to a live audience. */
    public boolean coversAddition(long user, long wallMillis, boolean isBeforeTurn) {
        return covers(user, wallMillis) || (isBeforeTurn && coversWin(user, wallMillis, true));
    }

    /** The rule of formats 7 and 8, in which no erasure said whether it was handed in again. */
    boolean isNews(Erasure erasure) {
        return !coversWin(erasure.user(), erasure.wallMillis(), false)
                && dateOf(erasure.user()) != erasure.wallMillis();
    }

    /** The date up to which a store loses its wins to the erasure at this place, if it has had no win that follows that. */
    public long storedWinsUntil(long place) {
        Reach reach = partOf(place).reaches.get((int) (place % PAGE_SIZE));
        return reach.isInOrder && place >= countBeforeRestore ? Long.MAX_VALUE : reach.bidsUntilMillis;
    }

    long countBeforeRestore() {
        return countBeforeRestore;
    }

    void restoreAfter(long countBefore) {
        countBeforeRestore = countBefore;
    }

    long countBeforeTurn() {
        return countBeforeTurn;
    }

    void turnAfter(long countBefore) {
        countBeforeTurn = countBefore;
        sinceTurnByUser.clear();
        for (long place = countBefore; place < count; place++) {
            int at = (int) (place % PAGE_SIZE);
            noteSinceTurn(partOf(place).erasures.get(at), partOf(place).reaches.get(at));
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
        return between(skipped, Math.min(count, skipped + PAGE_SIZE));
    }

    public List<Erasure> between(long fromPlace, long toPlace) {
        return LongStream.range(fromPlace, toPlace)
                .mapToObj(place -> partOf(place).erasures.get((int) (place % PAGE_SIZE)))
                .toList();
    }

    void add(Erasure erasure, Reach reach, long mark) {
        if (count++ % PAGE_SIZE == 0) {
            parts.add(new Part());
        }
        parts.getLast().beforeChange();
        parts.getLast().erasures.add(erasure);
        parts.getLast().reaches.add(reach);
        parts.getLast().marks.add(mark);
        if (mark != 0) {
            markByUser.put(erasure.user(), mark);
        }
        latestMillis = Math.max(latestMillis, erasure.wallMillis());
        wallMillisByUser.mergeLong(erasure.user(), erasure.wallMillis(), Math::max);
        bidsUntilByUser.mergeLong(erasure.user(), reach.bidsUntilMillis, Math::max);
        if (count > countBeforeTurn) {
            noteSinceTurn(erasure, reach);
        }
    }

    void readPage(WireReader in) {
        List<Erasure> page = in.list(Erasure::read);
        List<Reach> reaches = in.tagged(Reach.OF_PAGE);
        List<Long> marks = in.tagged(MARKS);
        for (int i = 0; i < page.size(); i++) {
            add(
                    page.get(i),
                    reaches.isEmpty() ? Reach.byDateOf(page.get(i)) : reaches.get(i),
                    marks.isEmpty() ? 0 : marks.get(i));
        }
    }

    int addPagesTo(List<Page> pages) {
        pages.addAll(parts);
        return parts.size();
    }

    private void noteSinceTurn(Erasure erasure, Reach reach) {
        sinceTurnByUser.mergeLong(erasure.user(), reach.bidsUntilMillis, Math::max);
    }

    private Part partOf(long place) {
        return parts.get((int) (place / PAGE_SIZE));
    }
}
