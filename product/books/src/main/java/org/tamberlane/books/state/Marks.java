package org.tamberlane.books.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.Merge.Part;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * For things that are numbered from zero, such as campaigns, the last edit that set each part of one, even to the value
 * that it had, and the last that changed anything.
 */
final class Marks {
    private static final int CHANGED = Part.values().length;
    private static final int ROW = CHANGED + 1;
    private static final int ROWS_PER_PAGE = 256;

    private final EditOrder order;
    private final List<Rows> pages = new ArrayList<>();

    private static final class Rows extends Page {
        final long[] marks = new long[ROW * ROWS_PER_PAGE];

        @Override
        protected void write(WireWriter out) {
            long last = 0;
            for (long mark : marks) {
                out.difference(mark - last);
                last = mark;
            }
        }

        void read(WireReader in) {
            long last = 0;
            for (int i = 0; i < marks.length; i++) {
                last += in.difference();
                marks[i] = last;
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
        int row = number % ROWS_PER_PAGE * ROW;
        long mark = order.nextMark();
        parts.forEach(part -> page.marks[row + part.ordinal()] = mark);
        if (changes) {
            page.marks[row + CHANGED] = mark;
        }
    }

    Set<Part> setSince(int number, EditPosition fence) {
        Set<Part> parts = EnumSet.allOf(Part.class);
        parts.removeIf(part -> !order.isAfter(get(number, part.ordinal()), fence));
        return parts;
    }

    boolean changedSince(int number, EditPosition position) {
        return order.isAfter(get(number, CHANGED), position);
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

    private long get(int number, int column) {
        int page = number / ROWS_PER_PAGE;
        return page < pages.size() ? pages.get(page).marks[number % ROWS_PER_PAGE * ROW + column] : 0;
    }
}
