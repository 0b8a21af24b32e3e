package org.tamberlane.bench.scenario;

import java.io.IOException;
import java.io.UncheckedIOException;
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
import org.tamberlane.exchange.campaigns.FeatureEdits;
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
        var edits = new FeatureEdits(bench.rig().admin(), new Features(new Workload(bench.workload())));
        bench.console().step("Storing models of %,d rows, and pricing every campaign", Features.MODEL_ROWS);
        edits.apply(this == FULL);
        Files.delete(bench.rig().record().resolve("campaigns.jsonl"));
        new Campaigns(bench.rig().admin()).saveTo(bench.rig().record());
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            Future<?> swapping = this == MODEL_SWAPS
                    ? timer.scheduleWithFixedDelay(swap(bench, edits), 0, SWAP_SECONDS, TimeUnit.SECONDS)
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

    private static double ofBidders(Bench bench, String metric) throws IOException {
        double sum = 0;
        for (ClusterFile.Node bidder : bench.rig().cluster().file().withRole("bidder")) {
            sum += Metrics.sum(bidder, metric);
        }
        return sum;
    }

    private static Runnable swap(Bench bench, FeatureEdits edits) {
        Features.Model model = Features.MODELS.getFirst();
        String rows = edits.features().rows(model);
        return () -> {
            long startNanos = System.nanoTime();
            try {
                edits.put(model, rows);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            bench.console().step("Stored a model of %,d rows in %.1f s", Features.MODEL_ROWS, seconds);
        };
    }
}
