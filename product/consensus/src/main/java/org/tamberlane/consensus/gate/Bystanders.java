package org.tamberlane.consensus.gate;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Stands in for the {@link Poll} of a replica whose own log makes it the only voter. No other node had to know of its
 * promises, and any may have joined since this disk was copied. So every listed node must show that it knows no more.
 * Safe for any thread.
 */
public final class Bystanders {
    private final List<List<String>> alone;
    private final Map<String, Testimony> logByPeer = new ConcurrentHashMap<>();

    public Bystanders(String self) {
        alone = List.of(List.of(self));
    }

    /** Takes a peer's word on its log, whether or not it is a witness. */
    public void hear(String peer, Testimony log) {
        logByPeer.put(peer, log);
    }

    /** Those that have not answered, or that know of a later time than this replica's log does. */
    public List<String> awaited(Collection<String> peers, Position own) {
        return peers.stream().filter(peer -> !knowsNoMore(peer, own)).toList();
    }

    private boolean knowsNoMore(String peer, Position own) {
        Testimony log = logByPeer.get(peer);
        // A node that was joining may have entries that never reached the leader's disk, and so never committed.
        return log != null
                && (own.reaches(log.last())
                        || (log.last().term() == own.term() && log.memberLists().equals(alone)));
    }
}
