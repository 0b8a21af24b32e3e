package org.tamberlane.delivery.cases;

import java.util.List;
import java.util.Map;
import org.tamberlane.books.state.LedgerAccount;
import org.tamberlane.delivery.market.LeaseTraffic;
import org.tamberlane.delivery.market.Line;
import org.tamberlane.delivery.market.Market;
import org.tamberlane.simulator.world.BrokerNode;
import org.tamberlane.simulator.world.Node;

/** Something changes at once: a budget, the demand, the date or the fleet. */
final class ChangeCases {
    private static final long WATCH_MILLIS = 10_000;

    private ChangeCases() {}

    /** A $40 campaign that every bidder wants, and one that a single region wants while the others stand ready. */
    static void lastDollars(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        for (int region : new int[] {-1, 3}) {
            var line = new Line(region < 0 ? ", wanted everywhere" : ", wanted in one region", 40, 250, 360_000);
            line.region = region;
            line.winShare = 0;
            market.write(List.of(line));
            market.rest(2_000);
            LeaseTraffic.Count before = market.traffic.soFar();
            long start = market.millis();
            while ((line.bids + 1) * line.priceNanoUsd < line.budgetNanoUsd && market.millis() - start < WATCH_MILLIS) {
                market.run(Market.STEP_MILLIS);
            }
            figures.put("ms until all but one bid was bid" + line.kind, market.millis() - start);
            market.run(start + WATCH_MILLIS - market.millis());
            figures.putPercent("budget bid" + line.kind, line.bids * line.priceNanoUsd, line.budgetNanoUsd);
            SteadyCases.putTraffic(before, market.traffic.soFar(), WATCH_MILLIS / 1_000, line.kind, figures);
            line.matchesPerSecond = 0;
        }
    }

    static void demandShift(Case.Size size, Figures figures) {
        for (double perBidder : new double[] {0.2, 5, 60}) {
            var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
            var line = new Line("", 2_000_000, 300, perBidder * size.bidders());
            line.region = 0;
            market.write(List.of(line));
            market.run(20_000);
            String note = ", from %.0f matches a second".formatted(line.matchesPerSecond);
            line.matchesPerSecond *= 10;
            figures.put("ms to 95% after a tenfold jump" + note, millisToRecover(market, line, 0.95));
            line.region = 3;
            figures.put("ms to 95% after moving region" + note, millisToRecover(market, line, 0.95));
        }
    }

    /** The time from an edit's arrival to the first bid in the furthest region. */
    static void start(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        var line = new Line("", 5, 250, 2_000);
        line.region = 3;
        figures.put("ms to the first bid, new", millisToBid(market, line));
        line.budgetNanoUsd = 5_000 * Line.DOLLAR;
        figures.put("ms to the first bid, raised", millisToBid(market, line));
        line.paused = true;
        market.write(List.of(line));
        market.run(WATCH_MILLIS);
        line.paused = false;
        figures.put("ms to the first bid, resumed", millisToBid(market, line));
    }

    static void midnight(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), "2027-03-01T23:59:30Z", size.seed());
        market.write(Mix.draw(size.campaigns(), market.random));
        market.run(32_000 - market.millis());
        Map<String, Long> bids = Mix.byKind(market.lines, line -> line.bids);
        Map<String, Long> reference = Mix.byKind(market.lines, line -> line.referenceBids);
        market.run(1_000);
        Map<String, Long> bidsAfter = Mix.byKind(market.lines, line -> line.bids);
        Mix.byKind(market.lines, line -> line.referenceBids)
                .forEach((kind, after) -> figures.putPercent(
                        "bids in the third second, " + kind,
                        bidsAfter.getOrDefault(kind, 0L) - bids.getOrDefault(kind, 0L),
                        after - reference.getOrDefault(kind, 0L)));
    }

    static void lostBroker(Case.Size size, Figures figures) {
        for (boolean wholeRegion : new boolean[] {false, true}) {
            var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
            market.write(Mix.draw(size.campaigns(), market.random));
            market.run(50_000);
            String note = wholeRegion ? ", region cut off" : ", broker killed";
            List<BrokerNode> lost = market.world.brokers().stream()
                    .filter(broker -> broker.region() == 1)
                    .limit(wholeRegion ? 2 : 1)
                    .toList();
            if (wholeRegion) {
                market.world.network().add((from, to) -> (from.region() == 1) != (to.region() == 1));
                market.run(WATCH_MILLIS);
            } else {
                lost.getFirst().crash();
                figures.put(
                        "ms to 99% of the hot campaign's bids" + note,
                        millisToRecover(market, market.lines.getFirst(), 0.99));
            }
            putStranded(market, lost.stream().map(Node::name).toList(), note, figures);
        }
    }

    private static void putStranded(Market market, List<String> lostBrokers, String note, Figures figures) {
        long total = 0;
        double worst = 0;
        for (Line line : market.lines) {
            long stranded = 0;
            for (LedgerAccount account : market.book(line).accounts()) {
                if (lostBrokers.contains(account.lease().holder())) {
                    stranded += account.grantedNanoUsd()
                            - account.returnedNanoUsd()
                            - line.bidsByLease[(int) account.lease().id()] * line.priceNanoUsd;
                }
            }
            worst = Math.max(worst, (double) stranded / line.budgetNanoUsd);
            total += stranded;
        }
        figures.put("dollars stranded" + note, (double) total / Line.DOLLAR);
        figures.putPercent("most stranded of one budget" + note, worst);
    }

    /** The end of the last quarter of a second in which the fleet fell short of that share of the reference. */
    private static long millisToRecover(Market market, Line line, double share) {
        long recovered = 0;
        for (long millis = 250; millis <= WATCH_MILLIS; millis += 250) {
            long bids = line.bids;
            long reference = line.referenceBids;
            market.run(250);
            if (line.bids - bids < share * (line.referenceBids - reference)) {
                recovered = millis;
            }
        }
        return recovered;
    }

    private static long millisToBid(Market market, Line line) {
        long bids = line.bids;
        long millis = 0;
        market.write(List.of(line));
        for (; line.bids == bids && millis < WATCH_MILLIS; millis += Market.STEP_MILLIS) {
            market.run(Market.STEP_MILLIS);
        }
        market.run(WATCH_MILLIS);
        return millis;
    }
}
