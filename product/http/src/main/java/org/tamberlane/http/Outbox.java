package org.tamberlane.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.http.framing.Answer;
import org.tamberlane.http.framing.JsonResponseEncoder;
import org.tamberlane.http.socket.ClientSocket;

/** One connection's answers that are encoded but not yet sent. They leave in one send, by the earliest of their deadlines. */
final class Outbox {
    private static final Logger LOG = LoggerFactory.getLogger(Outbox.class);
    /** What an empty socket can be expected to take at once. */
    private static final int FULL_BYTES = 32 * 1024;
    /** Far longer than a send takes. */
    private static final long STALL_NANOS = 200_000;

    /** The buffer that one thread's outboxes share. It empties with each round. */
    static final class Shared implements AutoCloseable {
        private final JsonResponseEncoder encoder = new JsonResponseEncoder();
        private final ByteBuf bytes = Unpooled.directBuffer();
        private int usedBytes;
        private int outboxesInUse;

        private ByteBuf atEnd() {
            return bytes.setIndex(usedBytes, usedBytes);
        }

        @Override
        public void close() {
            encoder.close();
            bytes.release();
        }
    }

    /** A response with a deadline. {@code last} announces that the connection closes after it. */
    private static final class Timed {
        final int start;
        final int end;
        final boolean last;
        final long deadlineNanos;
        final Responder.Outcome outcome;
        boolean maybeSent;

        @Nullable
        Timed next;

        Timed(int start, int end, boolean last, long deadlineNanos, Responder.Outcome outcome) {
            this.start = start;
            this.end = end;
            this.last = last;
            this.deadlineNanos = deadlineNanos;
            this.outcome = outcome;
        }
    }

    private final Shared shared;
    private final ClientSocket socket;
    private int start;
    private int end;
    private @Nullable Timed firstTimed;
    private @Nullable Timed lastTimed;

    Outbox(Shared shared, ClientSocket socket) {
        this.shared = shared;
        this.socket = socket;
    }

    void add(byte[] answer) {
        makeRoom().writeBytes(answer);
        takeWritten();
    }

    /** Unless this throws, {@code outcome} is told by the next {@link #flush}. */
    void add(
            ByteBuffer json,
            boolean acceptsGzip,
            boolean last,
            long deadlineNanos,
            long deadlineMillis,
            Responder.Outcome outcome) {
        shared.encoder.encode(json, acceptsGzip, last, deadlineMillis, makeRoom());
        var timed = new Timed(shared.usedBytes, shared.bytes.writerIndex(), last, deadlineNanos, outcome);
        if (lastTimed == null) {
            firstTimed = timed;
        } else {
            lastTimed.next = timed;
        }
        lastTimed = timed;
        takeWritten();
    }

    private ByteBuf makeRoom() {
        if (end != shared.usedBytes || end - start >= FULL_BYTES) {
            flush();
        }
        return shared.atEnd();
    }

    private void takeWritten() {
        if (start == end) {
            start = shared.usedBytes;
            shared.outboxesInUse++;
        }
        end = shared.usedBytes = shared.bytes.writerIndex();
    }

    /** Sends everything. A response that its deadline or the socket does not allow is replaced by 204. */
    void flush() {
        if (start == end) {
            return;
        }
        int from = start;
        int to = end;
        Timed first = firstTimed;
        start = end = 0;
        firstTimed = lastTimed = null;
        try {
            if (first == null) {
                socket.send(shared.bytes.setIndex(from, to));
            } else if (!sendTimed(from, to, first)) {
                sendOneByOne(from, to, first);
            }
        } finally {
            if (--shared.outboxesInUse == 0) {
                shared.usedBytes = 0;
            }
            for (Timed timed = first; timed != null; timed = timed.next) {
                timed.outcome.accept(timed.maybeSent);
            }
        }
    }

    private void sendOneByOne(int from, int to, Timed first) {
        for (Timed timed = first; timed != null; timed = timed.next) {
            socket.send(shared.bytes.setIndex(from, timed.start));
            if (!sendTimed(timed.start, timed.end, timed)) {
                socket.send(shared.atEnd().writeBytes(Answer.NO_CONTENT.bytes(timed.last)));
            }
            from = timed.end;
        }
        socket.send(shared.bytes.setIndex(from, to));
    }

    /** Sends a range of the buffer whose first response with a deadline is {@code first}. */
    private boolean sendTimed(int from, int to, Timed first) {
        long deadlineNanos = first.deadlineNanos;
        for (Timed timed = first; timed != null && timed.end <= to; timed = timed.next) {
            timed.maybeSent = true; // If the send throws, the response may be out.
            deadlineNanos += Math.min(0, timed.deadlineNanos - deadlineNanos);
        }
        if (socket.sendBefore(deadlineNanos, shared.bytes.setIndex(from, to))) {
            warnIfStalled(System.nanoTime() - deadlineNanos);
            return true;
        }
        for (Timed timed = first; timed != null && timed.end <= to; timed = timed.next) {
            timed.maybeSent = false;
        }
        return false;
    }

    private static void warnIfStalled(long overrunNanos) {
        if (overrunNanos > STALL_NANOS) {
            LOG.warn(
                    "A bid may have left up to {} microseconds after its last moment: the thread stalled while sending it",
                    overrunNanos / 1000);
        }
    }
}
