package org.tamberlane.bench.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.exchange.summary.Tally;
import org.tamberlane.exchange.workload.Workload;

/** Latency at a share of capacity, through an edit of every campaign. */
final class Latency implements Scenario {

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        double capacity = bench.capacity();
        double rate = capacity * bench.options().share;
        int seconds = bench.options().seconds();
        // Every bidder must index each campaign again, yet no bid changes.
        String edit = new Workload(bench.workload())
                .campaigns().stream()
                        .limit(40_000)
                        .map(campaign -> "{\"id\":\"" + campaign.id() + "\",\"end_time\":\"2999-01-01T00:00:00Z\"}\n")
                        .collect(Collectors.joining());
        bench.console()
                .step(
                        "Playing %,.0f requests a second for %d s, with a bulk edit after a third of that",
                        rate, seconds);
        Trial trial = bench.rig().play(bench.plan(bench.oneBidder(), List.of(Bench.phase(rate, seconds))), exchange -> {
            exchange.sleepUntil(Duration.ofSeconds(seconds).dividedBy(3));
            bench.rig().admin().write("PATCH", "/v1/campaigns", edit);
        });
        return Findings.of(trial, 0, seconds, _ -> {
            Tally tally = trial.series().between(0, seconds);
            Figures.printCapacity(capacity, bench);
            Figures.printLoad(trial, 0, seconds, bench.console());
            bench.console().check("p99", tally.answerMillis(99) < 5, "%.2f ms (under 5)", tally.answerMillis(99));
            bench.console()
                    .check("p99.9", tally.answerMillis(99.9) < 15, "%.2f ms (under 15)", tally.answerMillis(99.9));
        });
    }
}
