package org.tamberlane.books.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.Merge.Part;
import org.tamberlane.books.command.RestFields;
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

    /**
     * What the latest writes of one thing's rest have set, while none has changed more than its name and labels.
     *
     * @param before the mark that the rest had before them
     */
    private record Restated(long before, SortedMap<Integer, Long> markByField) {
        void write(WireWriter out) {
            out.number(before)
                    .list(
                            markByField.entrySet(),
                            (item, mark) -> item.number(mark.getKey()).number(mark.getValue()));
        }

        static Restated read(WireReader in) {
            var read = new Restated(in.amount(), new TreeMap<>());
            in.list(item -> Map.entry(item.index(), item.amount()))
                    .forEach(mark -> read.markByField.put(mark.getKey(), mark.getValue()));
            return read;
        }
    }

    private static final class Rows extends Page {
        final SortedMap<Integer, Restated> restatedByNumber = new TreeMap<>();
        final long[] marks = new long[ROW * ROWS_PER_PAGE];

        @Override
        protected void write(WireWriter out) {
            long last = 0;
            for (long mark : marks) {
                out.difference(mark - last);
                last = mark;
            }
            if (!restatedByNumber.isEmpty()) {
                out.records(
                        restatedByNumber.entrySet(),
                        (item, each) -> each.getValue().write(item.number(each.getKey())));
            }
        }

        void read(WireReader in) {
            long last = 0;
            for (int i = 0; i < marks.length; i++) {
                last += in.difference();
                marks[i] = last;
            }
            if (in.more()) {
                in.records(item -> Map.entry(item.index(), Restated.read(item)))
                        .forEach(each -> restatedByNumber.put(each.getKey(), each.getValue()));
            }
        }
    }

    Marks(EditOrder order) {
        this.order = order;
    }

    void set(int number, Set<Part> parts, boolean changes) {
        set(number, parts, changes, null);
    }

    /** @param restated the {@link RestFields} that it sets, if they are known and it changes none of them */
    void set(int number, Set<Part> parts, boolean changes, @Nullable Set<Integer> restated) {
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
        if (parts.contains(Part.REST) && restated == null) {
            page.restatedByNumber.remove(number);
        } else if (parts.contains(Part.REST) && restated != null) {
            Restated run = page.restatedByNumber.computeIfAbsent(
                    number, _ -> new Restated(get(number, Part.REST.ordinal()), new TreeMap<>()));
            restated.forEach(field -> run.markByField.put(field, mark));
        }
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

    /**
     * The same, but without the rest if none of the fields that a write loosens was set.
     *
     * @param isAsPlanned the rest is known to be what the write was worked out from
     */
    Set<Part> setSince(int number, EditPosition fence, RestFields fields, boolean isAsPlanned) {
        Set<Part> parts = setSince(number, fence);
        if ((isAsPlanned && fields.loosensNone()) || areUnsetSince(number, fields.loosened(), fence)) {
            parts.remove(Part.REST);
        }
        return parts;
    }

    private boolean areUnsetSince(int number, @Nullable Set<Integer> fields, EditPosition fence) {
        int page = number / ROWS_PER_PAGE;
        Restated run = page < pages.size() ? pages.get(page).restatedByNumber.get(number) : null;
        return fields != null
                && run != null
                && !order.isAfter(run.before, fence)
                && fields.stream().noneMatch(field -> order.isAfter(run.markByField.getOrDefault(field, 0L), fence));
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
