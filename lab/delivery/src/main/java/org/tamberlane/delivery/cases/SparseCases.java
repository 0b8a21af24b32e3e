package org.tamberlane.delivery.cases;

import static org.tamberlane.delivery.cases.PlanCases.winner;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.tamberlane.delivery.market.Line;
import org.tamberlane.delivery.market.Market;

/** Paced campaigns with too few matches, which should bid on all of them however long their next win takes. */
final class SparseCases {
    /** Wins come by chance, so each figure is of this many campaigns. */
    private static final int TWINS = 10;

    private SparseCases() {}

    /** Campaigns at a $10 CPM, whose wins would cost about half of their plans. */
    static void rareWins(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        market.write(rareWinners());
        follow(market, market.lines, size.seconds(), figures);
    }

    /** The same once another campaign has shown how long their exchange takes. */
    static void rareWinsOnKnownExchange(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        Line other = winner("", 1_000, 250, 5);
        market.write(List.of(other));
        market.run(400_000);
        List<Line> lines = rareWinners();
        market.write(lines);
        follow(market, lines, size.seconds(), figures);
    }

    /** The same after a midnight, before which they have bid for ten minutes. */
    static void rareWinsAtMidnight(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), "2027-03-01T23:50:00Z", size.seed());
        market.write(rareWinners());
        market.run(600_000);
        market.changeLeader();
        follow(market, market.lines, size.seconds(), figures);
    }

    /** A third of the bidders die with their standing bids, which count as bid until their window ends. */
    static void deadStandingBids(Case.Size size, Figures figures) {
        deadStandingBids(size, figures, _ -> {});
    }

    static void deadStandingBids(Case.Size size, Figures figures, Consumer<Market> onceLeasesHaveEnded) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        List<Line> lines = new ArrayList<>();
        addTwins(lines, "no bid yet", 50, 0, 100, 0);
        addTwins(lines, "prompt wins", 50, 0.1, 50, 0);
        addTwins(lines, "slow wins", 50, 0.03, 100, 20);
        for (Line line : lines) {
            line.priceNanoUsd *= 4;
            line.priceShare = 0.1;
        }
        market.write(lines);
        market.run(120_000);
        market.loseEveryThirdBidder();
        market.run(20_000);
        onceLeasesHaveEnded.accept(market);
        market.run(5_000);
        lines.forEach(line -> line.matchesPerSecond = 0.1);
        follow(market, market.lines, size.seconds(), figures);
    }

    /** The other side: all bids win, and are told of after three minutes. Until then they look like rare wins. */
    static void smallSlowWinners(Case.Size size, Figures figures) {
        var market = new Market(size.bidders(), SteadyCases.NOON, size.seed());
        List<Line> lines = new ArrayList<>();
        for (int dollars : new int[] {50, 150, 500}) {
            Line line = winner("$" + dollars, dollars, 1_000, 100);
            line.spreadMillis = _ -> 180_000;
            lines.add(line);
        }
        RushCases.play(market, lines, size, figures, market::changeLeader);
    }

    private static List<Line> rareWinners() {
        List<Line> lines = new ArrayList<>();
        for (int dollars : new int[] {10, 50}) {
            for (int percent : new int[] {1, 2, 5}) {
                addTwins(
                        lines,
                        "$%d, %d%% won".formatted(dollars, percent),
                        dollars,
                        0.05 * dollars / Math.max(2, percent),
                        percent,
                        0);
            }
            addTwins(lines, "$%d, 5%% won after 20 s".formatted(dollars), dollars, 0.01 * dollars, 5, 20);
        }
        return lines;
    }

    private static void addTwins(
            List<Line> lines, String kind, int dollars, double matchesPerSecond, int percent, int delaySeconds) {
        for (int i = 0; i < TWINS; i++) {
            Line line = winner(kind, dollars, 1_000, matchesPerSecond);
            line.winShare = percent / 100.0;
            line.meanNoticeMillis = 1_000;
            line.spreadMillis = _ -> 1_000L * delaySeconds;
            lines.add(line);
        }
    }

    private static void follow(Market market, List<Line> lines, int seconds, Figures figures) {
        for (Line line : lines) {
            line.matches = 0;
            line.bids = 0;
        }
        List<Watch> watches = lines.stream().map(Watch::new).toList();
        for (int second = 0; second < seconds; second++) {
            market.run(1_000);
            watches.forEach(watch -> watch.afterSecond(0));
        }
        for (int first = 0; first < lines.size(); first += TWINS) {
            List<Line> twins = lines.subList(first, first + TWINS);
            String kind = twins.getFirst().kind;
            figures.putPercent(
                    "matches bid on, " + kind,
                    twins.stream().mapToLong(line -> line.bids).sum(),
                    twins.stream().mapToLong(line -> line.matches).sum());
            figures.put(
                    "longest pause in seconds, " + kind,
                    watches.subList(first, first + TWINS).stream()
                            .mapToInt(Watch::longestPause)
                            .max()
                            .orElseThrow());
        }
    }
}
