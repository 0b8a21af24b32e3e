package org.tamberlane.escrow.flow;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The bulk that waits for one connection. It leaves in chunks as the {@link LinkWindow} allows, from the lane that is
 * furthest behind its share, and in order within a lane. One thread at a time may use it.
 *
 * @param <T> a frame
 */
public final class BulkQueue<T> {
    /** The bytes of a frame from {@code start} up to {@code end}. */
    public record Chunk<T>(Lane lane, T frame, int start, int end, boolean isLast) {}

    private static final int MOST_BYTES_IN_LANE = 16 << 20;

    private record Frame<T>(T content, int bytes) {}

    private static final class Line<T> {
        final Lane lane;
        final SequencedMap<Object, Frame<T>> bySubject = new LinkedHashMap<>();

        @Nullable
        Frame<T> begun;

        int sentOfBegun;
        long waitingBytes;

        /** The bytes that it has sent, over its weight. */
        double served;

        Line(Lane lane) {
            this.lane = lane;
        }

        boolean isEmpty() {
            return begun == null && bySubject.isEmpty();
        }
    }

    private final Map<Lane, Line<T>> lines = new EnumMap<>(Lane.class);
    private final LinkWindow window;
    private double served;

    public BulkQueue(long nowNanos) {
        window = new LinkWindow(nowNanos);
    }

    /**
     * Queues a frame, in place of any on the same {@link Lane#subjectOf subject} that has not begun to leave.
     *
     * @return false if it was dropped, because its lane is far behind
     */
    public boolean add(Lane lane, @Nullable Object subject, T frame, int bytes) {
        Line<T> line = lines.computeIfAbsent(lane, Line::new);
        if (line.waitingBytes > MOST_BYTES_IN_LANE) {
            return false;
        }
        line.served = Math.max(line.served, served);
        Frame<T> replaced = line.bySubject.put(subject == null ? new Object() : subject, new Frame<>(frame, bytes));
        line.waitingBytes += bytes - (replaced == null ? 0 : replaced.bytes);
        return true;
    }

    /** The next chunk, if one may leave now. The receiver must acknowledge each. */
    public @Nullable Chunk<T> poll(long nowNanos) {
        Line<T> line = nextLine();
        int room = line == null ? 0 : window.room(nowNanos);
        if (line == null || room == 0) {
            return null;
        }
        Frame<T> frame = line.begun == null ? line.bySubject.pollFirstEntry().getValue() : line.begun;
        int start = line.sentOfBegun;
        int bytes = Math.min(room, frame.bytes - start);
        boolean isLast = start + bytes == frame.bytes;
        line.begun = isLast ? null : frame;
        line.sentOfBegun = isLast ? 0 : start + bytes;
        line.waitingBytes -= bytes;
        served = line.served;
        line.served += (double) bytes / line.lane.weight;
        window.sent(bytes, nowNanos);
        return new Chunk<>(line.lane, frame.content, start, start + bytes, isLast);
    }

    /** After a {@link #poll} that gave nothing: how soon to poll again, or zero if only a frame or an arrival calls for that. */
    public long waitNanos(long nowNanos) {
        return nextLine() == null ? 0 : window.waitNanos(nowNanos);
    }

    /** The oldest chunk on its way has been acknowledged. */
    public void arrived(long nowNanos) {
        window.arrived(nowNanos);
    }

    private @Nullable Line<T> nextLine() {
        Line<T> next = null;
        for (Line<T> line : lines.values()) {
            if (!line.isEmpty() && (next == null || line.served < next.served)) {
                next = line;
            }
        }
        return next;
    }
}
