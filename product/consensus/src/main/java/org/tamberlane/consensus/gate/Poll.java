package org.tamberlane.consensus.gate;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Finds a starting replica's {@link Floor} from its peers' testimony.
 *
 * <p>If every peer answers, whoever holds a forgotten promise has answered too. Otherwise enough must answer to meet
 * every majority that included this replica: three of the other four. A silent peer might then still add a forgotten
 * promise to new ones, so two more steps shut that out. Votes: answers count only once any vote cast before the start
 * is too old to be used. Acknowledgements: the witnesses first promise to refuse every leader so far, unless one of
 * them is the leader, and then testify again.
 */
public final class Poll {
    /** A candidate discards votes that arrive later than this after it began to ask. */
    public static final Duration VOTE_LIFETIME = Duration.ofMillis(1500);

    private static final long QUIET_NANOS = VOTE_LIFETIME.plusMillis(500).toNanos();
    private static final long NO_FENCE = 0;

    private final int peers;
    private final int needed;
    private final long startNanos;
    private final Map<String, Testimony> anyByPeer = new HashMap<>();
    private final Map<String, Testimony> quietByPeer = new HashMap<>();
    private final Map<String, Testimony> fencedByPeer = new HashMap<>();
    private long fenceTerm = NO_FENCE;

    public Poll(int members, long startNanos) {
        this.peers = members - 1;
        this.needed = Math.min(peers, members - members / 2);
        this.startNanos = startNanos;
    }

    /** The term below which the next witness asked must refuse leaders. */
    public synchronized long fenceTerm() {
        return fenceTerm;
    }

    public synchronized void hear(String peer, long askedNanos, long askedFenceTerm, Testimony testimony) {
        anyByPeer.put(peer, testimony);
        if (askedFenceTerm != NO_FENCE) {
            fencedByPeer.put(peer, testimony);
        } else if (fenceTerm == NO_FENCE && askedNanos - startNanos >= QUIET_NANOS) {
            quietByPeer.put(peer, testimony);
            if (quietByPeer.size() >= needed) {
                fenceTerm = fenceFor(quietByPeer.values());
            }
        }
    }

    public synchronized Optional<Floor> floor() {
        if (anyByPeer.size() == peers) {
            return Optional.of(Floor.of(anyByPeer.values()));
        }
        return fencedByPeer.size() >= needed ? Optional.of(Floor.of(fencedByPeer.values())) : Optional.empty();
    }

    /** Says how far the poll has come, for the operator. */
    public synchronized String progress() {
        return "needs " + needed + " peers with a log of their own, has heard from " + anyByPeer.keySet();
    }

    private static long fenceFor(Collection<Testimony> testimonies) {
        long term = Floor.of(testimonies).term();
        boolean leaderAnswered = testimonies.stream().anyMatch(each -> each.leads() && each.term() == term);
        return leaderAnswered ? term : term + 1;
    }
}
