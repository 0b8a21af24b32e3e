package org.tamberlane.books.history;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What the books remember of their {@link HistoryLog}: where it ends, and where each day of its age began. Age is the
 * sum of the steps of ledger time, so no wall clock can make a record expire.
 */
public final class History {
    private static final long DAY_MILLIS = 86_400_000;

    private final HistoryLog log;
    private final LongArrayList dayStarts = new LongArrayList();
    private long ageMillis;
    private long firstStored;
    private long firstShown;
    private long newest;
    private long end;

    public History(HistoryLog log) {
        this.log = log;
    }

    /** The records before this address may be deleted. It trails what readers see by a day, for those under way. */
    public long firstStored() {
        return firstStored;
    }

    /** The address of the next record. */
    public long end() {
        return end;
    }

    /** Lets go of the records that have grown older than {@code keptDays}, and a day to spare. */
    public void age(long millis, int keptDays) {
        if ((ageMillis + millis) / DAY_MILLIS > ageMillis / DAY_MILLIS) {
            dayStarts.add(end);
            if (dayStarts.size() > keptDays + 1) {
                // A replica can tell that its copy is whole only by a record that reaches the end.
                firstStored = Math.min(firstShown, newest);
                firstShown = dayStarts.removeLong(0);
            }
        }
        ageMillis += millis;
    }

    public void write(WireWriter out) {
        out.number(ageMillis)
                .number(firstStored)
                .number(firstShown)
                .number(newest)
                .number(end);
        out.list(dayStarts, WireWriter::number);
    }

    public void read(WireReader in) {
        ageMillis = in.amount();
        firstStored = in.amount();
        firstShown = in.amount();
        newest = in.amount();
        end = in.amount();
        dayStarts.addAll(in.list(WireReader::amount));
    }

    HistoryLog log() {
        return log;
    }

    /** The log as the thread that owns the books must read it. */
    HistoryLog recalling() {
        return new HistoryLog() {
            @Override
            public void append(long address, byte[] record) {
                log.append(address, record);
            }

            @Override
            public byte[] read(long address) {
                return log.recall(address);
            }
        };
    }

    /** The records before this address have expired. */
    public long firstShown() {
        return firstShown;
    }

    /** See {@link HistoryLog#recall}. */
    public byte[] recall(long address) {
        return log.recall(address);
    }

    /** Returns the record's address. */
    public long append(byte[] record) {
        log.append(end, record);
        newest = end;
        end += HistoryLog.FRAME_BYTES + record.length;
        return newest;
    }
}
