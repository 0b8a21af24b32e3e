package org.tamberlane.ledger.shard;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.tamberlane.books.command.TimeCommand.WallTime;

/** The clock reports that await a leader's next entry. Each is a vote too, so it counts only in the term that received it. */
final class ClockReports {
    private final Map<String, WallTime> byReplica = new HashMap<>();
    private long term;

    /** @param electedTerm empty if this replica does not lead */
    synchronized void add(WallTime time, OptionalLong electedTerm) {
        if (electedTerm.isEmpty() || electedTerm.getAsLong() < term) {
            return;
        }
        if (electedTerm.getAsLong() > term) {
            term = electedTerm.getAsLong();
            byReplica.clear();
        }
        byReplica.put(time.replica(), time);
    }

    synchronized List<WallTime> of(long leadingTerm) {
        return leadingTerm == term ? List.copyOf(byReplica.values()) : List.of();
    }

    synchronized List<WallTime> take(long leadingTerm) {
        List<WallTime> reports = of(leadingTerm);
        reports.forEach(time -> byReplica.remove(time.replica()));
        return reports;
    }
}
