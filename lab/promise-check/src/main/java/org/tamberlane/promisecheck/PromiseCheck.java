package org.tamberlane.promisecheck;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.tamberlane.promisecheck.cluster.Cluster;
import org.tamberlane.promisecheck.cluster.Diagnosis;
import org.tamberlane.promisecheck.drive.Run;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.Scenario;
import org.tamberlane.promisecheck.judge.Judge;
import org.tamberlane.promisecheck.judge.Verdict;

/** Records a run, or reads a recorded one, and judges it. Exits 0 only if every check was exercised and held. */
public final class PromiseCheck {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** A scenario with fewer would leave too many bids undecided. */
    private static final int PROCESSORS_PER_SCENARIO = 6;

    private static final List<Scenario> BY_DEFAULT = Stream.of(Scenario.values())
            .filter(scenario -> scenario != Scenario.SILENCE && scenario != Scenario.CONVERSIONS)
            .toList();

    private static final String FEES = "--fees";

    private PromiseCheck() {}

    public static void main(String[] words) throws IOException, InterruptedException {
        boolean withFees = List.of(words).contains(FEES);
        String[] arguments = Stream.of(words).filter(word -> !word.equals(FEES)).toArray(String[]::new);
        String line = String.join(" ", arguments);
        boolean held = false;
        if (arguments.length == 1 && line.endsWith(".json")) {
            held = judge(JSON.readValue(Path.of(line).toFile(), History.class));
        } else if (line.matches("(\\d{1,18}( [1-9]( (crashes|links|spools|days|clients|conversions|silence))*)?)?")) {
            long seed = arguments.length > 0
                    ? Long.parseLong(arguments[0])
                    : ThreadLocalRandom.current().nextInt(1_000_000_000);
            int shards = arguments.length > 1 ? Integer.parseInt(arguments[1]) : 1;
            List<Scenario> named = Stream.of(arguments)
                    .skip(2)
                    .map(name -> Scenario.valueOf(name.toUpperCase(Locale.ROOT)))
                    .toList();
            held = named.size() == 1
                    ? holds(named.getFirst(), seed, shards, withFees)
                    : runSideBySide(named.isEmpty() ? BY_DEFAULT : named, seed, shards, withFees);
        } else {
            System.err.println(
                    "Usage: lab/promise-check/run [--fees] [SEED [SHARDS [crashes|links|spools|days|clients|conversions|silence ...]]] | HISTORY.json");
            System.exit(2);
        }
        System.exit(held ? 0 : 1);
    }

    private static boolean runSideBySide(List<Scenario> scenarios, long seed, int shards, boolean withFees) {
        int atOnce = Math.max(1, Runtime.getRuntime().availableProcessors() / PROCESSORS_PER_SCENARIO);
        List<Scenario> failed = scenarios.stream()
                .gather(Gatherers.mapConcurrent(
                        atOnce,
                        each -> holdsInOwnProcess(each, seed, shards, withFees) ? List.<Scenario>of() : List.of(each)))
                .flatMap(List::stream)
                .toList();
        System.out.println(failed.isEmpty() ? "Every check held." : "Failed, on seed " + seed + ": " + failed);
        return failed.isEmpty();
    }

    /** Each has its own process, so that one's collector or judging can't pause another's clock readings. */
    private static boolean holdsInOwnProcess(Scenario scenario, long seed, int shards, boolean withFees) {
        String name = scenario.name().toLowerCase(Locale.ROOT);
        List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java"));
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), PromiseCheck.class.getName()));
        command.addAll(List.of(Long.toString(seed), Integer.toString(shards), name));
        command.addAll(withFees ? List.of(FEES) : List.of());
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
            try (BufferedReader output = process.inputReader()) {
                output.lines().forEach(line -> System.out.printf("%-8s %s%n", name, line));
            }
            return process.onExit().join().exitValue() == 0;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static boolean judge(History history) {
        List<Verdict> verdicts = Judge.judge(history);
        System.out.println(verdicts.stream().map(Verdict::toString).collect(Collectors.joining("\n")));
        return verdicts.stream().allMatch(Verdict::held);
    }

    private static boolean holds(Scenario scenario, long seed, int shards, boolean withFees)
            throws IOException, InterruptedException {
        Path runs = Files.createDirectories(Path.of("lab/promise-check/target/runs"));
        Path folder = Files.createTempDirectory(runs.toAbsolutePath(), seed + "-");
        System.out.println(scenario + ", seed " + seed + ", " + shards + " shard(s), in " + folder);
        var cluster = new Cluster(folder.resolve("cluster"));
        var onExit = new Thread(() -> stop(cluster));
        Runtime.getRuntime().addShutdownHook(onExit);
        History history = Run.record(cluster, scenario, seed, shards, withFees);
        List<String> warnings = Diagnosis.lastWarnings(cluster); // before those of the stop
        stop(cluster);
        Runtime.getRuntime().removeShutdownHook(onExit);
        JSON.writeValue(folder.resolve("history.json").toFile(), history);
        boolean held = judge(history);
        if (!held) {
            warnings.forEach(line -> System.out.println("  ! " + line));
        }
        return held;
    }

    private static void stop(Cluster cluster) {
        try {
            ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
            cluster.signal("CONT", cluster.nodes());
            cluster.command("down");
        } catch (IOException | InterruptedException failure) {
            System.err.println("The cluster may still be running: " + failure);
        }
    }
}
