package org.tamberlane.books.state;

import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tamberlane.books.command.Command;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The latest wall time that a majority of replicas has reached: their median, with a silent replica counted as slow. A
 * minority of wrong clocks can't move it outside the right ones, and it never goes back.
 */
final class WallClock {
    private final SortedMap<String, Long> millisByReplica = new TreeMap<>();
    private long millis;

    /** Zero until a majority has reported. */
    long millis() {
        return millis;
    }

    void report(Command.WallTime time) {
        millisByReplica.put(time.replica(), time.wallMillis());
        millisByReplica.keySet().retainAll(time.members());
        int majority = time.members().size() / 2 + 1;
        List<Long> latestFirst = millisByReplica.values().stream()
                .sorted(Comparator.reverseOrder())
                .toList();
        if (latestFirst.size() >= majority) {
            millis = Math.max(millis, latestFirst.get(majority - 1));
        }
    }

    void write(WireWriter out) {
        out.number(millis)
                .list(
                        millisByReplica.entrySet(),
                        (item, report) -> item.text(report.getKey()).number(report.getValue()));
    }

    void read(WireReader in) {
        millis = in.amount();
        for (int left = in.index(); left > 0; left--) {
            millisByReplica.put(in.text(), in.number());
        }
    }
}
