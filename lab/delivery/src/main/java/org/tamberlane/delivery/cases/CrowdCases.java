package org.tamberlane.delivery.cases;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tamberlane.campaign.Campaign.Pacing;
import org.tamberlane.delivery.market.Fleet;
import org.tamberlane.delivery.market.LeaseTraffic;
import org.tamberlane.delivery.market.Line;
import org.tamberlane.delivery.market.Market;
import org.tamberlane.simulator.world.BidderNode;

/** Campaigns that are idle but for crowds, which come without warning. The seed draws each campaign and its crowds. */
final class CrowdCases {
    private static final double[] WIN_SHARES = {0.02, 0.05, 0.2, 0.5, 1};
    private static final int[] LENGTHS_MILLIS = {250, 1_000, 3_000, 10_000};

    /** Half of the campaigns have been idle for this long at the start, and the others are new. */
    private static final long OLD_MILLIS = 600_000;

    /** About what one bidder can answer. */
    private static final int MOST_PER_SECOND = 25_000;

    /** A campaign has ample money if the counter bid on this share of its matches. */
    private static final double AMPLE = 0.99;

    /** A paced one must also be able to win a whole crowd within its lead, since only the counter knows that it won't. */
    private static final double LEAD = 0.005;

    private enum Place {
        EVERYWHERE("everywhere"),
        REGION("in one region"),
        BIDDER("at one bidder");

        final String label;

        Place(String label) {
            this.label = label;
        }
    }

    /** One campaign's crowds, which are all alike but for their times and places. */
    private static final class Crowds {
        final Line line;
        final boolean isNew;
        final Place place;
        final int lengthMillis;
        final double perStep;
        final int gapMillis;
        long nextMillis;
        double due;
        List<BidderNode> bidders = List.of();

        Crowds(Market market, SplittableRandom random) {
            line = new Line("", (long) between(100, 100_000, random), (long) between(100, 2_500, random), 0);
            line.pacing = random.nextInt(3) > 0 ? Pacing.EVEN : Pacing.ASAP;
            line.winShare = WIN_SHARES[random.nextInt(WIN_SHARES.length)];
            place = Place.values()[Math.max(0, random.nextInt(4) - 1)];
            lengthMillis = LENGTHS_MILLIS[random.nextInt(LENGTHS_MILLIS.length)];
            double perSecond = between(200, 40_000, random) * 1_000 / lengthMillis;
            perStep = Math.min(perSecond, MOST_PER_SECOND * (place == Place.BIDDER ? 1 : 2)) * Market.STEP_MILLIS / 1e3;
            gapMillis = (int) between(20_000, 160_000, random);
            isNew = random.nextBoolean();
            nextMillis = market.millis() + OLD_MILLIS + random.nextInt(5_000, 5_000 + gapMillis);
        }

        void step(Market market, SplittableRandom random) {
            if (market.millis() >= nextMillis + lengthMillis) {
                nextMillis += lengthMillis + random.nextInt(gapMillis / 2, gapMillis * 3 / 2);
                bidders = List.of();
            } else if (market.millis() >= nextMillis) {
                bidders = bidders.isEmpty() ? draw(market, random) : bidders;
                for (due += perStep; due >= 1; due--) {
                    market.match(line, bidders.get(random.nextInt(bidders.size())));
                }
            }
        }

        private List<BidderNode> draw(Market market, SplittableRandom random) {
            List<BidderNode> all = market.world.bidders();
            return switch (place) {
                case EVERYWHERE -> market.picks(Fleet.REGIONS);
                case REGION -> market.picks(random.nextInt(Fleet.REGIONS));
                case BIDDER -> List.of(all.get(random.nextInt(all.size())));
            };
        }

        List<String> classes() {
            String pacing = line.pacing == Pacing.ASAP ? "asap" : isNew ? "even and new" : "even";
            if ((double) line.referenceBids < AMPLE * (double) line.matches) {
                return List.of("short of money, " + pacing);
            }
            double bids = perStep * lengthMillis / Market.STEP_MILLIS;
            if (line.pacing == Pacing.EVEN && bids * (double) line.priceNanoUsd > LEAD * (double) line.budgetNanoUsd) {
                return List.of("all that the counter bid on", "a crowd beyond the lead, " + pacing);
            }
            return List.of("all that the counter bid on", "ample", "ample, " + pacing, "ample, " + place.label);
        }
    }

    private CrowdCases() {}

    /** No campaign counts for more than the counter gave it. Bids stand for spend, which leaves luck out. */
    static void crowds(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        var random = new SplittableRandom(size.seed());
        List<Crowds> all = Stream.generate(() -> new Crowds(market, random))
                .limit(size.campaigns())
                .toList();
        market.write(
                all.stream().filter(each -> !each.isNew).map(each -> each.line).toList());
        market.run(OLD_MILLIS);
        market.write(
                all.stream().filter(each -> each.isNew).map(each -> each.line).toList());
        LeaseTraffic.Count traffic = market.traffic.soFar();
        double leased = 0;
        for (int second = 0; second < size.seconds(); second++) {
            for (int step = 0; step < 1_000 / Market.STEP_MILLIS; step++) {
                all.forEach(each -> each.step(market, random));
                market.run(Market.STEP_MILLIS);
            }
            leased += all.stream()
                    .mapToDouble(each -> (double) market.book(each.line).leasedNanoUsd() / each.line.budgetNanoUsd)
                    .sum();
        }
        Map<String, double[]> sums = new TreeMap<>();
        for (Crowds each : all) {
            Line line = each.line;
            for (String name : line.referenceBids == 0 ? List.<String>of() : each.classes()) {
                double[] sum = sums.computeIfAbsent(name, _ -> new double[2]);
                double perBid = (double) line.priceNanoUsd * line.winShare;
                sum[0] += perBid * (double) Math.min(line.bids, line.referenceBids);
                sum[1] += perBid * (double) line.referenceBids;
            }
        }
        sums.forEach((name, sum) -> figures.putPercent("delivered, " + name, sum[0] / sum[1]));
        figures.putPercent("budget leased and not yet bid, on average", leased / size.seconds() / all.size());
        SteadyCases.putTraffic(traffic, market.traffic.soFar(), size.seconds(), "", figures);
    }

    /** Evenly on a logarithmic scale. */
    private static double between(double least, double most, SplittableRandom random) {
        return least * Math.pow(most / least, random.nextDouble());
    }
}
