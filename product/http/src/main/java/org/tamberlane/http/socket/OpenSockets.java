package org.tamberlane.http.socket;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.tamberlane.http.linux.Libc;

/** Counts the sockets of all threads, and makes room for new ones at the cost of the oldest that have shown no key. */
public final class OpenSockets {
    private final LinkedHashSet<ClientSocket> keyless = new LinkedHashSet<>();
    /** Shut down here, and still to be read to their end and closed by their threads. */
    private final Set<ClientSocket> dropped = new HashSet<>();

    /** Those that a token alone protects. Anyone who has seen an ad has one, so they get only a share of the places. */
    private final Set<ClientSocket> keptByToken = new HashSet<>();

    private volatile int mostKeptByToken;
    private volatile int count;

    public int count() {
        return count;
    }

    synchronized void add(ClientSocket socket) {
        keyless.add(socket);
        count = count + 1;
    }

    void setPlaces(int places) {
        mostKeptByToken = (int) (places * 3L / 4);
    }

    synchronized void markToken(ClientSocket socket) {
        if (keptByToken.size() < mostKeptByToken && keyless.remove(socket)) {
            keptByToken.add(socket);
        }
    }

    synchronized void markKeyed(ClientSocket socket) {
        keyless.remove(socket);
        keptByToken.remove(socket);
    }

    /** Drops sockets that have shown no key, until only {@code most} of any kind are left. */
    synchronized void dropDownTo(int most) {
        while (count - dropped.size() > most && !keyless.isEmpty()) {
            ClientSocket oldest = keyless.removeFirst();
            dropped.add(oldest);
            oldest.shutDown();
        }
    }

    void close(ClientSocket socket) {
        synchronized (this) { // First, so that no later holder of the same number is shut down.
            keyless.remove(socket);
            keptByToken.remove(socket);
            dropped.remove(socket);
            count = count - 1;
        }
        Libc.close(socket.fd);
    }
}
