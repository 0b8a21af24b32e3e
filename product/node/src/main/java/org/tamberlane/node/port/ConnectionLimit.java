package org.tamberlane.node.port;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Keeps one port's connections within a share of the process's limit on files. At the limit a newcomer takes the place
 * of the oldest connection that has shown no key, so a crowd without keys can't shut out a peer that has one. Safe for
 * any thread.
 */
public final class ConnectionLimit {
    private static final UnixOperatingSystemMXBean SYSTEM =
            (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

    /** For jars, logs and the connections that the process dials. */
    private static final int OWN_FILES = 256;

    /** Enough for the other replicas, however low the limit on files is. */
    private static final int FEWEST_CONNECTIONS = 24;

    private final LongSupplier most;
    private final Set<Place> all = new HashSet<>();
    private final SequencedSet<Place> keyless = new LinkedHashSet<>();
    private final SequencedSet<Place> resting = new LinkedHashSet<>();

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

    /** Counts a new connection. If every place is in use under a key, it is the one that is closed. */
    public synchronized Place admit(Runnable close) {
        Place place = new Place(close);
        all.add(place);
        keyless.add(place);
        for (long room = most.getAsLong(); all.size() > room && keyless.size() + resting.size() > 0; ) {
            // Resting connections give way once they are the larger group, or they could fill the port.
            Place oldest = resting.size() >= keyless.size() ? resting.getFirst() : keyless.getFirst();
            oldest.leave();
            oldest.close.run();
        }
        return place;
    }

    /** One connection's. */
    public final class Place {
        private final Runnable close;

        private Place(Runnable close) {
            this.close = close;
        }

        /** The peer has shown a key, so nothing takes this place until it {@link #rest}s. */
        public void keep() {
            synchronized (ConnectionLimit.this) {
                keyless.remove(this);
                resting.remove(this);
            }
        }

        /** The connection is between calls. One that has shown no key stays where it is in line. */
        public void rest() {
            synchronized (ConnectionLimit.this) {
                if (all.contains(this) && !keyless.contains(this)) {
                    resting.addLast(this);
                }
            }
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
