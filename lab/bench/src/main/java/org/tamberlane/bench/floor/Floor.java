package org.tamberlane.bench.floor;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.bench.rig.Meter;
import org.tamberlane.exchange.play.Target;

/** A {@link FloorServer} process in the place of each bidder, to be sent the same requests on as many connections. */
public final class Floor implements AutoCloseable {
    private final List<Process> processes = new ArrayList<>();
    private final List<Target> targets = new ArrayList<>();

    public Floor(List<Target> bidders, int threads) throws IOException {
        var command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.add("-XX:ZCollectionIntervalMinor=-1"); // The generator's timed collections would slow the floor.
        command.addAll(List.of("-Xmx512m", "-XX:ActiveProcessorCount=4", "-cp", System.getProperty("java.class.path")));
        command.addAll(List.of(FloorServer.class.getName(), Integer.toString(threads)));
        while (processes.size() < bidders.size()) {
            processes.add(new ProcessBuilder(command)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start());
        }
        for (Target bidder : bidders) {
            int port = processes
                    .get(targets.size())
                    .inputReader()
                    .lines()
                    .filter(line -> line.matches("\\d+"))
                    .mapToInt(Integer::parseInt)
                    .findFirst()
                    .orElseThrow(() -> new IOException("the floor server did not start"));
            targets.add(new Target(
                    bidder.bidder(), new InetSocketAddress(InetAddress.getLoopbackAddress(), port), bidder.bidPaths()));
        }
    }

    public List<Target> targets() {
        return targets;
    }

    public List<Meter.Server> servers() {
        return processes.stream()
                .map(process -> new Meter.Server("bidder", process.pid()))
                .toList();
    }

    @Override
    public void close() {
        processes.forEach(Process::destroy);
    }
}
