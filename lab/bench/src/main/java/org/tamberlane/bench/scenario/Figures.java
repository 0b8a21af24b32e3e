package org.tamberlane.bench.scenario;

import static java.util.stream.Collectors.joining;
import static org.tamberlane.exchange.summary.Tally.Count.BIDS;
import static org.tamberlane.exchange.summary.Tally.Count.LOSSES_SENT;
import static org.tamberlane.exchange.summary.Tally.Count.REQUESTS;
import static org.tamberlane.exchange.summary.Tally.Count.WINS_ACKNOWLEDGED;

import java.util.Locale;
import org.tamberlane.bench.rig.Console;
import org.tamberlane.bench.rig.Trial;
import org.tamberlane.exchange.summary.Tally;

/** The lines that every scenario's report has. */
final class Figures {
    private Figures() {}

    static void printCapacity(double capacity, Bench bench) {
        bench.console()
                .figure(
                        "Capacity",
                        "%,.0f requests a second, on one bidder with %d threads",
                        capacity,
                        bench.options().cluster().bidderThreads());
        bench.console().keep("capacity", capacity);
    }

    static String plural(String role) {
        return role.endsWith("s") ? role : role + "s";
    }

    static void keepLatency(String prefix, Tally tally, Console console) {
        console.keep(prefix + "p50", tally.answerMillis(50));
        console.keep(prefix + "p99", tally.answerMillis(99));
        console.keep(prefix + "p999", tally.answerMillis(99.9));
        console.keep(prefix + "late", tally.missedShare());
    }

    static void printWorstSecond(Trial trial, int from, int to, int limitMillis, Console console) {
        double worst = trial.seconds(from, to).stream()
                .mapToDouble(second -> second.answerMillis(99))
                .max()
                .orElseThrow();
        console.check("Worst second's p99", worst <= limitMillis, "%.2f ms (at most %d)", worst, limitMillis);
        console.keep("worst_p99", worst);
    }

    static void printLoad(Trial trial, int from, int to, Console console) {
        Tally tally = trial.series().between(from, to);
        int seconds = to - from;
        keepLatency("", tally, console);
        console.keep("rate", tally.get(REQUESTS) / (double) seconds);
        console.keep("bidder_mb", (double) trial.meter().peakMegabytes("bidder", from, to));
        trial.roles()
                .forEach(role ->
                        console.keep(role + "_cores", trial.meter().cpuSeconds(role::equals, from, to) / seconds));
        console.figure(
                "Each second",
                "%,d requests, %,d bids, %,d wins, %,d loss notices",
                tally.get(REQUESTS) / seconds,
                tally.get(BIDS) / seconds,
                tally.get(WINS_ACKNOWLEDGED) / seconds,
                tally.get(LOSSES_SENT) / seconds);
        console.figure("Latency", "%s; %.3f%% late or unanswered", tally.latencies(), 100 * tally.missedShare());
        console.figure("Win notices", "p50 %.0f ms, p99 %.0f ms", tally.winMillis(50), tally.winMillis(99));
        console.figure(
                "Cores in use",
                "%s",
                trial.roles().stream()
                        .map(role -> String.format(
                                Locale.ROOT,
                                "%s %.2f",
                                plural(role),
                                trial.meter().cpuSeconds(role::equals, from, to) / seconds))
                        .collect(joining(", ")));
        console.figure(
                "Largest resident memory",
                "%s",
                trial.roles().stream()
                        .map(role -> role + " " + trial.meter().peakMegabytes(role, from, to) + " MB")
                        .collect(joining(", ")));
    }
}
