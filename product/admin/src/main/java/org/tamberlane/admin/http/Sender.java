package org.tamberlane.admin.http;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.tamberlane.admin.UnavailableException;

/**
 * Whoever sent a write. While they wait for its answer, it may override whatever this node has read. Once they may have
 * given up, that could be something which they, or others, have had confirmed since.
 */
public final class Sender {
    /** An edit is made within this long of its arrival, whether or not anyone waits. */
    private static final long TAKING_HOLD_NANOS = Duration.ofSeconds(2).toNanos();

    private final Call call;
    private final Stalls stalls;
    private final long readNanos;

    /** A node that wakes can take seconds to work through the connections that queued meanwhile. */
    private final long queuedNanos;

    /** Make it as soon as the call arrives. */
    public Sender(Call call, Stalls stalls) {
        this.call = call;
        this.stalls = stalls;
        this.readNanos = stalls.nowNanos();
        this.queuedNanos = readNanos - call.request().ageNanos();
    }

    public String actor() {
        return call.actor();
    }

    public boolean isSurelyWaiting() {
        return !call.request().hasClientLeft() && !stalls.heldUp(queuedNanos);
    }

    /**
     * Throws unless the write may go on. Ask after reading what it would override.
     *
     * @param harmless it only creates, cuts, pauses or stops
     * @param undoesNothingRecent it alters nothing that was set while the network may have held it back
     */
    public void requireWaiting(boolean harmless, BooleanSupplier undoesNothingRecent) {
        if (harmless && hasJustArrived()) {
            return;
        }
        // One that has only shut its sending half looks the same, and is waiting.
        if (call.request().hasClientLeft() && !(hasJustArrived() && undoesNothingRecent.getAsBoolean())) {
            throw new UnavailableException("the caller has closed its connection, so the edit was given up");
        }
        // A proxy, or a broken network, keeps a connection open that the sender has left.
        if (!harmless && stalls.heldUp(queuedNanos)) {
            throw new UnavailableException("this node stood still, so the edit may be older than others");
        }
    }

    private boolean hasJustArrived() {
        return stalls.nowNanos() - readNanos < TAKING_HOLD_NANOS && !stalls.heldUp(queuedNanos);
    }
}
