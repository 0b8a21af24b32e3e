package org.tamberlane.node.web;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets only some of a port's connections hold large heads. Others wait unread, so each of a burst gets to show its key.
 * While any waits, the oldest holder is closed once it has had its time. It belongs to the port's loop.
 */
final class LargeHeads {
    /** Shared out over the queue, so that a crowd without keys can't keep a caller in it for long. */
    private static final long TIME_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long CHECK_MILLIS = 20;

    interface Holder {
        void setWaiting(boolean waiting);

        void hangUp();
    }

    private final LongSupplier most;
    private final ScheduledExecutorService loop;
    private final SequencedMap<Holder, Long> sinceNanos = new LinkedHashMap<>();
    private final SequencedSet<Holder> waiting = new LinkedHashSet<>();
    private @Nullable Future<?> check;

    LargeHeads(LongSupplier most, ScheduledExecutorService loop) {
        this.most = most;
        this.loop = loop;
    }

    /** For one that is about to hold more. */
    void join(Holder holder) {
        if (!sinceNanos.containsKey(holder) && waiting.add(holder)) {
            holder.setWaiting(true);
            admitWaiting();
        }
    }

    /** For one that holds too much already, so that waiting would save nothing. */
    void joinAtOnce(Holder holder) {
        stopWaiting(holder);
        sinceNanos.putIfAbsent(holder, System.nanoTime());
        if (sinceNanos.size() > most.getAsLong()) {
            closeOldest();
        }
    }

    void leave(Holder holder) {
        stopWaiting(holder);
        sinceNanos.remove(holder);
        admitWaiting();
    }

    private void admitWaiting() {
        while (!waiting.isEmpty() && makeRoom()) {
            Holder next = waiting.getFirst();
            sinceNanos.put(next, System.nanoTime());
            stopWaiting(next);
        }
        if (!waiting.isEmpty() && check == null) {
            check = loop.schedule(this::checkAgain, CHECK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void checkAgain() {
        check = null;
        admitWaiting();
    }

    private boolean makeRoom() {
        long room = most.getAsLong();
        long timeNanos = TIME_NANOS * room / (room + waiting.size());
        while (sinceNanos.size() >= room
                && System.nanoTime() - sinceNanos.firstEntry().getValue() > timeNanos) {
            closeOldest();
        }
        return sinceNanos.size() < room;
    }

    private void closeOldest() {
        sinceNanos.pollFirstEntry().getKey().hangUp();
    }

    private void stopWaiting(Holder holder) {
        if (waiting.remove(holder)) {
            holder.setWaiting(false);
        }
    }
}
