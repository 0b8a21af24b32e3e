package org.tamberlane.consensus.gate;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Bounds the term of a vote that a replica has lost while it kept its log. Until then it is no witness, or two such replicas
 * could both forget one election. A vote matters only while its candidate remembers that term, or some log has an entry of
 * it. So the bound is known once every peer has answered, witness or not, even if all of them have lost their votes.
 */
public final class LostVote {
    private final Map<String, Long> termByPeer = new HashMap<>();

    public synchronized void hear(String peer, Testimony testimony) {
        termByPeer.merge(peer, Math.max(testimony.term(), testimony.last().term()), Math::max);
    }

    /** Empty until all these peers have been heard. */
    public synchronized OptionalLong latestTerm(Collection<String> peers) {
        return termByPeer.keySet().containsAll(peers)
                ? OptionalLong.of(termByPeer.values().stream().reduce(0L, Math::max))
                : OptionalLong.empty();
    }
}
