package org.tamberlane.simulator.world;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Virtual time. Events run in the order of their times, and then of their scheduling, so a run replays exactly. */
public final class Scheduler {
    public static final long NANOS_PER_MILLI = 1_000_000;

    private record Event(long nanos, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return nanos != other.nanos ? Long.compare(nanos, other.nanos) : Long.compare(order, other.order);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long scheduled;

    /** True time since the start. */
    public long nanos() {
        return nowNanos;
    }

    public long millis() {
        return nowNanos / NANOS_PER_MILLI;
    }

    public long eventsRun() {
        return scheduled - events.size();
    }

    public void afterNanos(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + delayNanos, scheduled++, action));
    }

    public void after(long delayMillis, Runnable action) {
        afterNanos(delayMillis * NANOS_PER_MILLI, action);
    }

    /** Repeats an action for ever, the first time after {@code firstMillis}. */
    public void every(long firstMillis, long periodMillis, Runnable action) {
        after(firstMillis, new Runnable() {
            @Override
            public void run() {
                after(periodMillis, this);
                action.run();
            }
        });
    }

    public void runFor(long millis) {
        long endNanos = nowNanos + millis * NANOS_PER_MILLI;
        while (!events.isEmpty() && events.element().nanos <= endNanos) {
            Event event = events.remove();
            nowNanos = event.nanos;
            event.action.run();
        }
        nowNanos = endNanos;
    }

    /** Runs until a condition holds, looking every 100 ms, and says whether it did within the limit. */
    public boolean runUntil(BooleanSupplier condition, long limitMillis) {
        for (long left = limitMillis; left > 0 && !condition.getAsBoolean(); left -= 100) {
            runFor(100);
        }
        return condition.getAsBoolean();
    }
}
