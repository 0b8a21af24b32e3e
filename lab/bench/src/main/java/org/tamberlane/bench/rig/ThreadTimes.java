package org.tamberlane.bench.rig;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.tamberlane.command.ClusterFile;

/** The CPU time of each living thread of a cluster's nodes, in nanoseconds. */
public record ThreadTimes(Map<Key, Long> nanos) {
    /** The name has lost its numbers, so that like threads share it. */
    public record Key(String role, String name, Path task) {}

    public static ThreadTimes soFar(ClusterFile cluster) throws IOException {
        var nanos = new HashMap<Key, Long>();
        for (ClusterFile.Node node : cluster.nodes()) {
            try (DirectoryStream<Path> tasks = Files.newDirectoryStream(Path.of("/proc/" + node.pid() + "/task"))) {
                for (Path task : tasks) {
                    try {
                        String name = Files.readString(task.resolve("comm")).replaceAll("[-#\\d]*\n|-\\d+", "");
                        String time =
                                Files.readString(task.resolve("schedstat")).split(" ")[0];
                        nanos.put(new Key(node.role(), name, task), Long.parseLong(time));
                    } catch (IOException _) {
                        // The thread has just ended.
                    }
                }
            }
        }
        return new ThreadTimes(nanos);
    }

    /** By name, over all the role's nodes. A thread that has ended in between is not counted. */
    public Map<String, Long> since(ThreadTimes before, String role) {
        return nanos.entrySet().stream()
                .filter(thread -> thread.getKey().role().equals(role))
                .collect(groupingBy(
                        thread -> thread.getKey().name(),
                        summingLong(thread -> thread.getValue() - before.nanos.getOrDefault(thread.getKey(), 0L))));
    }
}
