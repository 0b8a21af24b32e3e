package org.tamberlane.bench.scenario;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.tamberlane.audit.witness.Witness;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Trial;

/** Reprices campaigns with long block lists, edits a small one meanwhile, and looks for gaps in the bids of both. */
final class Reprice implements Scenario {
    private static final int LARGE_CAMPAIGNS = 500;
    private static final int BLOCKED_URLS = 5_000;
    private static final String LARGE = "large-";
    private static final String SMALL = "small";
    private static final long PRICE_NANO_USD = 30_000_000;

    @Override
    public String ownCampaigns(int shards) {
        return line(SMALL, "320x50", "")
                + IntStream.range(0, LARGE_CAMPAIGNS)
                        .mapToObj(number -> line(
                                LARGE + number,
                                "160x600",
                                IntStream.range(0, BLOCKED_URLS)
                                        .mapToObj(url -> "\"https://www.s%d-%d.example/\"".formatted(number, url))
                                        .collect(joining(","))))
                        .collect(joining());
    }

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        int seconds = bench.options().seconds();
        Bench.Course course =
                bench.warmedUp(bench.targets(), Bench.phase(bench.options().rateOr(10_000), seconds));
        int from = course.from();
        Map<String, Long> prices = IntStream.range(0, LARGE_CAMPAIGNS)
                .boxed()
                .collect(toMap(number -> LARGE + number, _ -> PRICE_NANO_USD + 1_000));
        bench.console().step("Repricing %d campaigns that each block %,d URLs", LARGE_CAMPAIGNS, BLOCKED_URLS);
        Trial trial = bench.rig().play(bench.plan(bench.targets(), course.phases()), exchange -> {
            exchange.sleepUntil(Duration.ofSeconds(from + 1));
            try (Witness witness = bench.rig().witness()) {
                witness.setBidCpms(prices);
                bench.rig()
                        .admin()
                        .write("PATCH", "/v1/campaigns/" + SMALL, "{\"end_time\": \"2999-01-01T00:00:00Z\"}");
            }
        });
        double[] gaps = BidGaps.longestSeconds(
                bench.rig().record(),
                trial.part(),
                2,
                id -> id.startsWith(LARGE) ? 0 : id.equals(SMALL) ? 1 : -1,
                from,
                from + seconds);
        return Findings.of(trial, from, from + seconds, _ -> {
            Console console = bench.console();
            console.check("Repriced campaigns", gaps[0] < 0.25, "%.2f s without a bid (under 0.25)", gaps[0]);
            console.check("Another that was edited", gaps[1] < 0.5, "%.2f s without a bid (under 0.5)", gaps[1]);
            console.keep("repriced_gap_s", gaps[0]);
            console.keep("other_gap_s", gaps[1]);
        });
    }

    private static String line(String id, String size, String blocked) {
        return """
                {"id": "%s", "advertiser": "sentinels", "daily_budget": "999000000", "bid_cpm": "%d", "pacing": "asap", \
                "targeting": {"blocked_properties": [%s]}, "creatives": [{"id": "c", "type": "banner", "sizes": ["%s"], \
                "markup": "<p>sentinel</p>", "domain": "sentinels.example", "categories": ["IAB1-1"]}]}
                """.formatted(id, PRICE_NANO_USD / 1_000_000, blocked, size);
    }
}
