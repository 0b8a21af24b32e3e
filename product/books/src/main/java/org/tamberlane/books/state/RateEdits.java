package org.tamberlane.books.state;

import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.Result;
import org.tamberlane.escrow.message.RateTable;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Replaces the table of rates, and remembers what later writes are judged by. */
public final class RateEdits {
    private final Timeline timeline;
    private final EditOrder order;
    private final SortedMap<Integer, Long> earlierRates = new TreeMap<>();

    /** Of the last write, changed or not. Zero if that came before {@link Format#FENCED_USERS}, when versions were marks. */
    private long mark;
    /** The ledger time of that write, if it has a mark. */
    private long setLedgerMillis;
    /** Whether it came while the shard awaited its time, and so has the date of the outage's start. */
    private boolean awaitsDate;

    RateEdits(Timeline timeline, EditOrder order) {
        this.timeline = timeline;
        this.order = order;
    }

    public boolean areSetAfter(EditPosition fence) {
        return order.isAfter(mark == 0 ? timeline.rates.version() : mark, fence);
    }

    /** Of each currency that the table has, or has had. */
    public Map<Integer, Long> lastRates() {
        Map<Integer, Long> last = new TreeMap<>(earlierRates);
        last.putAll(timeline.rates.picoUsdByCurrency());
        return last;
    }

    Result apply(EditCommand.SetRates set) {
        RateTable stored = timeline.rates;
        boolean same = stored.picoUsdByCurrency().equals(set.picoUsdByCurrency());
        EditPosition fence = set.fence();
        if (stored.version() != set.basedOnVersion() || (!same && fence != null && areSetAfter(fence))) {
            return new Result.Fenced(Objects.requireNonNull(order.position()));
        }
        long version = stored.version();
        if (timeline.format() >= Format.FENCED_USERS) {
            mark = order.nextMark();
            setLedgerMillis = timeline.ledgerMillis();
            awaitsDate = timeline.wallClock.awaitsTime();
            earlierRates.putAll(stored.picoUsdByCurrency());
            version = same ? version : Math.max(version + 1, timeline.restoreWait.leastVersion());
        } else if (!same) {
            version = order.nextMark();
        }
        timeline.rates = new RateTable(version, timeline.editMillis(), set.picoUsdByCurrency());
        return Result.DONE;
    }

    /** After the wall time has gone back, the table is at least as old as the ledger has run since. */
    void followBack() {
        if (timeline.format() >= Format.UNDONE_DATES) {
            redate(Math.min(timeline.rates.setMillis(), latestSetMillis()));
        }
    }

    void dateIfTimeIsKnown() {
        if (awaitsDate && !timeline.wallClock.awaitsTime()) {
            awaitsDate = false;
            redate(latestSetMillis());
        }
    }

    private long latestSetMillis() {
        return Math.max(0, timeline.wallMillis() - (mark == 0 ? 0 : timeline.ledgerMillis() - setLedgerMillis));
    }

    private void redate(long setMillis) {
        timeline.rates = new RateTable(timeline.rates.version(), setMillis, timeline.rates.picoUsdByCurrency());
    }

    void write(WireWriter out) {
        RateTable.writeRates(out.number(mark).number(setLedgerMillis).flag(awaitsDate), earlierRates);
    }

    void read(WireReader in) {
        mark = in.amount();
        setLedgerMillis = in.amount();
        awaitsDate = in.flag();
        earlierRates.putAll(RateTable.readRates(in));
    }
}
