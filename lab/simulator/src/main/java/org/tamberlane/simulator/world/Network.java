package org.tamberlane.simulator.world;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Wire;

/** Carries messages between any two nodes. */
public final class Network {
    /**
     * How badly the network behaves. Delays reorder messages.
     *
     * @param delayed the share of messages that are held up, for as much as {@code longestDelayMillis}
     */
    public record Weather(double lost, double repeated, double delayed, long longestDelayMillis) {
        /** Every trip between two regions takes the same time. */
        public static final Weather STILL = new Weather(0, 0, 0, 0);

        public static final Weather CALM = new Weather(0, 0, 0.3, 1);
    }

    /** Which nodes can't reach which, in one direction. */
    @FunctionalInterface
    public interface Cut {
        boolean blocks(Node from, Node to);
    }

    /** Drops some messages on links that stay open, as an overloaded receiver does. */
    @FunctionalInterface
    public interface Filter {
        boolean drops(Node from, Node to, Message message);
    }

    private final World world;
    private final SplittableRandom random;
    private final long[][] oneWayMillis;
    private final List<Cut> cuts = new ArrayList<>();
    private final List<Filter> filters = new ArrayList<>();
    private final Map<Node, Uplink> uplinkByNode = new HashMap<>();
    private Weather weather = Weather.CALM;
    private long encodeEvery = 8;
    private long untilEncoding;

    Network(World world, SplittableRandom random, Geography geography) {
        this.world = world;
        this.random = random;
        this.oneWayMillis = geography.roundTripMillis().stream()
                .map(row -> row.stream()
                        .mapToLong(millis -> Math.max(1, millis / 2))
                        .toArray())
                .toArray(long[][]::new);
    }

    public void setWeather(Weather changed) {
        weather = changed;
    }

    /** One message in so many goes through its bytes, so that the codec is exercised without slowing every run. */
    public void encodeEvery(long messages) {
        encodeEvery = messages;
    }

    /** From now on, all that a node sends towards the ledger shares one {@link Uplink} of this speed. */
    public void limitUplink(Node node, long bytesPerSecond) {
        uplinkByNode.put(node, new Uplink(world, node, bytesPerSecond));
    }

    /** Gives each pair of regions a new round trip. */
    public void redrawRoundTrips(long leastMillis, long mostMillis) {
        for (int from = 0; from < oneWayMillis.length; from++) {
            for (int to = 0; to < from; to++) {
                oneWayMillis[from][to] = random.nextLong(leastMillis, mostMillis + 1) / 2;
                oneWayMillis[to][from] = oneWayMillis[from][to];
            }
        }
    }

    public void add(Cut cut) {
        cuts.add(cut);
    }

    public void remove(Cut cut) {
        cuts.remove(cut);
    }

    public void addFilter(Filter filter) {
        filters.add(filter);
    }

    public void removeFilter(Filter filter) {
        filters.remove(filter);
    }

    public void heal() {
        cuts.clear();
        filters.clear();
        weather = Weather.CALM;
    }

    /** Whether no cut lies between them, either way. */
    public boolean connects(Node one, Node other) {
        return carries(one, other) && carries(other, one);
    }

    long oneWayMillis(Node from, Node to) {
        return oneWayMillis[from.region()][to.region()];
    }

    boolean carries(Node from, Node to) {
        for (int i = 0; i < cuts.size() && !from.equals(to); i++) {
            if (cuts.get(i).blocks(from, to)) {
                return false;
            }
        }
        return true;
    }

    void send(Node from, Node to, Message message) {
        for (Observer observer : world.observers) {
            observer.said(from, to, message);
        }
        if (carries(from, to) && !isFiltered(from, to, message) && !happens(weather.lost())) {
            Message carried = message;
            if (++untilEncoding >= encodeEvery) {
                untilEncoding = 0;
                carried = Wire.decode(Wire.encode(message));
            }
            carry(from, to, carried);
            if (happens(weather.repeated())) {
                carry(from, to, carried);
            }
        }
    }

    /** Gets a message there whatever is cut, and unobserved. */
    public void deliver(Node from, Node to, Message message) {
        long heldMillis = happens(weather.delayed()) ? 1 + random.nextLong(weather.longestDelayMillis()) : 0;
        world.scheduler().after(oneWayMillis(from, to) + heldMillis, () -> to.receive(from, message));
    }

    private void carry(Node from, Node to, Message message) {
        Uplink uplink = uplinkByNode.get(from);
        if (uplink == null || to instanceof BidderNode) {
            deliver(from, to, message);
        } else {
            uplink.send(to, message);
        }
    }

    private boolean isFiltered(Node from, Node to, Message message) {
        for (int i = 0; i < filters.size(); i++) {
            if (filters.get(i).drops(from, to, message)) {
                return true;
            }
        }
        return false;
    }

    private boolean happens(double chance) {
        return chance > 0 && random.nextDouble() < chance;
    }
}
