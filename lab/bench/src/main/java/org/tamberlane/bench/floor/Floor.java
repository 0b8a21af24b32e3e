package org.tamberlane.bench.floor;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.bench.rig.CCompiler;
import org.tamberlane.bench.rig.Meter;
import org.tamberlane.cluster.LocalHttps;
import org.tamberlane.exchange.play.Target;

/** A process of {@code floor.c} in the place of each bidder, to be sent the same requests on as many connections. */
public final class Floor implements AutoCloseable {
    private final List<Process> processes = new ArrayList<>();
    private final List<Target> targets = new ArrayList<>();

    /** It answers {@code bidShare} of the requests with a bid's bytes, and speaks TLS with the cluster's certificate. */
    public Floor(Path program, List<Target> bidders, int threads, double bidShare, Path clusterDir) throws IOException {
        for (Target bidder : bidders) {
            var command = new ArrayList<>(
                    List.of(program.toString(), Integer.toString(threads), Long.toString(Math.round(100 * bidShare))));
            if (bidder.tls() != null) {
                command.add(clusterDir.resolve(LocalHttps.CERT_FILE).toString());
                command.add(clusterDir.resolve(LocalHttps.KEY_FILE).toString());
            }
            Process process = new ProcessBuilder(command)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            processes.add(process);
            String port = process.inputReader().readLine();
            if (port == null) {
                close();
                throw new IOException("the floor's server did not start");
            }
            targets.add(bidder.at(new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(port))));
        }
    }

    public static Path build() throws IOException {
        return CCompiler.build(Floor.class, "floor.c", "-pthread", "-ldeflate", "-lssl", "-lcrypto");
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
