package org.tamberlane.simulator.scenario;

import java.util.Arrays;
import java.util.List;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.BrokerNode;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.LedgerNode;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.ShardLog;

/**
 * One fault, under steady traffic for a funded campaign. No region that can reach a majority of the ledger may go a
 * quarter of a second without bids, while the fault lasts or when it is mended.
 */
final class GapScript extends Script implements Observer {
    private static final long LONGEST_GAP_MILLIS = 250;

    private static final long REQUEST_GAP_MILLIS = 25;

    /** Long enough for slices to have grown to the demand. */
    private static final long WARM_UP_MILLIS = 8_000;

    /** For a region that was cut off to find its way back. */
    private static final long REJOIN_MILLIS = 5_000;

    /** A write with its sync, on a disk that does 20 operations a second. */
    private static final long SLOW_DISK_MILLIS = 450;

    private static final String ID = "funded";

    private final long[] lastBidMillis;
    private final long[] excusedUntilMillis;
    private String fault = "no fault";

    GapScript(Setup setup) {
        super(setup, layout(setup));
        lastBidMillis = new long[world.layout().geography().regions()];
        excusedUntilMillis = new long[lastBidMillis.length];
        world.observe(this);
    }

    private static Layout layout(Setup setup) {
        int regions = setup.dice().count(3, 4);
        var geography = Geography.random(
                regions,
                2,
                Math.max(regions, setup.biddersOr(regions)),
                setup.dice().seed());
        return new Layout(geography, 1, 20, 10, NOON_MILLIS, BooksSettings.DEFAULT);
    }

    @Override
    void play() {
        Arrays.fill(excusedUntilMillis, scheduler.millis() + WARM_UP_MILLIS);
        operator.put(campaign(ID, "3", "1000000"));
        scheduler.every(0, REQUEST_GAP_MILLIS, this::request);
        scheduler.runFor(WARM_UP_MILLIS + dice.between(0, 1_000));

        long millis = dice.spread(500, 20_000);
        Runnable mend = inject();
        trace(fault + " for " + millis + " ms");
        tally.add(Figure.FAULTS, 1);
        for (int region = 0; region < excusedUntilMillis.length; region++) {
            if (!reachesMajority(region)) {
                trace("region-" + region + " can't reach a majority");
                excusedUntilMillis[region] = scheduler.millis() + millis + REJOIN_MILLIS;
            }
        }
        scheduler.runFor(millis);
        mend.run();
        trace("the fault ends");
        scheduler.runFor(REJOIN_MILLIS + 3_000);
    }

    /** Returns what mends it. */
    private Runnable inject() {
        ShardLog shard = world.shards().getFirst();
        LedgerNode leader = shard.leader().orElseThrow();
        Node server = dice.pick(List.of(leader, dice.pick(world.ledgers()), dice.pick(world.brokers())));
        var partitions = new Partitions(world, dice);
        return switch (dice.count(0, 11)) {
            case 0 -> {
                fault = "a crash of " + server;
                server.crash();
                if (server instanceof BrokerNode broker) {
                    world.bidders().forEach(bidder -> bidder.disconnect(broker));
                }
                yield server::start;
            }
            case 1 -> {
                fault = "a freeze of " + server;
                server.freeze();
                yield server::thaw;
            }
            case 2 -> {
                fault = "a slow disk";
                shard.setDiskMillis(SLOW_DISK_MILLIS);
                yield () -> shard.setDiskMillis(ShardLog.USUAL_DISK_MILLIS);
            }
            case 3 -> cut(partitions.around(server));
            case 4 -> cut(partitions.aroundRegion(server.region()));
            case 5 -> cut(partitions.betweenRegions());
            case 11 -> cut(partitions.fromAllBrokers(leader));
            default -> cut(partitions.betweenRoles());
        };
    }

    private Runnable cut(Partitions.Partition partition) {
        fault = partition.name();
        world.network().add(partition.cut());
        return world.network()::heal;
    }

    private boolean reachesMajority(int region) {
        return world.ledgers().stream().anyMatch(this::linksToMajority)
                && world.bidders().stream()
                        .filter(bidder -> bidder.region() == region)
                        .anyMatch(bidder -> world.brokers().stream()
                                .anyMatch(broker -> links(bidder, broker) && linksToMajority(broker)));
    }

    private boolean linksToMajority(Node node) {
        return world.ledgers().stream().filter(replica -> links(node, replica)).count()
                > world.ledgers().size() / 2;
    }

    private boolean links(Node one, Node other) {
        return one.isRunning() && other.isRunning() && world.network().connects(one, other);
    }

    private void request() {
        long now = scheduler.millis();
        for (BidderNode bidder : world.bidders()) {
            if (bidder.bid(ID) != null) {
                lastBidMillis[bidder.region()] = now;
            }
        }
        for (int region = 0; region < lastBidMillis.length; region++) {
            long gapMillis = now - Math.max(lastBidMillis[region], excusedUntilMillis[region]);
            if (gapMillis >= LONGEST_GAP_MILLIS) {
                throw new Violation("region-%d made no bid for %d ms, after %s", region, gapMillis, fault);
            }
            tally.add(Figure.WORST_GAP_MILLIS, gapMillis);
        }
    }

    @Override
    public void sent(String campaign, Bid bid, long windowMillis) {
        tally.add(Figure.BIDS, 1);
    }
}
