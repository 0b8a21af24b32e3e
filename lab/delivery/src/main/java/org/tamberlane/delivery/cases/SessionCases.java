package org.tamberlane.delivery.cases;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.tamberlane.campaign.Campaign.Pacing;
import org.tamberlane.delivery.market.Fleet;
import org.tamberlane.delivery.market.LeaseTraffic;
import org.tamberlane.delivery.market.Line;
import org.tamberlane.delivery.market.Market;
import org.tamberlane.simulator.world.BidderNode;

/** The end of a day, for campaigns with a few dollars left whose matches come in pages and sessions. */
final class SessionCases {
    private static final Instant MIDNIGHT = Instant.parse("2027-03-02T00:00:00Z");
    private static final int SECONDS = 7_560;
    private static final int COPIES = 3;
    private static final int PAGES_PER_SESSION = 4;
    private static final int THINK_MILLIS = 8_000;
    private static final int MOST_SLOTS = 10;

    /** Of the slots that {@link #slots} draws. */
    private static final double MEAN_SLOTS = IntStream.rangeClosed(1, MOST_SLOTS)
            .mapToDouble(slots -> slots * Math.log((slots + 1.0) / slots) / Math.log(MOST_SLOTS + 1))
            .sum();

    record Kind(Pacing pacing, int centsLeft, int cpmCents, double winShare, double matchesPerSecond) {
        Line line() {
            var line = new Line(
                    "%s, $%.2f left, %.1f%% won, %s matches a second"
                            .formatted(
                                    pacing == Pacing.EVEN ? "even" : "asap",
                                    centsLeft / 100.0,
                                    100 * winShare,
                                    matchesPerSecond),
                    0,
                    cpmCents,
                    0);
            line.budgetNanoUsd = centsLeft * Line.DOLLAR / 100;
            line.pacing = pacing;
            line.winShare = winShare;
            return line;
        }
    }

    private static final List<Kind> KINDS = List.of(
            new Kind(Pacing.ASAP, 100, 250, 0.0167, 25),
            new Kind(Pacing.ASAP, 100, 250, 0.0167, 100),
            new Kind(Pacing.EVEN, 250, 250, 0.05, 7),
            new Kind(Pacing.EVEN, 400, 1_000, 0.2, 0.45),
            new Kind(Pacing.EVEN, 400, 1_000, 0.2, 3));

    private record Page(long millis, Line line, BidderNode bidder) {}

    private SessionCases() {}

    static void endOfDay(Case.Size size, Figures figures) {
        play(size, SECONDS, KINDS, figures);
    }

    /** Plays the last so many seconds of a day. Each figure is the mean of a few campaigns of one kind. */
    static void play(Case.Size size, int seconds, List<Kind> kinds, Figures figures) {
        var market = new Market(size.bidders(), MIDNIGHT.minusSeconds(seconds).toString(), size.seed());
        List<Line> lines = new ArrayList<>();
        kinds.forEach(kind -> IntStream.range(0, COPIES).forEach(_ -> lines.add(kind.line())));
        market.write(lines);
        market.run(5_000);
        LeaseTraffic.Count traffic = market.traffic.soFar();
        SplittableRandom random = market.random;
        List<BidderNode> bidders = market.picks(Fleet.REGIONS);
        Queue<Page> pages = new PriorityQueue<>(Comparator.comparingLong(Page::millis));
        while (market.millis() < seconds * 1_000L - 200) {
            market.run(Market.STEP_MILLIS);
            double stepSeconds = DayCases.volumeAt(market.world.wallMillis()) * Market.STEP_MILLIS / 1e3;
            for (Line line : lines) {
                double matches = kinds.get(line.number() / COPIES).matchesPerSecond * stepSeconds;
                if (random.nextDouble() < matches / MEAN_SLOTS / PAGES_PER_SESSION) {
                    pages.add(new Page(market.millis(), line, bidders.get(random.nextInt(bidders.size()))));
                }
            }
            while (!pages.isEmpty() && pages.element().millis <= market.millis()) {
                Page page = pages.remove();
                IntStream.range(0, slots(random)).forEach(_ -> market.match(page.line, page.bidder));
                if (random.nextInt(PAGES_PER_SESSION) > 0) {
                    long think = Market.STEP_MILLIS + (long) (THINK_MILLIS * random.nextExponential());
                    pages.add(new Page(market.millis() + think, page.line, page.bidder));
                }
            }
        }
        for (int first = 0; first < lines.size(); first += COPIES) {
            putDelivery(lines.subList(first, first + COPIES), figures);
        }
        SteadyCases.putTraffic(traffic, market.traffic.soFar(), seconds, "", figures);
    }

    private static int slots(SplittableRandom random) {
        return (int) Math.pow(MOST_SLOTS + 1, random.nextDouble());
    }

    private static void putDelivery(List<Line> copies, Figures figures) {
        String kind = copies.getFirst().kind;
        long budget = copies.getFirst().budgetNanoUsd * copies.size();
        figures.putPercent(
                "budget delivered, " + kind,
                copies.stream().mapToLong(line -> line.spendNanoUsd).sum(),
                budget);
        figures.putPercent(
                "budget delivered by the reference, " + kind,
                copies.stream().mapToLong(line -> line.referenceSpendNanoUsd).sum(),
                budget);
    }
}
