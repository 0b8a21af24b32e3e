package org.tamberlane.admin.http;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/** Decides which calls may run now, lane by lane. */
public final class Admission {
    private final Map<Lane, LaneQueue> queues = new EnumMap<>(Lane.class);

    /** Commands and the console make small reads before an edit, so tokens that can only read have those lanes apart. */
    private final Map<Lane, LaneQueue> readOnlyQueues = new EnumMap<>(Lane.class);

    public Admission() {
        this(Duration.ofSeconds(10), Duration.ofSeconds(5));
    }

    /**
     * @param maxWait how long a call waits for room before it is refused
     * @param maxStall how long a client may keep its call waiting while another call needs the room
     */
    public Admission(Duration maxWait, Duration maxStall) {
        for (Lane lane : Lane.values()) {
            var queue = new LaneQueue(lane, maxWait, maxStall);
            queues.put(lane, queue);
            readOnlyQueues.put(
                    lane, lane == Lane.STATUS || lane == Lane.READ ? new LaneQueue(lane, maxWait, maxStall) : queue);
        }
    }

    /** One call's way through the lanes, for its own thread. A method that finds no room throws, for a 503. */
    public final class Ticket implements AutoCloseable {
        private final LaneQueue.Place place;
        private Lane lane = Lane.NONE;
        private boolean readOnly;
        private Runnable whileWaiting = () -> {};

        Ticket(Client client) {
            place = new LaneQueue.Place(client);
        }

        /** Before it enters a lane. */
        void markReadOnly() {
            readOnly = true;
        }

        /** Gives up its place, and waits for one in {@code next} with room for this much heap. */
        public void moveTo(Lane next, long heapBytes) {
            close();
            lane = next;
            take(heapBytes);
        }

        /** Waits for room for more heap in the lane that it is in. */
        public void take(long heapBytes) {
            if (lane != Lane.NONE) {
                queue().take(place, heapBytes, whileWaiting);
            }
        }

        /** From now on, runs a check often while the call waits for room. If that throws, the wait ends. */
        public void whileWaiting(Runnable check) {
            whileWaiting = check;
        }

        public Lane lane() {
            return lane;
        }

        private LaneQueue queue() {
            return Objects.requireNonNull((readOnly ? readOnlyQueues : queues).get(lane));
        }

        @Override
        public void close() {
            if (lane != Lane.NONE) {
                queue().leave(place);
                lane = Lane.NONE;
            }
        }
    }
}
