package org.tamberlane.simulator.world;

import java.util.HashMap;
import java.util.Map;
import org.tamberlane.escrow.flow.BulkQueue;
import org.tamberlane.escrow.flow.Lane;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.wire.Format;

/**
 * One node's way out, of limited speed. All its connections share one queue, which has no limit and knows no priority.
 * Each connection starts cold, as TCP does, and its bulk passes the real {@link BulkQueue}.
 */
final class Uplink {
    private static final long COLD_BYTES = 14_000;
    private static final long COLD_AFTER_NANOS = 1_000 * Scheduler.NANOS_PER_MILLI;
    private static final int TURN_MILLIS = 25;

    private final World world;
    private final Node from;
    private final long bytesPerSecond;
    private final Map<Node, Link> linkByPeer = new HashMap<>();
    private long freeNanos;

    Uplink(World world, Node from, long bytesPerSecond) {
        this.world = world;
        this.from = from;
        this.bytesPerSecond = bytesPerSecond;
    }

    void send(Node to, Message message) {
        linkByPeer.computeIfAbsent(to, Link::new).send(message);
    }

    private long nowNanos() {
        return world.scheduler().nanos();
    }

    private void at(long nanos, Runnable action) {
        world.scheduler().after(Math.ceilDiv(nanos - nowNanos(), Scheduler.NANOS_PER_MILLI), action);
    }

    private final class Link {
        private final Node to;
        private final BulkQueue<Message> queue = new BulkQueue<>(nowNanos());
        private final Connection control = new Connection();
        private final Connection bulk = from instanceof BidderNode ? control : new Connection();
        private long acknowledgedMillis;
        private boolean resumeIsDue;

        Link(Node to) {
            this.to = to;
        }

        void send(Message message) {
            int bytes = Wire.encode(message, Format.NEWEST).length;
            Lane lane = Lane.of(message, bytes);
            if (lane == Lane.CONTROL) {
                control.carry(bytes, () -> world.network().deliver(from, to, message));
            } else if (queue.add(lane, Lane.subjectOf(message), message, bytes)) {
                flush();
            }
        }

        private void flush() {
            for (var next = queue.poll(nowNanos()); next != null; next = queue.poll(nowNanos())) {
                BulkQueue.Chunk<Message> chunk = next;
                bulk.carry(chunk.end() - chunk.start(), () -> {
                    if (chunk.isLast()) {
                        world.network().deliver(from, to, chunk.frame());
                    }
                    acknowledge();
                });
            }
            long waitNanos = queue.waitNanos(nowNanos());
            if (waitNanos > 0 && !resumeIsDue) {
                resumeIsDue = true;
                at(nowNanos() + waitNanos, () -> {
                    resumeIsDue = false;
                    flush();
                });
            }
        }

        /** The receiver answers in its next turn, and in order. */
        private void acknowledge() {
            long backMillis = world.scheduler().millis() + roundTripMillis();
            acknowledgedMillis = Math.max(acknowledgedMillis, Math.ceilDiv(backMillis, TURN_MILLIS) * TURN_MILLIS);
            at(acknowledgedMillis * Scheduler.NANOS_PER_MILLI, () -> {
                queue.arrived(nowNanos());
                flush();
            });
        }

        private long roundTripMillis() {
            return 2 * world.network().oneWayMillis(from, to);
        }

        private final class Connection {
            private long bytesPerRoundTrip = COLD_BYTES;
            private long sentUntilNanos;

            /** {@code onSent} runs when the last byte has left the uplink. */
            void carry(int bytes, Runnable onSent) {
                if (nowNanos() - sentUntilNanos >= COLD_AFTER_NANOS) {
                    bytesPerRoundTrip = COLD_BYTES;
                }
                double roundTrips = StrictMath.log1p((double) bytes / bytesPerRoundTrip) / StrictMath.log(2);
                long startNanos = Math.max(nowNanos(), sentUntilNanos);
                sentUntilNanos = startNanos + (long) (roundTrips * roundTripMillis() * Scheduler.NANOS_PER_MILLI);
                // Only a window that is in use grows.
                bytesPerRoundTrip += startNanos > nowNanos() || bytes > bytesPerRoundTrip / 2 ? bytes : 0;
                at(Math.max(nowNanos(), startNanos), () -> {
                    freeNanos = Math.max(freeNanos, nowNanos()) + bytes * 1_000_000_000L / bytesPerSecond;
                    at(freeNanos, onSent);
                });
            }
        }
    }
}
