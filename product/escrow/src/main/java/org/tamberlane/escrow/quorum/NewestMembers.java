package org.tamberlane.escrow.quorum;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.LoggedMembers;

/**
 * Remembers the newest committed list of members that any replica has named. Replicas that missed a change then can neither
 * make a majority by their old list, nor keep the present members from making one.
 */
final class NewestMembers {
    private static final class History {
        LoggedMembers newest;
        long changedNanos;

        /** Lists before this entry were superseded longer ago than any board remembers an embargo. */
        long obsoleteBelow = Long.MIN_VALUE;

        History(LoggedMembers first, long nowNanos) {
            newest = first;
            changedNanos = nowNanos;
        }
    }

    private final Map<Long, History> historyByEpoch = new HashMap<>();
    private @Nullable History lastHeard;

    synchronized void hear(@Nullable LoggedMembers logged, long nowNanos) {
        if (logged == null || !logged.isFinal()) {
            return;
        }
        History history = historyByEpoch.computeIfAbsent(logged.epoch(), _ -> new History(logged, nowNanos));
        lastHeard = history;
        if (nowNanos - history.changedNanos >= EmbargoBoard.MEMORY_NANOS) {
            history.obsoleteBelow = history.newest.index();
        }
        if (logged.index() > history.newest.index()) {
            // Each new leader logs the same names again.
            if (!logged.names().equals(history.newest.names())) {
                history.changedNanos = nowNanos;
            }
            history.newest = logged;
        }
    }

    /** Of the ledger that was heard last. */
    synchronized @Nullable LoggedMembers newest() {
        return lastHeard == null ? null : lastHeard.newest;
    }

    /** Whether a replica has missed a change of members, and so can't be the present leader. */
    synchronized boolean hasSuperseded(@Nullable LoggedMembers logged) {
        History history = logged == null ? null : historyByEpoch.get(logged.epoch());
        return logged != null
                && history != null
                && logged.index() < history.newest.index()
                && !logged.names().equals(history.newest.names());
    }

    /** The lists of which a quorum needs majorities, on account of a replica that has named these. */
    synchronized List<List<String>> required(List<List<String>> named, @Nullable LoggedMembers logged) {
        History history = logged == null ? null : historyByEpoch.get(logged.epoch());
        if (logged == null || history == null || logged.index() >= history.newest.index()) {
            return named;
        }
        List<String> newest = history.newest.names();
        return logged.index() < history.obsoleteBelow
                ? List.of(newest)
                : Stream.concat(named.stream(), Stream.of(newest)).toList();
    }
}
