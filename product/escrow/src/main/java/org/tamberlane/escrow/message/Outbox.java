package org.tamberlane.escrow.message;

import java.util.function.LongSupplier;

/** Sends a message to a named peer without waiting, or drops it. */
@FunctionalInterface
public interface Outbox {
    void send(String peer, Message message);

    /** Adds this node's wall time to each renewal. */
    static Outbox withClock(Outbox outbox, LongSupplier wallMillis) {
        return (peer, message) -> outbox.send(
                peer,
                message instanceof LeaseMessage.Renewal renewal ? renewal.seenAt(wallMillis.getAsLong()) : message);
    }
}
