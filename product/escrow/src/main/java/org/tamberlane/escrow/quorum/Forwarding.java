package org.tamberlane.escrow.quorum;

import org.tamberlane.escrow.message.Outbox;
import org.tamberlane.escrow.message.QuorumMessage.Return;

/** A leader knows a broker whose messages a follower passes on by both their names, and answers the same way back. */
public final class Forwarding {
    private static final char SEPARATOR = '>';

    private Forwarding() {}

    /** The outbox for a leader's answers. It keeps no state. */
    public static Outbox answering(Outbox links) {
        return (peer, message) -> {
            int separator = peer.indexOf(SEPARATOR);
            if (separator < 0) {
                links.send(peer, message);
            } else {
                links.send(
                        peer.substring(0, separator),
                        new Return(message.shard(), peer.substring(separator + 1), message));
            }
        };
    }

    static String peer(String follower, String broker) {
        return follower + SEPARATOR + broker;
    }
}
