package org.tamberlane.escrow.message;

/** Sends a message to a named peer without waiting, or drops it. */
@FunctionalInterface
public interface Outbox {
    void send(String peer, Message message);
}
