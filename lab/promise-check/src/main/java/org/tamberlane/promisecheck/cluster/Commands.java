package org.tamberlane.promisecheck.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Command;

/**
 * Runs the product's commands. Ahead of the ledger nodes each gets two addresses that accept nothing, as a frozen node
 * does, and that show when they were dialled. So the start of the command's JVM is not counted.
 */
public record Commands(Cluster cluster, List<Node> ledgers) {
    private static final long PATIENCE = 30 * History.SECOND;

    public Command run(String input, String... words) throws IOException, InterruptedException {
        try (var first = new FrozenAddress();
                var second = new FrozenAddress()) {
            var line = new ArrayList<>(List.of("bin/tamberlane"));
            line.addAll(List.of(words));
            line.addAll(List.of("--url", first.url(), "--url", second.url()));
            ledgers.forEach(ledger -> line.addAll(List.of("--url", ledger.adminUrl())));
            var builder = new ProcessBuilder(line).redirectErrorStream(true);
            builder.environment().put("TAMBERLANE_TOKEN", cluster.adminToken());
            Process process = builder.start();
            try (OutputStream stdin = process.getOutputStream()) {
                stdin.write(input.getBytes(UTF_8));
            }
            long giveUp = History.now() + PATIENCE;
            long askedFirst = giveUp;
            long askedOnlyFirst = 0;
            long lastSilent = 0;
            for (long now = History.now(); process.isAlive() && now < giveUp; now = History.now()) {
                askedFirst = first.wasDialled() ? Math.min(askedFirst, History.now()) : askedFirst;
                askedOnlyFirst = second.wasDialled() ? askedOnlyFirst : now;
                lastSilent = process.getInputStream().available() > 0 ? lastSilent : now;
                Thread.sleep(5);
            }
            int status = process.isAlive() || !first.wasDialled() ? -1 : process.exitValue();
            process.toHandle().destroyForcibly();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            return new Command(String.join(" ", words), askedFirst, askedOnlyFirst, lastSilent, output, status);
        }
    }

    private static final class FrozenAddress implements AutoCloseable {
        private final ServerSocketChannel listener = ServerSocketChannel.open();
        private final Selector selector = Selector.open();

        FrozenAddress() throws IOException {
            listener.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0))
                    .configureBlocking(false)
                    .register(selector, SelectionKey.OP_ACCEPT);
        }

        String url() {
            return "http://127.0.0.1:" + listener.socket().getLocalPort();
        }

        boolean wasDialled() throws IOException {
            selector.selectNow();
            return !selector.selectedKeys().isEmpty();
        }

        @Override
        public void close() throws IOException {
            selector.close();
            listener.close();
        }
    }
}
