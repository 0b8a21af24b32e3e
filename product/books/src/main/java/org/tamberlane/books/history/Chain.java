package org.tamberlane.books.history;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.LocalDate;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The head of one campaign's records of one kind. Each record names the one before it, and the last of the run before
 * its own, so a reader skips a run at a time to the dates that it wants. The log thus needs no index.
 *
 * @param last the newest record's address
 * @param lastRun the run that the newest record's date falls in
 * @param beforeRun the address of the newest record of another run
 */
record Chain(long last, long lastRun, long beforeRun) {
    private static final long NONE = -1;

    static final Chain EMPTY = new Chain(NONE, 0, NONE);

    /** The order is part of the format. */
    enum Kind {
        DAY(8),
        CHANGE(1),
        /** A copy of a change of budgets, made when a later day replaces them, so that it is kept from then on. */
        REPLACED(8),
        /** Its number is that of a group. */
        GROUP_CHANGE(1);

        private static final Kind[] ALL = values();

        private final int runDays;

        Kind(int runDays) {
            this.runDays = runDays;
        }

        private long runOf(long epochDay) {
            return Math.floorDiv(epochDay, runDays);
        }
    }

    /** What precedes a record's body. Its two links are distances back, and zero stands for none. */
    record Head(Kind kind, int campaign, long epochDay, long toPrevious, long toRunBefore) {
        static Head read(WireReader in) {
            in.header("history record");
            return new Head(in.choice(Kind.ALL), in.index(), in.number(), in.amount(), in.amount());
        }
    }

    /** Appends a record in a format, and returns the chain that ends with it. */
    Chain add(History history, int format, Kind kind, int campaign, LocalDate date, Consumer<WireWriter> writeBody) {
        long address = history.end();
        long run = kind.runOf(date.toEpochDay());
        var longer = new Chain(address, run, run == lastRun ? beforeRun : last);
        WireWriter out = new WireWriter().forRows().header(format);
        out.choice(kind).number(campaign).number(date.toEpochDay());
        out.number(last == NONE ? 0 : address - last).number(longer.beforeRun == NONE ? 0 : address - longer.beforeRun);
        history.append(
                out.record(writeBody, (body, write) -> write.accept(body)).toBytes());
        return longer;
    }

    /**
     * The addresses of the records between two dates, oldest first. Days begin with the newest before those, as it may cover them.
     *
     * @param isInOrder no record has an earlier date than one before it, so the search can end at the first that is too early
     */
    LongList find(HistoryLog log, long firstShown, LocalDate from, LocalDate to, boolean isInOrder) {
        long firstDay = from.toEpochDay();
        long lastDay = to.toEpochDay();
        var found = new LongArrayList();
        for (long address = last; address >= firstShown; ) {
            Head head = Head.read(new WireReader(log.read(address)));
            if (head.epochDay <= lastDay && (head.epochDay >= firstDay || head.kind == Kind.DAY)) {
                found.add(address);
            }
            long run = head.kind.runOf(head.epochDay);
            boolean isRunWanted = run >= head.kind.runOf(firstDay) && run <= head.kind.runOf(lastDay);
            long back = isRunWanted ? head.toPrevious : head.toRunBefore;
            address = back == 0 || (isInOrder && head.epochDay < firstDay) ? NONE : address - back;
        }
        LongArrays.reverse(found.elements(), 0, found.size());
        return found;
    }

    static <T> T readRecord(HistoryLog log, long address, BiFunction<LocalDate, WireReader, T> readBody) {
        var in = new WireReader(log.read(address));
        LocalDate date = LocalDate.ofEpochDay(Head.read(in).epochDay);
        return in.record(body -> readBody.apply(date, body));
    }

    static void write(WireWriter out, Chain chain) {
        out.number(chain.last + 1).number(chain.lastRun).number(chain.beforeRun + 1);
    }

    static Chain read(WireReader in) {
        return new Chain(in.amount() - 1, in.number(), in.amount() - 1);
    }
}
