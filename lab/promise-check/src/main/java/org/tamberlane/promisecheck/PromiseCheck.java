package org.tamberlane.promisecheck;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.tamberlane.promisecheck.cluster.Cluster;
import org.tamberlane.promisecheck.drive.Run;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.judge.Judge;
import org.tamberlane.promisecheck.judge.Verdict;

/** Records a run, or reads a recorded one, and judges it. Exits 0 only if every check was exercised and held. */
public final class PromiseCheck {
    private static final ObjectMapper JSON = new ObjectMapper();

    private PromiseCheck() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        History history;
        if (arguments.length == 1 && arguments[0].endsWith(".json")) {
            history = JSON.readValue(Path.of(arguments[0]).toFile(), History.class);
        } else if (String.join(" ", arguments).matches("(\\d{1,18}( [1-9])?)?")) {
            history = record(
                    arguments.length > 0
                            ? Long.parseLong(arguments[0])
                            : ThreadLocalRandom.current().nextInt(1_000_000_000),
                    arguments.length > 1 ? Integer.parseInt(arguments[1]) : 1);
        } else {
            System.err.println("Usage: lab/promise-check/run [SEED [SHARDS]] | HISTORY.json");
            System.exit(2);
            return;
        }
        List<Verdict> verdicts = Judge.judge(history);
        System.out.println(verdicts.stream().map(Verdict::toString).collect(Collectors.joining("\n")));
        System.exit(verdicts.stream().allMatch(Verdict::held) ? 0 : 1);
    }

    private static History record(long seed, int shards) throws IOException, InterruptedException {
        Path runs = Files.createDirectories(Path.of("lab/promise-check/target/runs"));
        Path folder = Files.createTempDirectory(runs.toAbsolutePath(), seed + "-");
        System.out.println("Seed " + seed + ", " + shards + " shard(s), in " + folder);
        var cluster = new Cluster(folder.resolve("cluster"));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(cluster)));
        History history = Run.record(cluster, seed, shards);
        JSON.writeValue(folder.resolve("history.json").toFile(), history);
        return history;
    }

    private static void stop(Cluster cluster) {
        try {
            cluster.signal("CONT", cluster.nodes());
            cluster.command("down");
        } catch (IOException | InterruptedException failure) {
            System.err.println("The cluster may still be running: " + failure);
        }
    }
}
