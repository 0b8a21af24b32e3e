package org.tamberlane.simulator.world;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.flow.Lane;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.wire.Format;

/** A process. It can crash, losing all that it had in memory, or freeze, while its messages wait. */
public abstract class Node {
    protected final World world;
    private final String name;
    private final int region;
    private final String regionName;
    private final Deque<Runnable> waiting = new ArrayDeque<>();
    private boolean up;
    private boolean frozen;
    private int incarnation;
    private long clockAtSetNanos;
    private long setAtNanos;
    private long driftPerMillion;
    private long nanosPerNotice;
    private long readUntilNanos;
    private @Nullable BusyThread thread;

    Node(World world, String name, int region) {
        this.world = world;
        this.name = name;
        this.region = region;
        this.regionName = "region-" + region;
    }

    /** Builds the state of a fresh process. */
    abstract void onStart();

    /** Leaves behind what an ending process does. */
    void onEnd() {}

    abstract void onTick();

    abstract void onMessage(Node from, Message message);

    public final String name() {
        return name;
    }

    public final int region() {
        return region;
    }

    public final String regionName() {
        return regionName;
    }

    public final boolean isRunning() {
        return up && !frozen;
    }

    public final boolean isFrozen() {
        return frozen;
    }

    /** Starts the process, unless it is up. Its monotonic clock starts anywhere. */
    public final void start() {
        if (!up) {
            up = true;
            clockAtSetNanos = world.random().nextLong(-1L << 60, 1L << 60);
            setAtNanos = world.scheduler().nanos();
            onStart();
        }
    }

    public final void crash() {
        up = false;
        frozen = false;
        incarnation++;
        waiting.clear();
        thread = null;
        onEnd();
        world.observers.forEach(observer -> observer.ended(this));
    }

    public final void freeze() {
        frozen = up;
        world.observers.forEach(observer -> observer.froze(this));
    }

    /** Wakes the process, which may look at its clock before or after its messages. */
    public final void thaw() {
        if (frozen) {
            frozen = false;
            if (world.random().nextBoolean()) {
                onTick();
            }
            while (!waiting.isEmpty()) {
                waiting.remove().run();
            }
        }
    }

    /** Makes the monotonic clock run fast, or slow if negative, from now on. */
    public final void drift(long perMillion) {
        clockAtSetNanos = clockNanos();
        setAtNanos = world.scheduler().nanos();
        driftPerMillion = perMillion;
    }

    /** The process's monotonic clock. */
    public final long clockNanos() {
        long elapsed = world.scheduler().nanos() - setAtNanos;
        return clockAtSetNanos + elapsed + elapsed / 1_000 * driftPerMillion / 1_000;
    }

    /** Runs an action in the process: now, when it thaws, or never if it is down. */
    final void run(Runnable action) {
        if (frozen) {
            waiting.add(action);
        } else if (up) {
            action.run();
        }
    }

    /** From now on its bulk is read in order, and each message takes {@link Work its time}. */
    public final void readNoticesAt(long perSecond) {
        nanosPerNotice = 1_000 * Scheduler.NANOS_PER_MILLI / perSecond;
    }

    /** Until the process ends, it has one {@link BusyThread} that takes so long for each item. */
    public final void workAt(long nanosPerItem) {
        thread = thread == null ? new BusyThread(this, world.scheduler()) : thread;
        thread.nanosPerItem = nanosPerItem;
    }

    final void tick() {
        if (thread == null) {
            onTick();
        } else {
            thread.tick();
        }
    }

    final void receive(Node from, Message message) {
        BusyThread reader = thread;
        if (reader != null) {
            run(() -> reader.read(from, message));
        } else if (nanosPerNotice > 0) {
            long nowNanos = world.scheduler().nanos();
            readUntilNanos = Math.max(readUntilNanos, nowNanos) + Work.nanos(message, nanosPerNotice);
            long waitMillis =
                    hasOwnConnection(from, message) ? 0 : (readUntilNanos - nowNanos) / Scheduler.NANOS_PER_MILLI;
            runAfter(waitMillis, () -> onMessage(from, message));
        } else if (isRunning()) {
            onMessage(from, message);
        } else {
            run(() -> onMessage(from, message));
        }
    }

    /** Control does, except between a bidder and its broker. A reader takes its connections in turn. */
    private boolean hasOwnConnection(Node from, Message message) {
        return !(this instanceof BidderNode || from instanceof BidderNode)
                && Lane.of(message, 0) == Lane.CONTROL
                && Lane.of(message, Wire.encode(message, Format.NEWEST).length) == Lane.CONTROL;
    }

    /** Runs an action later, unless the process has crashed since. */
    final void runAfter(long delayMillis, Runnable action) {
        int started = up ? incarnation : -1;
        world.scheduler().after(delayMillis, () -> {
            if (incarnation == started) {
                run(action);
            }
        });
    }

    final void send(String peer, Message message) {
        if (thread != null) {
            thread.payFor(message);
        }
        if (!world.dropsMessagesTo(peer)) {
            world.network().send(this, world.node(peer), message);
        }
    }

    @Override
    public final String toString() {
        return name;
    }
}
