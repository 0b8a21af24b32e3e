package org.tamberlane.ledger.link;

import java.util.ArrayList;
import java.util.List;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Outbox;
import org.tamberlane.escrow.message.Wire;

/** Gathers a leader's answers, so that all of an entry's wake the links' thread once. One thread at a time may use it. */
public final class LeaderOutbox implements Outbox {
    private final Inbound links;
    private final List<Runnable> sends = new ArrayList<>();

    public LeaderOutbox(Inbound links) {
        this.links = links;
    }

    @Override
    public void send(String peer, Message message) {
        byte[] frame = Wire.encode(message);
        sends.add(() -> links.send(peer, frame, message));
    }

    public void flush() {
        sends.forEach(Runnable::run);
        sends.clear();
    }
}
