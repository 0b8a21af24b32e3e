package org.tamberlane.node.link;

import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.flow.Lane;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.node.config.Role;

/** One connection to another node. Frames arrive whole, and in order within a lane, until it closes. Any thread may use it. */
public interface Link {
    int MAX_FRAME_BYTES = 64 << 20;

    /**
     * Queues a frame, which must not be empty and must not change afterwards.
     *
     * @param subject a frame of bulk replaces any on the same subject that is still waiting
     * @return false if it was dropped, because the link is closed or the peer is far behind
     */
    boolean send(byte[] frame, Lane lane, @Nullable Object subject);

    /** Queues a message's frame in its lane. */
    default boolean send(byte[] frame, Message message) {
        return send(frame, Lane.of(message, frame.length), Lane.subjectOf(message));
    }

    /** Queues a frame that is in no hurry. */
    default boolean send(byte[] frame) {
        return send(frame, Lane.OTHER, null);
    }

    /** Closes this connection once its control frames have been flushed. A {@link Dialer} then opens another. */
    void close();

    /** What the peer's certificate is for. */
    Role role();

    /** The peer's address, for logs. */
    String peer();
}
