package org.tamberlane.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.http.framing.JsonResponseEncoder;
import org.tamberlane.http.socket.ClientSocket;

/** One thread's responses that are encoded but not yet sent. They share a buffer, which empties with each round. */
final class HeldResponses implements AutoCloseable {
    /** {@code last} announces that the connection closes after it. */
    record Held(int start, int end, boolean last, long deadlineNanos, Responder.Outcome outcome) {}

    private static final Logger LOG = LoggerFactory.getLogger(HeldResponses.class);
    /** Far longer than a send takes. */
    private static final long STALL_NANOS = 200_000;

    private final JsonResponseEncoder encoder = new JsonResponseEncoder();
    private final ByteBuf bytes = Unpooled.directBuffer();
    private int usedBytes;
    private int count;

    /** The result must be given to {@link #send}, once. */
    Held hold(
            ByteBuffer json,
            boolean gzip,
            boolean last,
            long deadlineNanos,
            long deadlineMillis,
            Responder.Outcome outcome) {
        int start = count == 0 ? 0 : usedBytes;
        encoder.encode(json, gzip, last, deadlineMillis, bytes.setIndex(start, start));
        usedBytes = bytes.writerIndex();
        count++;
        return new Held(start, usedBytes, last, deadlineNanos, outcome);
    }

    /** Sends it if the socket and the deadline allow, and tells its outcome. */
    boolean send(Held held, ClientSocket socket) {
        boolean maybeSent = true; // If the send throws, the response may be out.
        try {
            maybeSent = socket.sendBefore(held.deadlineNanos, bytes.setIndex(held.start, held.end));
            long overrunNanos = System.nanoTime() - held.deadlineNanos;
            if (maybeSent && overrunNanos > STALL_NANOS) {
                LOG.warn(
                        "A bid may have left up to {} microseconds after its last moment: the thread stalled while sending it",
                        overrunNanos / 1000);
            }
            return maybeSent;
        } finally {
            count--;
            held.outcome.accept(maybeSent);
        }
    }

    @Override
    public void close() {
        encoder.close();
    }
}
