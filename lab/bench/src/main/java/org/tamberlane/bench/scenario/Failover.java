package org.tamberlane.bench.scenario;

import static org.tamberlane.bench.scenario.Bench.phase;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS;

import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.tamberlane.audit.witness.Witness;
import org.tamberlane.bench.outage.LostRegion;
import org.tamberlane.bench.outage.Stage;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Metrics;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.exchange.workload.Market;

/**
 * The job's failover on one machine. The busiest region, which has the leader, is cut off, and its third of the requests
 * moves on new connections to the others. The busiest of those goes from 60% to 90% of its capacity.
 */
final class Failover implements Scenario {
    private static final int BEFORE_SECONDS = 10;
    private static final int NOTICING_SECONDS = 2;
    private static final int HEALING_SECONDS = 15;
    private static final int AFTER_SECONDS = 15;
    private static final int NEW_CONNECTIONS = 1_000;

    @Override
    public String ownCampaigns(int shards) {
        return LostRegion.campaigns(shards);
    }

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        Console console = bench.console();
        double capacity = bench.capacity();
        double rate = 0.6 * capacity / Market.ORIGIN_SHARES.get(1);
        String region = bench.rig().cluster().file().regions().getFirst();
        int seconds = bench.options().seconds();
        Bench.Course course = bench.warmedUp(
                bench.targets(),
                phase(rate, BEFORE_SECONDS + NOTICING_SECONDS),
                phase(rate, seconds + HEALING_SECONDS).avoiding(region).withNewConnections(NEW_CONNECTIONS),
                phase(rate, AFTER_SECONDS));
        int loss = course.from() + BEFORE_SECONDS;
        int end = loss + NOTICING_SECONDS + seconds + HEALING_SECONDS + AFTER_SECONDS;
        var shed = new double[1];
        Trial trial;
        try (Witness witness = bench.rig().witness();
                var lost = new LostRegion(new Stage(bench.rig(), witness, Duration.ofSeconds(seconds)))) {
            trial = bench.rig().play(bench.plan(bench.targets(), course.phases()), exchange -> {
                exchange.sleepUntil(Duration.ofSeconds(loss - 1));
                shed[0] = -Metrics.shed(bench.rig().cluster().file().withRole("bidder"));
                console.step(
                        "Cutting off %s at %,.0f requests a second; the leader is %s",
                        region, rate, bench.rig().leader().name());
                exchange.sleepUntil(Duration.ofSeconds(loss));
                lost.lose(region);
            });
            shed[0] += Metrics.shed(bench.rig().cluster().file().withRole("bidder"));
            lost.awaitMoney();
        }
        double shedShare = shed[0] / trial.series().between(loss, end).get(REQUESTS);
        double worstLate = IntStream.rangeClosed(loss - BEFORE_SECONDS, end - 10)
                .mapToDouble(from -> trial.series().between(from, from + 10).missedShare())
                .max()
                .orElseThrow();
        return Findings.of(trial, loss, end, _ -> {
            Figures.printCapacity(capacity, bench);
            Figures.printLoad(trial, loss, end, console);
            console.check("Late in the worst 10 s", worstLate < 0.01, "%.3f%% (under 1%%)", 100 * worstLate);
            console.check("Shed", shedShare < 0.01, "%.3f%% (under 1%%)", 100 * shedShare);
            console.keep("worst_late", worstLate);
            console.keep("shed", shedShare);
            Figures.printWorstSecond(trial, loss, end, 15, console);
        });
    }
}
