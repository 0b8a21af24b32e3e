package org.tamberlane.bench.scenario;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.tamberlane.audit.admin.Terms;
import org.tamberlane.exchange.campaigns.Campaigns;
import org.tamberlane.exchange.workload.Request;
import org.tamberlane.exchange.workload.Workload;

/**
 * The steady run, with every campaign on {@code lowest_cost}, two modifiers and a model of a million rows.
 *
 * @param swaps the model is replaced again and again meanwhile, by one that differs in a row which no request has
 */
record Priced(boolean swaps) implements Scenario {
    private static final int ROWS = 1_000_000;
    private static final int SAMPLED_REQUESTS = 200_000;
    private static final long SWAP_SECONDS = 5;

    private static final String PATCH = """
            {"id": "%s", "bid_strategy": "lowest_cost", "bid_model": "shade", "bid_modifiers": [\
            {"targeting": {"countries": ["DEU", "FRA"]}, "factor": 0.8}, {"targeting": {"exchanges": ["default"]}, "factor": 0.95}]}
            """;

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        var workload = new Workload(bench.workload());
        String csv = model(workload);
        put(bench, csv);
        bench.rig()
                .admin()
                .write(
                        "PATCH",
                        "/v1/campaigns",
                        workload.campaigns().stream()
                                .map(each -> PATCH.replace("%s", each.id()))
                                .collect(Collectors.joining()));
        Files.delete(bench.rig().record().resolve("campaigns.jsonl"));
        new Campaigns(bench.rig().admin()).saveTo(bench.rig().record());
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            Future<?> swapping = swaps
                    ? timer.scheduleWithFixedDelay(() -> put(bench, csv), 0, SWAP_SECONDS, TimeUnit.SECONDS)
                    : new CompletableFuture<>();
            SteadyRun run = SteadyRun.play(bench);
            if (swapping.isDone()) {
                throw new IOException("a model was refused", swapping.exceptionNow());
            }
            return run.findings(_ -> run.printSpeed(bench.console()));
        }
    }

    /** All but one row. The usual requests' sites and countries have factors from 0.6 to 1. */
    private static String model(Workload workload) {
        Set<String> keys = new LinkedHashSet<>();
        for (int number = 0; number < SAMPLED_REQUESTS; number++) {
            Request request = workload.request(number % 4, number);
            keys.add(Terms.spelling(request.property()) + "," + request.country());
        }
        while (keys.size() < ROWS - 1) {
            keys.add("rare-" + keys.size() + ".example,USA");
        }
        var random = new SplittableRandom(workload.spec().seed());
        return keys.stream()
                .map(key -> key + ",0." + random.nextInt(600, 1_000) + "\n")
                .collect(Collectors.joining("", "property,country,factor\n", ""));
    }

    private static void put(Bench bench, String csv) {
        long startNanos = System.nanoTime();
        var body = HttpRequest.BodyPublishers.ofString(csv + "at" + startNanos + ".example,USA,1\n");
        try {
            bench.rig()
                    .admin()
                    .sendAnywhere(HttpRequest.newBuilder().PUT(body), "/v1/models/shade?default=0.8")
                    .close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        bench.console().step("Stored a model of %,d rows in %.1f s", ROWS, (System.nanoTime() - startNanos) / 1e9);
    }
}
