package org.tamberlane.admin.http;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** Decides which calls may run now, lane by lane. */
public final class Admission {
    private static final int CROWD = 64;
    private static final long CROWD_MEMORY_NANOS = Duration.ofMillis(500).toNanos();

    private final Map<Lane, LaneQueue> queues = new EnumMap<>(Lane.class);

    /** Commands and the console make small reads before an edit, so tokens that can only read have those lanes apart. */
    private final Map<Lane, LaneQueue> readOnlyQueues = new EnumMap<>(Lane.class);

    private final Map<Urgency, EditRoom> rooms = new EnumMap<>(Urgency.class);

    private final int processors = Runtime.getRuntime().availableProcessors();
    private final Refusals refusedEdits = new Refusals("edits", processors, System.nanoTime());
    private final Refusals refusedCuts = new Refusals("cuts", processors, System.nanoTime());

    private volatile long crowdedUntilNanos = System.nanoTime();

    public Admission() {
        this(Duration.ofSeconds(10), Duration.ofSeconds(5));
    }

    /**
     * @param maxWait how long a call waits for room before it is refused
     * @param maxStall how long a client may keep its call waiting while another call needs the room
     */
    public Admission(Duration maxWait, Duration maxStall) {
        for (Urgency urgency : Urgency.values()) {
            rooms.put(urgency, new EditRoom(urgency));
        }
        for (Lane lane : Lane.values()) {
            var queue = new LaneQueue(lane, maxWait, maxStall);
            queues.put(lane, queue);
            readOnlyQueues.put(
                    lane, lane == Lane.STATUS || lane == Lane.READ ? new LaneQueue(lane, maxWait, maxStall) : queue);
        }
    }

    /** Whether small edits are coming in while many others are under way. */
    boolean hasCrowd() {
        return System.nanoTime() - crowdedUntilNanos < 0;
    }

    /** How many of the running calls may compute for long. */
    int heavyCalls() {
        return queues.entrySet().stream()
                .filter(queue -> queue.getKey().isHeavy())
                .mapToInt(queue -> queue.getValue().running())
                .sum();
    }

    /** One call's way through the lanes, for its own thread. A method that finds no room throws, for a 503. */
    public final class Ticket implements AutoCloseable {
        private final LaneQueue.Place place;
        private Lane lane = Lane.NONE;
        private boolean readOnly;
        private Runnable whileWaiting = () -> {};
        private Runnable leaveRoom = () -> {};

        Ticket(Client client) {
            place = new LaneQueue.Place(client);
        }

        /** Before it enters a lane. */
        void markReadOnly() {
            readOnly = true;
        }

        /**
         * Takes a place for a small edit until its answer starts, in the first room that has one and that its urgency allows. It
         * is judged only in a crowd, since its embargo must otherwise not wait for the books.
         */
        void enterRoom(String subject, Supplier<Urgency> judge) {
            if (room(Urgency.ORDINARY).taken() >= CROWD) {
                crowdedUntilNanos = System.nanoTime() + CROWD_MEMORY_NANOS;
            }
            if (enters(Urgency.ORDINARY, subject)) {
                return;
            }
            Urgency urgency = judge.get();
            boolean entered = (urgency != Urgency.ORDINARY && enters(Urgency.TRIM, subject))
                    || (urgency == Urgency.CUT && enters(Urgency.CUT, subject));
            if (!entered) {
                throw new CrowdedException(
                        (urgency == Urgency.CUT ? refusedCuts : refusedEdits).add(System.nanoTime()));
            }
        }

        private boolean enters(Urgency urgency, String subject) {
            EditRoom room = room(urgency);
            long startNanos = System.nanoTime();
            boolean entered = room.enter(subject);
            if (entered) {
                leaveRoom = () -> room.leave(subject, System.nanoTime() - startNanos);
            }
            return entered;
        }

        private EditRoom room(Urgency urgency) {
            return Objects.requireNonNull(rooms.get(urgency));
        }

        /** Gives up its place, and waits for one in {@code next} with room for this much heap. */
        public void moveTo(Lane next, long heapBytes) {
            leaveLane();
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
            leaveLane();
            leaveRoom();
        }

        void leaveRoom() {
            leaveRoom.run();
            leaveRoom = () -> {};
        }

        private void leaveLane() {
            if (lane != Lane.NONE) {
                queue().leave(place);
                lane = Lane.NONE;
            }
        }
    }
}
