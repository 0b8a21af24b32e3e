package org.tamberlane.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.tamberlane.ledger.cli.ConfirmTimeCommand;
import org.tamberlane.ledger.shard.HostedShard;
import picocli.CommandLine;

/** The command with --back, against a node that is starting at the first call, and then waits with a time that is a day past its clocks. */
class ConfirmTimeCommandTest {
    private static final Duration DAY = Duration.ofDays(1);

    private final AtomicInteger confirmations = new AtomicInteger();

    @Test
    void clocksThatAreBehindThisMachinesAreNotConfirmed() {
        assertThatThrownBy(() -> goBackTo(Instant.now().minus(DAY))).hasMessageContaining("correct the wrong clock");
        assertThat(confirmations).hasValue(0);
    }

    @Test
    void clocksThatAgreeWithThisMachinesAreConfirmed() throws Exception {
        assertThat(goBackTo(Instant.now())).isZero();
        assertThat(confirmations).hasValue(1);
    }

    private int goBackTo(Instant clocks) throws Exception {
        String view = """
                {"shards": [{"shard": 0, "state": "%s", "time": "%s", "clocks": "%s"}]}""".formatted(HostedShard.AWAITS_TIME, clocks.plus(DAY), clocks);
        var isStarting = new AtomicBoolean(true);
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", call -> {
            if (call.getRequestURI().getPath().endsWith("confirm-time")) {
                confirmations.incrementAndGet();
            }
            call.sendResponseHeaders(200, 0);
            try (OutputStream out = call.getResponseBody()) {
                String shown = isStarting.getAndSet(false)
                        ? view.replace(HostedShard.AWAITS_TIME, "there is no leader")
                        : view;
                out.write(shown.getBytes(UTF_8));
            }
        });
        node.start();
        try {
            var command = new ConfirmTimeCommand();
            String url = "http://127.0.0.1:" + node.getAddress().getPort();
            new CommandLine(command).parseArgs("--back", "--url", url, "--token", "a-token-of-16-letters");
            return command.call();
        } finally {
            node.stop(0);
        }
    }
}
