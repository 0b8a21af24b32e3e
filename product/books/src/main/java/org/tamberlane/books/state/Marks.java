package org.tamberlane.books.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.Merge.Part;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * For things that are numbered from zero, such as campaigns, the last edit that set each part of one, even to the value
 * that it had, and the last that changed anything. Names have no marks, since no change of them loosens anything.
 */
final class Marks {
    /** The parts that have a column. A row ends in its last change. */
    private static final Set<Part> COLUMNS = EnumSet.range(Part.STATUS, Part.REST);

    private static final int CHANGED = COLUMNS.size();
    private static final int ROW = CHANGED + 1;
    private static final int ROWS_PER_PAGE = 256;

    /** How far the marks of the end times are ahead of those of the rest, which they were part of until format 9. */
    private static final Tag<List<Long>> END_LEADS = new Tag<>(
            1,
            Collections.nCopies(ROWS_PER_PAGE, 0L),
            (out, leads) -> out.list(leads, WireWriter::difference),
            in -> in.list(WireReader::difference));

    private final EditOrder order;
    private final List<Rows> pages = new ArrayList<>();

    private static final class Rows extends Page {
        final long[] marks = new long[ROW * ROWS_PER_PAGE];
        final long[] endMarks = new long[ROWS_PER_PAGE];

        @Override
        protected void write(WireWriter out) {
            long last = 0;
            for (long mark : marks) {
                out.difference(mark - last);
                last = mark;
            }
            out.tagged(
                    END_LEADS,
                    IntStream.range(0, ROWS_PER_PAGE)
                            .mapToObj(row -> endMarks[row] - get(row, Part.REST))
                            .toList());
        }

        void read(WireReader in) {
            long last = 0;
            for (int i = 0; i < marks.length; i++) {
                last += in.difference();
                marks[i] = last;
            }
            List<Long> leads = in.tagged(END_LEADS);
            Arrays.setAll(endMarks, row -> get(row, Part.REST) + leads.get(row));
        }

        long get(int row, Part part) {
            return part == Part.END_TIME
                    ? endMarks[row]
                    : COLUMNS.contains(part) ? marks[row * ROW + part.ordinal()] : 0;
        }

        void set(int row, Part part, long mark) {
            if (part == Part.END_TIME) {
                endMarks[row] = mark;
            } else if (COLUMNS.contains(part)) {
                marks[row * ROW + part.ordinal()] = mark;
            }
        }
    }

    Marks(EditOrder order) {
        this.order = order;
    }

    void set(int number, Set<Part> parts, boolean changes) {
        if (!order.isKept() || parts.isEmpty()) {
            return;
        }
        while (pages.size() <= number / ROWS_PER_PAGE) {
            pages.add(new Rows());
        }
        Rows page = pages.get(number / ROWS_PER_PAGE);
        page.beforeChange();
        int row = number % ROWS_PER_PAGE;
        long mark = order.nextMark();
        parts.forEach(part -> page.set(row, part, mark));
        if (changes) {
            page.marks[row * ROW + CHANGED] = mark;
        }
    }

    Set<Part> setSince(int number, EditPosition fence) {
        Set<Part> parts = EnumSet.allOf(Part.class);
        parts.removeIf(part -> !order.isAfter(get(number, page -> page.get(number % ROWS_PER_PAGE, part)), fence));
        return parts;
    }

    /** Whether a write of these parts would overwrite what was set after the fence. Any edit may have set the names. */
    boolean isOvertaken(int number, Set<Part> named, boolean renames, EditPosition fence) {
        return renames
                ? !setSince(number, fence).isEmpty() || changedSince(number, fence)
                : !Collections.disjoint(named, setSince(number, fence));
    }

    boolean changedSince(int number, EditPosition position) {
        return order.isAfter(get(number, page -> page.marks[number % ROWS_PER_PAGE * ROW + CHANGED]), position);
    }

    int addPagesTo(List<Page> all) {
        all.addAll(pages);
        return pages.size();
    }

    void read(SnapshotReader snapshot, int pageCount) throws IOException {
        for (int left = pageCount; left > 0; left--) {
            var page = new Rows();
            page.read(snapshot.next());
            pages.add(page);
        }
    }

    private long get(int number, ToLongFunction<Rows> mark) {
        int page = number / ROWS_PER_PAGE;
        return page < pages.size() ? mark.applyAsLong(pages.get(page)) : 0;
    }
}
