package org.tamberlane.bench.rig;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.tamberlane.exchange.play.Exchange;

/** Reads the servers' CPU time, user and kernel, and their resident memory from {@code /proc} at each second of a run. */
public final class Meter implements AutoCloseable {
    private final List<Map<Server, Usage>> seconds = new CopyOnWriteArrayList<>();
    private final Thread thread;

    public record Server(String role, long pid) {}

    private record Usage(Duration cpu, long residentBytes) {}

    Meter(Exchange exchange, Supplier<List<Server>> servers) {
        thread = Thread.ofPlatform().name("meter").daemon().start(() -> {
            try {
                while (true) {
                    exchange.sleepUntil(Duration.ofSeconds(seconds.size()));
                    seconds.add(read(servers.get()));
                }
            } catch (InterruptedException _) {
                // The run is over.
            }
        });
    }

    /** Summed second by second, so that a process that is killed or started in between still counts. */
    public double cpuSeconds(Predicate<String> role, int fromSecond, int toSecond) {
        long nanos = 0;
        for (int second = fromSecond; second < Math.min(toSecond, seconds.size() - 1); second++) {
            for (Map.Entry<Server, Usage> after : seconds.get(second + 1).entrySet()) {
                if (role.test(after.getKey().role())) {
                    Usage before = seconds.get(second).getOrDefault(after.getKey(), new Usage(Duration.ZERO, 0));
                    nanos += after.getValue().cpu().minus(before.cpu()).toNanos();
                }
            }
        }
        return nanos / 1e9;
    }

    /** Of the role's largest process. */
    public long peakMegabytes(String role, int fromSecond, int toSecond) {
        return seconds.stream()
                        .limit(toSecond + 1L)
                        .skip(fromSecond)
                        .flatMap(sample -> sample.entrySet().stream())
                        .filter(entry -> entry.getKey().role().equals(role))
                        .mapToLong(entry -> entry.getValue().residentBytes())
                        .max()
                        .orElse(0)
                / 1_000_000;
    }

    /** 0 for a process that has ended. */
    public static long residentBytes(long pid) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
                    .filter(line -> line.startsWith("VmRSS:"))
                    .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException ended) {
            return 0;
        }
    }

    boolean has(String role) {
        return !seconds.isEmpty() && seconds.getFirst().keySet().stream().anyMatch(server -> server.role.equals(role));
    }

    void awaitSecond(long second) throws InterruptedException {
        while (seconds.size() <= second && thread.isAlive()) {
            Thread.sleep(10);
        }
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private static Map<Server, Usage> read(List<Server> servers) {
        var sample = new HashMap<Server, Usage>();
        for (Server server : servers) {
            ProcessHandle.of(server.pid())
                    .flatMap(process -> process.info().totalCpuDuration())
                    .ifPresent(cpu -> sample.put(server, new Usage(cpu, residentBytes(server.pid()))));
        }
        return sample;
    }
}
