package org.tamberlane.books.released;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The wall time up to format 6, which is the latest that a majority of replicas has reached: their median. A silent replica's last report runs on
 * with ledger time, which is never fast, so the living need not all be right. A
 * minority of wrong clocks can't move it outside the right ones. It goes back only when a majority says that it is well
 * ahead, and names a time that ledger time does not rule out. That rests on the first time, which may have been wrong
 * too, so an earlier one replaces it while the books are empty.
 */
public final class MedianClock {
    /** A smaller error is waited out. */
    private static final long WELL_AHEAD_MILLIS = 60_000;

    /** The start of 2026, before any ledger existed. A clock that has lost its setting is earlier. */
    private static final long EARLIEST_MILLIS = 1_767_225_600_000L;

    /** Replicas report every second. */
    private static final long SILENT_MILLIS = 2_000;

    private final NavigableMap<String, Long> millisByReplica = new TreeMap<>();

    /** The ledger time since each replica's last report, where there has been any, less how far ahead that was. */
    private final NavigableMap<String, Long> ageByReplica = new TreeMap<>();

    /** Those whose latest report was well behind when it came. */
    private final NavigableSet<String> objecting = new TreeSet<>();

    private long millis;
    private long reachedMillis;

    /** How far {@link #reachedMillis} is ahead of the truth, since the first time proved wrong. */
    private long errorMillis;

    /** Those whose latest report named a time that ledger time rules out. */
    private final NavigableSet<String> disputing = new TreeSet<>();

    /** Zero until a majority has reported. */
    public long millis() {
        return millis;
    }

    /** The first wall time, plus the steps of ledger time since. No later reading of a clock can move it forward. */
    public long reachedMillis() {
        return reachedMillis;
    }

    public void step(long byMillis, int format) {
        reachedMillis = Math.min(reachedMillis + byMillis, millis + errorMillis);
        if (format >= Format.SILENT_CLOCKS_RUN) {
            ageReports(byMillis);
        }
    }

    /** Returns whether the time went back. */
    public boolean hear(TimeCommand.WallTime time, int format, boolean hasCampaigns) {
        return report(time, format < Format.RECORDS) || (format >= Format.DATE_RETURNS && dispute(time, hasCampaigns));
    }

    /** A report that is well ahead first waits for the others to reach it, or a dead node would stay wrong for good. */
    private void ageReports(long byMillis) {
        millisByReplica.forEach((replica, reportedMillis) -> {
            long aheadMillis = reportedMillis - millis > SILENT_MILLIS ? reportedMillis - millis : 0;
            ageByReplica.put(replica, ageByReplica.getOrDefault(replica, -aheadMillis) + byMillis);
        });
    }

    /** The first step after a report may have begun before it, and so does not count. */
    private long leastMillisOf(String replica, long reportedMillis) {
        long ageMillis = ageByReplica.getOrDefault(replica, 0L);
        return ageMillis > SILENT_MILLIS
                ? reportedMillis + ageMillis - TimeCommand.Step.LONGEST_MILLIS
                : reportedMillis;
    }

    /**
     * Follows {@link #report}, and returns whether the time went back. Clocks that were put right can't be told from
     * clocks that have fallen behind, and an earlier date has a fresh budget, so only books without campaigns go back.
     */
    private boolean dispute(TimeCommand.WallTime time, boolean hasCampaigns) {
        if (millis >= reachedMillis - WELL_AHEAD_MILLIS) {
            errorMillis = 0;
        }
        disputing.remove(time.replica());
        if (time.wallMillis() >= EARLIEST_MILLIS && time.wallMillis() < surelyReachedMillis() - WELL_AHEAD_MILLIS) {
            disputing.add(time.replica());
        }
        disputing.retainAll(time.members());
        if (hasCampaigns || disputing.size() <= time.members().size() / 2) {
            return false;
        }
        millis = disputing.stream().mapToLong(millisByReplica::get).max().orElseThrow();
        errorMillis = reachedMillis - millis;
        disputing.clear();
        objecting.clear();
        return true;
    }

    private long surelyReachedMillis() {
        return reachedMillis - errorMillis;
    }

    /** Returns whether the time went back. Under the first formats every reading was final. */
    private boolean report(TimeCommand.WallTime time, boolean isFinal) {
        millisByReplica.put(time.replica(), time.wallMillis());
        millisByReplica.keySet().retainAll(time.members());
        ageByReplica.remove(time.replica());
        ageByReplica.keySet().retainAll(time.members());
        int majority = time.members().size() / 2 + 1;
        List<Long> latestFirst = millisByReplica.entrySet().stream()
                .map(report -> leastMillisOf(report.getKey(), report.getValue()))
                .sorted(Comparator.reverseOrder())
                .toList();
        if (latestFirst.size() >= majority) {
            millis = Math.max(millis, latestFirst.get(majority - 1));
        }
        if (isFinal || reachedMillis == 0) {
            reachedMillis = millis;
            return false;
        }
        objecting.remove(time.replica());
        if (time.wallMillis() < millis - WELL_AHEAD_MILLIS
                && time.wallMillis() >= surelyReachedMillis() - WELL_AHEAD_MILLIS) {
            objecting.add(time.replica());
        }
        objecting.retainAll(time.members());
        if (objecting.size() < majority) {
            return false;
        }
        millis = objecting.stream().mapToLong(millisByReplica::get).reduce(surelyReachedMillis(), Math::max);
        objecting.clear();
        return true;
    }

    public void write(WireWriter out) {
        write(millisByReplica, out.number(millis));
        out.number(reachedMillis).list(objecting, WireWriter::text);
        out.number(errorMillis).list(disputing, WireWriter::text);
        write(ageByReplica, out);
    }

    private static void write(NavigableMap<String, Long> byReplica, WireWriter out) {
        out.list(byReplica.entrySet(), (item, each) -> item.text(each.getKey()).number(each.getValue()));
    }

    private static void read(NavigableMap<String, Long> byReplica, WireReader in) {
        for (int left = in.index(); left > 0; left--) {
            byReplica.put(in.text(), in.number());
        }
    }

    public void read(WireReader in) {
        millis = in.amount();
        read(millisByReplica, in);
        reachedMillis = in.more() ? in.amount() : millis;
        if (in.more()) {
            objecting.addAll(in.list(WireReader::text));
        }
        if (in.more()) {
            errorMillis = in.amount();
            disputing.addAll(in.list(WireReader::text));
        }
        if (in.more()) {
            read(ageByReplica, in);
        }
    }
}
