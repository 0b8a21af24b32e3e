package org.tamberlane.bench.scenario;

import static java.util.stream.Collectors.joining;
import static org.tamberlane.exchange.summary.Tally.Count.WINS_ACKNOWLEDGED;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.tamberlane.audit.check.Report;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Rig;
import org.tamberlane.bench.rig.ThreadTimes;
import org.tamberlane.bench.rig.Traffic;
import org.tamberlane.bench.rig.Trial;

/**
 * A steady rate, measured between two of its seconds, and then the same over the floor.
 *
 * @param threads at those two seconds
 * @param winLogBytes added in the whole run
 */
record SteadyRun(
        Trial trial, int from, int to, Traffic traffic, List<ThreadTimes> threads, long winLogBytes, FloorRun floor) {

    static SteadyRun play(Bench bench) throws IOException, InterruptedException {
        Rig rig = bench.rig();
        double rate = bench.rate();
        int seconds = bench.options().seconds();
        Bench.Course course = bench.warmedUp(bench.targets(), Bench.phase(rate, seconds));
        int from = course.from();
        int to = from + seconds;
        bench.console()
                .step(
                        "Playing %,.0f requests a second with seed %d: %d s to warm up, %d s measured",
                        rate, bench.workload().seed(), from, seconds);
        long winLogBefore = rig.winLogBytes();
        var traffic = new ArrayList<Traffic>();
        var threads = new ArrayList<ThreadTimes>();
        Trial trial = rig.play(bench.plan(bench.targets(), course.phases()), exchange -> {
            for (int second : List.of(from, to)) {
                exchange.sleepUntil(Duration.ofSeconds(second));
                threads.add(ThreadTimes.soFar(rig.cluster().file()));
                traffic.add(Traffic.soFar(rig.cluster()));
            }
        });
        FloorRun floor = FloorRun.play(
                bench,
                bench.targets(),
                rate,
                bench.options().connections,
                trial.series().between(from, to));
        return new SteadyRun(
                trial,
                from,
                to,
                traffic.getLast().since(traffic.getFirst()),
                threads,
                rig.winLogBytes() - winLogBefore,
                floor);
    }

    Findings findings(Consumer<Report> details) {
        return Findings.of(trial, from, to, details);
    }

    void printSpeed(Console console) {
        Figures.printLoad(trial, from, to, console);
        trial.roles().forEach(role -> printThreads(role, console));
        printFleetCosts(console);
        double generator =
                trial.series().total().sent() * 1e9 / trial.generatorCpu().toNanos();
        console.figure("Generator", "%,.0f requests per CPU-second, not counted", generator);
        console.keep("generator", generator);
        floor.print(console);
        printAgainstFloor("Bidders alone", "bidders", trial.answersPerCpuSecond("bidder"::equals, from, to), console);
        printAgainstFloor("All server processes", "all", trial.answersPerCpuSecond(_ -> true, from, to), console);
    }

    private void printThreads(String role, Console console) {
        double nanosPerMillicore = 1e6 * (to - from);
        console.figure(
                "Threads of " + Figures.plural(role),
                "%s millicores",
                threads.getLast().since(threads.getFirst(), role).entrySet().stream()
                        .filter(thread -> thread.getValue() >= nanosPerMillicore)
                        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                        .map(thread -> thread.getKey() + " " + Math.round(thread.getValue() / nanosPerMillicore))
                        .collect(joining(", ")));
    }

    private void printFleetCosts(Console console) {
        int seconds = to - from;
        int bidders = traffic.cluster().withRole("bidder").size();
        double millicores = 1000 * trial.meter().cpuSeconds("bidder"::equals, from, to) / seconds / bidders;
        console.figure("A bidder", "%,.0f millicores, the mean of %d", millicores, bidders);
        console.keep("bidder_millicores", millicores);

        double bytesPerWin =
                winLogBytes / (double) Math.max(1, trial.series().total().get(WINS_ACKNOWLEDGED));
        console.figure("Win log", "%.0f bytes a win", bytesPerWin);
        console.keep("win_log_bytes", bytesPerWin);

        double betweenRegions = traffic.betweenRegions() / 1e6 / seconds;
        console.figure("Between regions", "%.2f MB/s", betweenRegions);
        console.keep("between_regions_mb_s", betweenRegions);
        console.figure(
                "All links",
                "%s",
                traffic.byRoles().entrySet().stream()
                        .map(link -> String.format(
                                Locale.ROOT, "%s %.2f MB/s", link.getKey(), link.getValue() / 1e6 / seconds))
                        .collect(joining(", ")));
    }

    private void printAgainstFloor(String label, String name, double answers, Console console) {
        console.keep(name, answers);
        floor.answersPerCpuSecond()
                .ifPresentOrElse(
                        least -> {
                            console.figure(
                                    label, "%,.0f answers/CPU-s, %.0f%% of the floor", answers, 100 * answers / least);
                            console.keep(name + "_of_floor", answers / least);
                        },
                        () -> console.figure(label, "%,.0f answers/CPU-s", answers));
    }
}
