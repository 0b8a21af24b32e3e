package org.tamberlane.http;

import java.util.Arrays;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.http.framing.Answer;
import org.tamberlane.http.framing.JsonResponseEncoder;
import org.tamberlane.http.framing.Request;
import org.tamberlane.http.socket.ClientSocket;
import org.tamberlane.http.tls.Records;

/**
 * One worker's answers that are encoded but not yet sent. Those that follow each other for one socket leave in one send,
 * by the earliest of their deadlines.
 */
final class Outbox {
    private static final Logger LOG = LoggerFactory.getLogger(Outbox.class);
    /** What an empty socket can be expected to take at once. */
    private static final int FULL_BYTES = 32 * 1024;

    private static final int SHORTEST_ANSWER_BYTES = Answer.CONTINUE.bytes(false).length;
    private static final int MOST_ENTRIES = 256;
    /** Far longer than a send takes. */
    private static final long STALL_NANOS = 200_000;

    /** A response with a deadline, or a run of answers without one. */
    @SuppressWarnings("NullAway.Init")
    private static final class Entry {
        ClientSocket socket;
        int start;
        int end;
        boolean timed;
        long deadlineNanos;
        int tag;
        boolean last;
        boolean maybeSent;
    }

    private final RequestHandler handler;
    private final JsonResponseEncoder encoder = new JsonResponseEncoder();
    private final Entry[] entries =
            Stream.generate(Entry::new).limit(MOST_ENTRIES).toArray(Entry[]::new);
    private byte[] bytes = new byte[2 * FULL_BYTES];
    private int usedBytes;
    private int count;

    Outbox(RequestHandler handler) {
        this.handler = handler;
    }

    @SuppressWarnings("ReferenceEquality")
    void add(ClientSocket socket, byte[] answer) {
        makeRoom(answer.length);
        System.arraycopy(answer, 0, bytes, usedBytes, answer.length);
        if (count > 0 && entries[count - 1].socket == socket && !entries[count - 1].timed) {
            usedBytes = entries[count - 1].end += answer.length;
        } else {
            addEntry(socket, usedBytes + answer.length).timed = false;
        }
    }

    /** Unless this throws, the handler hears of the tag by the next {@link #flush}. */
    void add(
            ClientSocket socket,
            byte[] json,
            int length,
            Request request,
            boolean last,
            long deadlineNanos,
            long deadlineMillis,
            int tag) {
        makeRoom(length + JsonResponseEncoder.MOST_HEAD_BYTES);
        Entry entry = addEntry(socket, encoder.encode(json, length, request, last, deadlineMillis, bytes, usedBytes));
        entry.timed = true;
        entry.deadlineNanos = deadlineNanos;
        entry.tag = tag;
        entry.last = last;
        entry.maybeSent = false;
    }

    /** Of the response that this body would make. */
    int mostBytes(byte[] body, int length, Request request) {
        return JsonResponseEncoder.MOST_HEAD_BYTES + encoder.bodyLength(body, length, request);
    }

    private void makeRoom(int length) {
        if (usedBytes >= FULL_BYTES || count == MOST_ENTRIES) {
            flush();
        }
        if (usedBytes + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, usedBytes + length);
        }
    }

    private Entry addEntry(ClientSocket socket, int end) {
        Entry entry = entries[count++];
        entry.socket = socket;
        entry.start = usedBytes;
        entry.end = usedBytes = end;
        return entry;
    }

    /** Sends everything. A response that its deadline or the socket does not allow is replaced by 204. */
    @SuppressWarnings("ReferenceEquality")
    void flush() {
        int entryCount = count;
        count = usedBytes = 0;
        try {
            for (int first = 0, end = 1; first < entryCount; end++) {
                if (end == entryCount || entries[end].socket != entries[first].socket) {
                    sendRun(first, end);
                    first = end;
                }
            }
        } finally {
            for (int i = 0; i < entryCount; i++) {
                if (entries[i].timed) {
                    handler.settle(entries[i].tag, entries[i].maybeSent);
                }
            }
        }
    }

    private void sendRun(int first, int end) {
        if (recordsOf(first, end) <= SHORTEST_ANSWER_BYTES && sendTogether(first, end)) {
            return;
        }
        for (int i = first; i < end; i++) {
            if (!sendTogether(i, i + 1)) {
                int records = recordsOf(i, i + 1);
                Answer answer = records > SHORTEST_ANSWER_BYTES ? Answer.paddedNoContent(records) : Answer.NO_CONTENT;
                byte[] noBid = answer.bytes(entries[i].last);
                entries[i].socket.send(noBid, 0, noBid.length);
            }
        }
    }

    /** How many TLS records they would take. What is sent in their place must put a byte into each. */
    private int recordsOf(int first, int end) {
        return Math.ceilDiv(entries[end - 1].end - entries[first].start, Records.MOST_PLAIN_BYTES);
    }

    /** Returns false if they have a deadline and were not sent. */
    private boolean sendTogether(int first, int end) {
        boolean timed = false;
        long deadlineNanos = 0;
        for (int i = first; i < end; i++) {
            Entry entry = entries[i];
            entry.maybeSent = true; // If the send throws, the response may be out.
            if (entry.timed && (!timed || entry.deadlineNanos - deadlineNanos < 0)) {
                timed = true;
                deadlineNanos = entry.deadlineNanos;
            }
        }
        ClientSocket socket = entries[first].socket;
        if (!timed) {
            socket.send(bytes, entries[first].start, entries[end - 1].end);
        } else if (socket.sendBefore(deadlineNanos, bytes, entries[first].start, entries[end - 1].end)) {
            warnIfStalled(System.nanoTime() - deadlineNanos);
        } else {
            for (int i = first; i < end; i++) {
                entries[i].maybeSent = false;
            }
            return false;
        }
        return true;
    }

    private void warnIfStalled(long overrunNanos) {
        if (overrunNanos > STALL_NANOS && !handler.isRehearsal()) {
            LOG.warn(
                    "A bid may have left up to {} microseconds after its last moment: the thread stalled while sending it",
                    overrunNanos / 1000);
        }
    }
}
