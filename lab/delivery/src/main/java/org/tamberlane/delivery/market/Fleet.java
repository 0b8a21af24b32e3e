package org.tamberlane.delivery.market;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.Network;
import org.tamberlane.simulator.world.World;

/** The simulated world that delivery is measured in: four regions, fixed delays and no faults. */
public final class Fleet {
    public static final int REGIONS = 4;
    static final long WIN_WINDOW_MILLIS = 300_000;

    private static final double[] REGION_SHARES = {0.33, 0.27, 0.22, 0.18};
    private static final List<List<Integer>> ROUND_TRIP_MILLIS = List.of(
            List.of(0, 70, 100, 150), List.of(70, 0, 140, 120), List.of(100, 140, 0, 110), List.of(150, 120, 110, 0));

    /** The leader is in region 0, so a commit takes 100 ms in all. */
    private static final long DISK_MILLIS = 30;

    private static final long SERVER_TICK_MILLIS = 10;

    /** Once a renewal, as nothing here happens to a bidder faster. */
    private static final long BIDDER_TICK_MILLIS = 100;

    private static final int PICKS = 1 << 14;

    private Fleet() {}

    static World start(int bidders, long startWallMillis, long seed) {
        return start(bidders, 1, startWallMillis, seed);
    }

    static World start(int bidders, int shards, long startWallMillis, long seed) {
        List<Integer> bidderRegions = new ArrayList<>();
        for (int region = 0; region < REGIONS; region++) {
            long count = region == REGIONS - 1
                    ? bidders - bidderRegions.size()
                    : Math.round(bidders * REGION_SHARES[region]);
            bidderRegions.addAll(Collections.nCopies((int) count, region));
        }
        var settings = new BooksSettings(Duration.ofMillis(WIN_WINDOW_MILLIS), Duration.ofHours(1));
        var geography = new Geography(ROUND_TRIP_MILLIS, 2, bidderRegions);
        var world = new World(
                new Layout(geography, shards, SERVER_TICK_MILLIS, BIDDER_TICK_MILLIS, startWallMillis, settings), seed);
        world.network().setWeather(Network.Weather.STILL);
        world.network().encodeEvery(Long.MAX_VALUE);
        world.shards().forEach(shard -> shard.setDiskMillis(DISK_MILLIS));
        return world;
    }

    /** Bidders, repeated by their uneven shares of the traffic: for each region, and last for all. */
    static List<List<BidderNode>> picks(World world, SplittableRandom random) {
        List<List<BidderNode>> picks = new ArrayList<>();
        for (int region = 0; region <= REGIONS; region++) {
            picks.add(new ArrayList<>());
        }
        for (BidderNode bidder : world.bidders()) {
            for (int i = (int) (random.nextDouble(0.3, 1.7)
                            * PICKS
                            / world.bidders().size());
                    i >= 0;
                    i--) {
                picks.get(bidder.region()).add(bidder);
                picks.getLast().add(bidder);
            }
        }
        return picks;
    }
}
