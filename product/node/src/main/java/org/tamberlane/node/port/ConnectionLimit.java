package org.tamberlane.node.port;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one port's connections within a share of the process's limit on files. At the limit a newcomer takes the place
 * of a connection that has shown no key, so a crowd without keys can't shut out a peer that has one. Safe for any
 * thread.
 */
public final class ConnectionLimit {
    private static final UnixOperatingSystemMXBean SYSTEM =
            (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

    /** For jars, logs and the connections that the process dials. */
    private static final int OWN_FILES = 256;

    /** Enough for the other replicas, however low the limit on files is. */
    private static final int FEWEST_CONNECTIONS = 24;

    /** A new connection may need this long for its handshake and its first request. */
    private static final long FIRST_CALL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Calls that must leave room for edits. Each kind may keep a third of the places. */
    public enum Reading {
        /** Its key allows nothing else, so between calls it counts as having none. */
        BY_READER,
        BY_EDITOR
    }

    private final LongSupplier most;
    private final Set<Place> all = new HashSet<>();
    private final SequencedSet<Place> keyless = new LinkedHashSet<>();
    private final Map<Object, SequencedSet<Place>> keylessBySource = new HashMap<>();
    private final SequencedSet<Place> resting = new LinkedHashSet<>();
    private final Map<Reading, Integer> reading = new EnumMap<>(Reading.class);
    private long room;

    public ConnectionLimit(LongSupplier most) {
        this.most = most;
    }

    /** The limit on files is read for each connection, since it can be changed while the process runs. */
    public static ConnectionLimit ofFiles(double share, int most) {
        return new ConnectionLimit(() -> {
            long files = SYSTEM.getMaxFileDescriptorCount();
            return Math.clamp((long) (share * (files - OWN_FILES)), FEWEST_CONNECTIONS, most);
        });
    }

    /** A smaller limit, for those of this one's connections that cost more. */
    public LongSupplier part(int divisor) {
        return () -> Math.max(FEWEST_CONNECTIONS, most.getAsLong() / divisor);
    }

    /**
     * Enough that a crowd which keeps coming back does not fill the kernel's queue, where a caller with a key waits too.
     * Few enough that each is read several times before it can lose its place.
     */
    int acceptsAtOnce() {
        return Math.clamp(most.getAsLong() / 8, 16, 256);
    }

    /** Counts a new connection. If every place is in use under a key, it is the one that is closed. */
    public synchronized Place admit(@Nullable SocketAddress peer, Runnable close) {
        Place place = new Place(sourceOf(peer), close);
        all.add(place);
        place.joinKeyless();
        room = most.getAsLong();
        while (all.size() > room && keyless.size() + resting.size() > 0) {
            // Resting connections give way once they are the larger group, or they could fill the port.
            Place loser = resting.size() >= keyless.size() ? resting.getFirst() : firstToGo(crowd());
            loser.leave();
            loser.close.run();
        }
        return place;
    }

    /** One host can have all the addresses of an IPv6 network. */
    private static Object sourceOf(@Nullable SocketAddress peer) {
        if (!(peer instanceof InetSocketAddress address) || address.isUnresolved()) {
            return "";
        }
        byte[] bytes = address.getAddress().getAddress();
        return ByteBuffer.wrap(bytes, 0, Math.min(bytes.length, Long.BYTES));
    }

    /** The keyless connections of the source that has most, if those are many, and otherwise all. */
    private SequencedSet<Place> crowd() {
        SequencedSet<Place> largest = Collections.max(keylessBySource.values(), Comparator.comparingInt(Set::size));
        return largest.size() > Math.max(1, room / 16) ? largest : keyless;
    }

    /** The oldest. But those that were here before a rush, and fill up to a quarter of the port, get time for a first call. */
    private Place firstToGo(SequencedSet<Place> crowd) {
        long nowNanos = System.nanoTime();
        int spared = 0;
        for (Place place : crowd) {
            if (place.hasCalled
                    || nowNanos - place.openedNanos > FIRST_CALL_NANOS
                    || spared++ >= Math.min(room / 4, crowd.size() / 2)) {
                return place;
            }
        }
        return crowd.getFirst();
    }

    /** One connection's. */
    public final class Place {
        private final Object source;
        private final Runnable close;
        private final long openedNanos = System.nanoTime();
        private boolean hasCalled;
        private @Nullable Reading readingAs;

        private Place(Object source, Runnable close) {
            this.source = source;
            this.close = close;
        }

        /** The peer has shown a key, so nothing takes this place until it {@link #rest}s. */
        public void keep() {
            synchronized (ConnectionLimit.this) {
                resting.remove(this);
                if (keyless.remove(this)) {
                    keylessBySource.computeIfPresent(source, (_, places) -> {
                        places.remove(this);
                        return places.isEmpty() ? null : places;
                    });
                }
            }
        }

        /**
         * As {@link #keep}, unless such calls have their share already. The call counts until {@link #rest}, even if its
         * connection closes first.
         */
        public boolean keepFor(Reading kind) {
            synchronized (ConnectionLimit.this) {
                if (reading.getOrDefault(kind, 0) >= Math.max(1, room / 3)) {
                    return false;
                }
                reading.merge(kind, 1, Integer::sum);
                readingAs = kind;
                keep();
                return true;
            }
        }

        /** The connection is between calls. One that has shown no key stays where it is in line. */
        public void rest() {
            synchronized (ConnectionLimit.this) {
                hasCalled = true;
                if (all.contains(this) && !keyless.contains(this)) {
                    if (readingAs == Reading.BY_READER) {
                        joinKeyless();
                    } else {
                        resting.addLast(this);
                    }
                }
                if (readingAs != null) {
                    reading.merge(readingAs, -1, Integer::sum);
                    readingAs = null;
                }
            }
        }

        private void joinKeyless() {
            keyless.add(this);
            keylessBySource.computeIfAbsent(source, _ -> new LinkedHashSet<>()).add(this);
        }

        /** The connection has closed. */
        public void leave() {
            synchronized (ConnectionLimit.this) {
                keep();
                all.remove(this);
            }
        }
    }
}
