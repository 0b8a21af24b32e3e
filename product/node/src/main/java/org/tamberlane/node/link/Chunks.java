package org.tamberlane.node.link;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.TooLongFrameException;
import java.io.ByteArrayOutputStream;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.flow.BulkQueue;
import org.tamberlane.escrow.flow.Lane;

/**
 * One connection's bulk, in both directions. A chunk starts with four bytes: a set bit, four bits for its lane, one that
 * marks a frame's last chunk, and 26 for its length. In the lane of control those 26 count the chunks that have arrived
 * since the last such acknowledgement, and no bytes follow.
 */
final class Chunks {
    private static final int CHUNK = 1 << 31;
    private static final int LANE_SHIFT = 27;
    private static final int LAST = 1 << 26;
    private static final int COUNT_MASK = LAST - 1;
    private static final Lane[] LANES = Lane.values();

    final BulkQueue<byte[]> queue;
    private final Map<Lane, ByteArrayOutputStream> begunByLane = new EnumMap<>(Lane.class);
    private int unacknowledged;

    Chunks(long nowNanos) {
        queue = new BulkQueue<>(nowNanos);
    }

    static int lengthOf(int header) {
        return laneOf(header) == Lane.CONTROL ? 0 : header & COUNT_MASK;
    }

    /** Writes what may leave now, and returns {@link BulkQueue#waitNanos}. */
    long write(Supplier<ByteBuf> out, long nowNanos) {
        if (unacknowledged > 0) {
            out.get().writeInt(header(Lane.CONTROL, false, unacknowledged));
            unacknowledged = 0;
        }
        for (var chunk = queue.poll(nowNanos); chunk != null; chunk = queue.poll(nowNanos)) {
            int length = chunk.end() - chunk.start();
            out.get()
                    .writeInt(header(chunk.lane(), chunk.isLast(), length))
                    .writeBytes(chunk.frame(), chunk.start(), length);
        }
        return queue.waitNanos(nowNanos);
    }

    /** Returns the frame that a chunk completes, if any. */
    byte @Nullable [] read(int header, byte[] body, long nowNanos) {
        Lane lane = laneOf(header);
        if (lane == Lane.CONTROL) {
            for (int left = header & COUNT_MASK; left > 0; left--) {
                queue.arrived(nowNanos);
            }
            return null;
        }
        unacknowledged++;
        boolean isLast = (header & LAST) != 0;
        if (isLast && !begunByLane.containsKey(lane)) {
            return body;
        }
        ByteArrayOutputStream begun = begunByLane.computeIfAbsent(lane, _ -> new ByteArrayOutputStream());
        if (begun.size() + body.length > Link.MAX_FRAME_BYTES) {
            throw new TooLongFrameException("a frame of over " + Link.MAX_FRAME_BYTES + " bytes");
        }
        begun.writeBytes(body);
        if (!isLast) {
            return null;
        }
        begunByLane.remove(lane);
        return begun.toByteArray();
    }

    private static int header(Lane lane, boolean isLast, int count) {
        return CHUNK | (lane.ordinal() << LANE_SHIFT) | (isLast ? LAST : 0) | count;
    }

    private static Lane laneOf(int header) {
        return LANES[(header & ~CHUNK) >>> LANE_SHIFT];
    }
}
