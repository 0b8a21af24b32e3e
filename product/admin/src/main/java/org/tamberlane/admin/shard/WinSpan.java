package org.tamberlane.admin.shard;

import org.tamberlane.books.wins.WinRow;

/** The bounds of some neighbouring rows of the win log, by their {@link WinRow#timeMillis times} and their epoch days. */
public record WinSpan(long leastMillis, long mostMillis, int leastDay, int mostDay, boolean hasEvents) {
    public static final WinSpan EMPTY =
            new WinSpan(Long.MAX_VALUE, Long.MIN_VALUE, Integer.MAX_VALUE, Integer.MIN_VALUE, false);

    /** An addition to an audience has no day, and is in no report. */
    public WinSpan with(WinRow row) {
        if (row.isAddition()) {
            return this;
        }
        return new WinSpan(
                Math.min(leastMillis, row.timeMillis()),
                Math.max(mostMillis, row.timeMillis()),
                Math.min(leastDay, row.recorded().day()),
                Math.max(mostDay, row.recorded().day()),
                hasEvents || row.isEvent());
    }
}
