package org.tamberlane.simulator.world;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.escrow.message.Message;

/** A ledger node: a {@link Replica} of each shard, a wall clock and a fleet file. */
public final class LedgerNode extends Node {
    private final List<Replica> replicas = new ArrayList<>();
    private long wallErrorMillis;

    /** No two machines share one. */
    private long boot = (long) name().hashCode() << Integer.SIZE;

    /** The machine's monotonic clock, less the process's. */
    private long machineOffsetMillis;

    /** How far the machine's monotonic clock was ahead of the true time when it was last read. */
    private long machineLeadMillis;

    private boolean busy;
    private boolean isMuted;
    private @Nullable ShareRounds shareRounds;
    long rivalsSlowestMillis;
    private BooksSettings inFleetFile = world.layout().settings();

    LedgerNode(World world, String name, int region) {
        super(world, name, region);
    }

    /** Steps the wall clock to this far ahead of the truth. */
    public void setWallError(long millis) {
        wallErrorMillis = millis;
    }

    public long wallErrorMillis() {
        return wallErrorMillis;
    }

    /** Ends the process and boots its machine, whose monotonic clock forgets the time. */
    public void reboot() {
        crash();
        boot++;
        machineLeadMillis = -world.wallMillis();
    }

    /** While it is muted, its clocks reach no leader but itself, as when the link ports are cut. */
    public void muteClocks(boolean muted) {
        isMuted = muted;
    }

    boolean isMuted() {
        return isMuted;
    }

    /** While it is busy, some edits wait in a queue, and some name a campaign that it has yet to hear of. */
    public void setBusy(boolean isBusy) {
        busy = isBusy;
    }

    boolean isBusy() {
        return busy;
    }

    /** Takes effect when the process next starts. */
    public void setFleetFile(BooksSettings settings) {
        inFleetFile = settings;
    }

    /**
     * Takes an edit as the admin API does. The caller hears whether it was acknowledged, unless the process ends first.
     * One that was not may still commit.
     */
    public void submit(int shard, Command edit, Consumer<Boolean> caller) {
        run(() -> {
            world.observers.forEach(observer -> observer.took(this, shard, edit));
            new EditCall(replica(shard), this, edit, acknowledged -> {
                        world.observers.forEach(observer -> observer.answered(this, edit, acknowledged));
                        caller.accept(acknowledged);
                    })
                    .poll();
        });
    }

    /** The same for a write of an advertiser or an order, which is acknowledged only if it was stored. */
    public void submit(GroupCommand.Write write, Consumer<Boolean> caller) {
        run(() -> new GroupCall(this, write, caller).start());
    }

    /** It then moves shares whether or not it leads the first shard, and takes up to this long over each step. Zero ends that. */
    public void rivalShareKeeper(long slowestMillis) {
        rivalsSlowestMillis = slowestMillis;
    }

    long wallMillis() {
        return world.wallMillis() + wallErrorMillis;
    }

    ClockReading readClocks() {
        long monotonicMillis = processMillis() + machineOffsetMillis;
        machineLeadMillis = monotonicMillis - world.wallMillis();
        return new ClockReading(wallMillis(), boot, monotonicMillis);
    }

    private long processMillis() {
        return Math.floorDiv(clockNanos(), Scheduler.NANOS_PER_MILLI);
    }

    Replica replica(int shard) {
        return replicas.get(shard);
    }

    @Override
    void onStart() {
        machineOffsetMillis = world.wallMillis() + machineLeadMillis - processMillis();
        shareRounds = world.layout().shards() > 1 ? new ShareRounds(this) : null;
        replicas.clear();
        world.shards().forEach(log -> replicas.add(new Replica(world, this, log, inFleetFile)));
    }

    @Override
    void onTick() {
        for (Replica replica : replicas) {
            replica.tick();
        }
        if (shareRounds != null) {
            shareRounds.tick();
        }
    }

    @Override
    void onMessage(Node from, Message message) {
        replica(message.shard()).receive(from.name(), message);
    }
}
