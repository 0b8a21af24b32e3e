package org.tamberlane.simulator.world;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.broker.Broker;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Outbox;

/** A process around the real {@link Broker}. */
public final class BrokerNode extends Node {
    private @Nullable Broker broker;

    BrokerNode(World world, String name, int region) {
        super(world, name, region);
    }

    /** Shuts down as on SIGTERM: it exits once it has handed back its leases. */
    public void drain() {
        run(() -> broker().drain(clockNanos()));
    }

    @Override
    void onStart() {
        broker = new Broker(
                name(),
                regionName(),
                world.layout().shards(),
                world.shards().getFirst()::members,
                Outbox.withClock(this::send, world::wallMillis),
                this::send,
                world.random().split(),
                clockNanos());
    }

    @Override
    void onTick() {
        broker().tick(clockNanos());
        if (broker().isDrained()) {
            crash();
        }
    }

    @Override
    void onMessage(Node from, Message message) {
        if (from instanceof LedgerNode) {
            broker().fromLedger(from.name(), message, clockNanos());
        } else {
            broker().fromBidder(from.name(), message, clockNanos());
        }
    }

    private Broker broker() {
        return Objects.requireNonNull(broker);
    }
}
