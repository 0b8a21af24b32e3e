package org.tamberlane.bench.rig;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tamberlane.exchange.play.Exchange;
import org.tamberlane.exchange.play.Plan;
import org.tamberlane.exchange.record.Part;
import org.tamberlane.exchange.summary.Series;
import org.tamberlane.exchange.summary.Tally;

/** One finished run of the exchanges: what they saw and what it cost the servers, second by second. */
public record Trial(Part part, Series series, Meter meter, Duration generatorCpu) {
    private static final List<String> ROLES = List.of("bidder", "broker", "ledger");

    /** What is done to the servers while the exchanges play. */
    public interface Script {
        Script NONE = _ -> {};

        void run(Exchange exchange) throws IOException, InterruptedException;
    }

    /** Plays the plan, and leaves its time series in the record's folder as {@code seconds-N.csv}. */
    public static Trial run(Plan plan, Supplier<List<Meter.Server>> servers, Script script)
            throws IOException, InterruptedException {
        try (Exchange exchange = Exchange.start(plan);
                Meter meter = new Meter(exchange, servers)) {
            script.run(exchange);
            Duration generatorCpu = exchange.await();
            if (!exchange.wasStopped()) {
                meter.awaitSecond(plan.duration().toSeconds());
            }
            Part part = exchange.part();
            var trial = new Trial(part, Series.read(plan.record(), part), meter, generatorCpu);
            Files.writeString(Series.file(plan.record(), part), trial.series.csv(trial::usage));
            return trial;
        }
    }

    /** On-time answers alone count. */
    public double answersPerCpuSecond(Predicate<String> role, int fromSecond, int toSecond) {
        return series.between(fromSecond, toSecond).get(Tally.Count.ON_TIME)
                / meter.cpuSeconds(role, fromSecond, toSecond);
    }

    /** The usual ones, and {@code profiles} if the cluster has such nodes. */
    public List<String> roles() {
        return meter.has("profiles")
                ? Stream.concat(ROLES.stream(), Stream.of("profiles")).toList()
                : ROLES;
    }

    public List<Tally> seconds(int fromSecond, int toSecond) {
        return IntStream.range(fromSecond, toSecond)
                .mapToObj(second -> series.between(second, second + 1))
                .toList();
    }

    private Map<String, Number> usage(int second) {
        var usage = new LinkedHashMap<String, Number>();
        for (String role : roles()) {
            usage.put(role + "_cores", meter.cpuSeconds(role::equals, second, second + 1));
            usage.put(role + "_mb", meter.peakMegabytes(role, second, second));
        }
        return usage;
    }
}
