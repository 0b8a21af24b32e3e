package org.tamberlane.bench.scenario;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.tamberlane.audit.witness.Witness;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.exchange.summary.Tally;
import org.tamberlane.exchange.workload.Campaign;
import org.tamberlane.exchange.workload.Workload;

/** Latency at a share of capacity, through an edit of every campaign's price and then one of its definition. */
final class Latency implements Scenario {
    private static final int EDITED = 40_000;
    private static final int SETTLING_SECONDS = 2;

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        double capacity = bench.capacity();
        double rate = capacity * bench.options().share;
        int seconds = bench.options().seconds();
        int end = SETTLING_SECONDS + seconds;
        List<Campaign> edited = new Workload(bench.workload())
                .campaigns().stream().limit(EDITED).toList();
        // Neither edit changes which campaign wins a slot.
        Map<String, Long> prices =
                edited.stream().collect(toMap(Campaign::id, campaign -> campaign.priceNanoUsd() + 1));
        String endTimes = edited.stream()
                .map(campaign -> "{\"id\":\"" + campaign.id() + "\",\"end_time\":\"2999-01-01T00:00:00Z\"}\n")
                .collect(joining());
        bench.console().step("Playing %,.0f requests a second for %d s, through two bulk edits", rate, seconds);
        Trial trial = bench.rig().play(bench.plan(bench.oneBidder(), List.of(Bench.phase(rate, end))), exchange -> {
            exchange.sleepUntil(Duration.ofSeconds(SETTLING_SECONDS + seconds / 10));
            try (Witness witness = bench.rig().witness()) {
                witness.setBidCpms(prices);
            }
            exchange.sleepUntil(Duration.ofSeconds(SETTLING_SECONDS + seconds / 2));
            bench.rig().admin().write("PATCH", "/v1/campaigns", endTimes);
        });
        Tally tally = trial.series().between(SETTLING_SECONDS, end);
        FloorRun floor = FloorRun.play(bench, bench.oneBidder(), rate, bench.options().connections, tally);
        return Findings.of(trial, SETTLING_SECONDS, end, _ -> {
            Console console = bench.console();
            Figures.printCapacity(capacity, bench);
            Figures.printLoad(trial, SETTLING_SECONDS, end, console);
            floor.print(console);
            check("p50", tally.answerMillis(50), 1, console);
            check("p99", tally.answerMillis(99), 2, console);
            check("p99.9", tally.answerMillis(99.9), 5, console);
            Figures.printWorstSecond(trial, SETTLING_SECONDS, end, 5, console);
        });
    }

    private static void check(String label, double millis, int limit, Console console) {
        console.check(label, millis <= limit, "%.2f ms (at most %d)", millis, limit);
    }
}
