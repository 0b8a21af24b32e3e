package org.tamberlane.ledger.link;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * How many ranges this node may await from each peer, over all its logs. A window grows while answers come quickly, so
 * each peer sends as much as its link carries. Safe for any thread.
 */
public final class CopyWindows {
    private static final int FIRST = 2;

    /** A peer's link drops answers once 16 MiB wait for it. */
    private static final int MOST = 12;

    private static final long QUICK_NANOS = Duration.ofSeconds(1).toNanos();

    private static final class Window {
        int size = FIRST;
        int underWay;

        int room() {
            return size - underWay;
        }
    }

    private final Map<String, Window> byPeer = new HashMap<>();

    /** Takes a place at the peer that has the most room, to be given back by {@link #ended}. */
    synchronized Optional<String> take(List<String> peers, boolean evenIfFull) {
        Optional<String> best = peers.stream()
                .max(Comparator.comparingInt(peer -> of(peer).room()))
                .filter(peer -> evenIfFull || of(peer).room() > 0);
        best.ifPresent(peer -> of(peer).underWay++);
        return best;
    }

    synchronized void ended(String peer, boolean arrived, long tookNanos) {
        Window window = of(peer);
        window.underWay--;
        window.size = Math.clamp(window.size + (arrived && tookNanos < QUICK_NANOS ? 1 : -1), 1, MOST);
    }

    private Window of(String peer) {
        return byPeer.computeIfAbsent(peer, _ -> new Window());
    }
}
