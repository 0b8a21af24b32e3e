package org.tamberlane.bench.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.tamberlane.bench.rig.Metrics;
import org.tamberlane.cluster.ClusterSpec;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.exchange.campaigns.Campaigns;
import org.tamberlane.exchange.workload.Campaign;
import org.tamberlane.exchange.workload.Features;
import org.tamberlane.exchange.workload.Workload;
import org.tamberlane.exchange.workload.WorkloadSpec;

/** The steady run, with every campaign on {@code lowest_cost}, two modifiers and one of three models of a million rows. */
enum Featured implements Scenario {
    PRICED,

    /** One model is replaced again and again meanwhile, by one that differs in a row which no request has. */
    MODEL_SWAPS,

    /** Every campaign has a frequency cap too, and every auction is logged. */
    FULL;

    private static final long SWAP_SECONDS = 5;

    @Override
    public WorkloadSpec adapt(WorkloadSpec workload) {
        return this == FULL ? Features.withUsers(workload) : workload;
    }

    @Override
    public void adapt(ClusterSpec.Builder cluster) {
        if (this == FULL) {
            cluster.profiles(List.of()).auctionLog();
        }
    }

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        var features = new Features(new Workload(bench.workload()));
        List<String> tables =
                Features.MODELS.parallelStream().map(features::rows).toList();
        for (int i = 0; i < tables.size(); i++) {
            put(bench, features, Features.MODELS.get(i), tables.get(i));
        }
        bench.rig().admin().write("PATCH", "/v1/campaigns", patches(features));
        Files.delete(bench.rig().record().resolve("campaigns.jsonl"));
        new Campaigns(bench.rig().admin()).saveTo(bench.rig().record());
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            Runnable swap = () -> put(bench, features, Features.MODELS.getFirst(), tables.getFirst());
            Future<?> swapping = this == MODEL_SWAPS
                    ? timer.scheduleWithFixedDelay(swap, 0, SWAP_SECONDS, TimeUnit.SECONDS)
                    : new CompletableFuture<>();
            SteadyRun run = SteadyRun.play(bench);
            if (swapping.isDone()) {
                throw new IOException("a model was refused", swapping.exceptionNow());
            }
            double dropped = ofBidders(bench, "tamberlane_bidder_auction_log_dropped_lines_total");
            return run.findings(_ -> {
                run.printSpeed(bench.console());
                if (this == FULL) {
                    bench.console().check("Log lines dropped", dropped == 0, "%,.0f (none)", dropped);
                }
            });
        }
    }

    private String patches(Features features) {
        List<Campaign> campaigns = features.workload().campaigns();
        var lines = new StringBuilder();
        for (int i = 0; i < campaigns.size(); i++) {
            ObjectNode patch = features.pricing(i).put("id", campaigns.get(i).id());
            if (this == FULL) {
                patch.setAll(features.caps(i));
            }
            lines.append(patch).append('\n');
        }
        return lines.toString();
    }

    private static double ofBidders(Bench bench, String metric) throws IOException {
        double sum = 0;
        for (ClusterFile.Node bidder : bench.rig().cluster().file().withRole("bidder")) {
            sum += Metrics.sum(bidder, metric);
        }
        return sum;
    }

    private static void put(Bench bench, Features features, Features.Model model, String rows) {
        long startNanos = System.nanoTime();
        var body = HttpRequest.BodyPublishers.ofString(rows + features.rareKey(model, startNanos) + ",1\n");
        String path = "/v1/models/" + model.name() + "?default=" + Features.DEFAULT_FACTOR;
        try {
            bench.rig()
                    .admin()
                    .sendAnywhere(HttpRequest.newBuilder().PUT(body), path)
                    .close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        bench.console().step("Stored a model of %,d rows in %.1f s", Features.MODEL_ROWS, seconds);
    }
}
