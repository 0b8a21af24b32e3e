package org.tamberlane.bench.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.tamberlane.audit.witness.Witness;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.exchange.workload.Campaign;
import org.tamberlane.exchange.workload.Workload;

/** What single patches of prices cost the ledger, at a steady rate and beside light traffic. */
final class Patches implements Scenario {
    private static final int PER_SECOND = 500;
    private static final int WARM_UP_SECONDS = 40;
    private static final int QUIET_SECONDS = 5;

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        List<Campaign> campaigns = new Workload(bench.workload()).campaigns();
        int end = WARM_UP_SECONDS + bench.options().seconds();
        int quietFrom = end + QUIET_SECONDS;
        List<Future<Long>> calls = new ArrayList<>();
        bench.console().step("Patching %d prices a second for %d s", PER_SECOND, end);
        var phase = Bench.phase(bench.options().rateOr(2_000), quietFrom + QUIET_SECONDS);
        Trial trial = bench.rig().play(bench.briefPlan(bench.targets(), List.of(phase)), exchange -> {
            try (Witness witness = bench.rig().witness();
                    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
                for (int number = 0; number < end * PER_SECOND; number++) {
                    Campaign campaign = campaigns.get(number % campaigns.size());
                    long priceNanoUsd = campaign.priceNanoUsd() + 1 + number / campaigns.size();
                    exchange.sleepUntil(Duration.ofSeconds(number).dividedBy(PER_SECOND));
                    calls.add(threads.submit(() -> {
                        long startNanos = System.nanoTime();
                        witness.setBidCpm(campaign.id(), priceNanoUsd);
                        return System.nanoTime() - startNanos;
                    }));
                }
            }
        });
        List<Future<Long>> measured = calls.subList(WARM_UP_SECONDS * PER_SECOND, calls.size());
        long[] nanos = measured.stream()
                .filter(call -> call.state() == Future.State.SUCCESS)
                .mapToLong(Future::resultNow)
                .sorted()
                .toArray();
        double cores = ledgerCores(trial, WARM_UP_SECONDS, end);
        double quietCores = ledgerCores(trial, quietFrom, quietFrom + QUIET_SECONDS);
        return Findings.of(trial, WARM_UP_SECONDS, end, _ -> {
            Console console = bench.console();
            console.check(
                    "Ledger",
                    cores - quietCores <= 0.5,
                    "%.2f cores, against %.2f without the patches (at most 0.5 more)",
                    cores,
                    quietCores);
            console.check(
                    "Patches",
                    nanos.length == measured.size(),
                    "%,d of %,d succeeded, the median in %.0f ms",
                    nanos.length,
                    measured.size(),
                    nanos.length == 0 ? 0 : nanos[nanos.length / 2] / 1e6);
            measured.stream()
                    .filter(call -> call.state() == Future.State.FAILED)
                    .findFirst()
                    .ifPresent(call -> console.step("The first failure: %s", call.exceptionNow()));
            console.keep("ledger_cores", cores);
            console.keep("quiet_ledger_cores", quietCores);
        });
    }

    private static double ledgerCores(Trial trial, int fromSecond, int toSecond) {
        return trial.meter().cpuSeconds("ledger"::equals, fromSecond, toSecond) / (toSecond - fromSecond);
    }
}
