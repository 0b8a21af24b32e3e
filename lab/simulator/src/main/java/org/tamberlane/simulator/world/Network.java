package org.tamberlane.simulator.world;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.wire.Wire;

/** Carries messages between nodes: 70 to 150 ms for a round trip between regions, and under 2 ms within one. */
public final class Network {
    /**
     * How badly the network behaves. Delays reorder messages.
     *
     * @param delayed the share of messages that are held up, for as much as {@code longestDelayMillis}
     */
    public record Weather(double lost, double repeated, double delayed, long longestDelayMillis) {
        public static final Weather CALM = new Weather(0, 0, 0, 0);
    }

    /** Which nodes can't reach which, in one direction. */
    @FunctionalInterface
    public interface Cut {
        boolean blocks(Node from, Node to);
    }

    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final long[][] oneWayNanos;
    private final List<Cut> cuts = new ArrayList<>();
    private Weather weather = Weather.CALM;
    private long sent;

    Network(Scheduler scheduler, SplittableRandom random, int regions) {
        this.scheduler = scheduler;
        this.random = random;
        this.oneWayNanos = new long[regions][regions];
        for (int from = 0; from < regions; from++) {
            for (int to = 0; to <= from; to++) {
                oneWayNanos[from][to] = from == to ? 500_000 : random.nextLong(35_000_000, 75_000_000);
                oneWayNanos[to][from] = oneWayNanos[from][to];
            }
        }
    }

    public void setWeather(Weather changed) {
        weather = changed;
    }

    public void add(Cut cut) {
        cuts.add(cut);
    }

    public void remove(Cut cut) {
        cuts.remove(cut);
    }

    public void heal() {
        cuts.clear();
        weather = Weather.CALM;
    }

    long oneWayNanos(Node from, Node to) {
        return oneWayNanos[from.region()][to.region()];
    }

    boolean connects(Node one, Node other) {
        return carries(one, other) && carries(other, one);
    }

    void send(Node from, Node to, Message message) {
        sent++;
        if (carries(from, to) && !happens(weather.lost())) {
            // Some go through their bytes, so the codec is exercised without slowing every run.
            Message carried = sent % 8 == 0 ? Wire.decode(Wire.encode(message)) : message;
            deliver(from, to, carried);
            if (happens(weather.repeated())) {
                deliver(from, to, carried);
            }
        }
    }

    private void deliver(Node from, Node to, Message message) {
        long delayNanos = oneWayNanos(from, to) + random.nextLong(400_000);
        if (happens(weather.delayed())) {
            delayNanos += random.nextLong(weather.longestDelayMillis() * Scheduler.NANOS_PER_MILLI);
        }
        scheduler.afterNanos(delayNanos, () -> to.run(() -> to.onMessage(from, message)));
    }

    private boolean carries(Node from, Node to) {
        for (Cut cut : cuts) {
            if (cut.blocks(from, to)) {
                return false;
            }
        }
        return true;
    }

    private boolean happens(double chance) {
        return chance > 0 && random.nextDouble() < chance;
    }
}
