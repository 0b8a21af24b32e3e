package org.tamberlane.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.ledger.cli.UpgradeCommand;
import picocli.CommandLine;

/** The command, against a node that knows formats up to a given one. */
class UpgradeCommandTest {
    @Test
    void aFleetThatStillRunsTheOldReleaseIsNotCalledUpgraded() throws Exception {
        assertThatThrownBy(() -> upgrade(Format.NEWEST - 1)).hasMessageContaining("an older release");
        assertThat(upgrade(Format.NEWEST)).isZero();
    }

    private static int upgrade(int nodesNewest) throws Exception {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", call -> {
            call.sendResponseHeaders(200, 0);
            try (OutputStream out = call.getResponseBody()) {
                out.write(("{\"newest_format\":" + nodesNewest + "}").getBytes(UTF_8));
            }
        });
        node.start();
        try {
            var command = new UpgradeCommand();
            String url = "http://127.0.0.1:" + node.getAddress().getPort();
            new CommandLine(command).parseArgs("--url", url, "--token", "a-token-of-16-letters");
            return command.call();
        } finally {
            node.stop(0);
        }
    }
}
