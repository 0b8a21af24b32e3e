package org.tamberlane.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.node.config.BidderConfig;
import org.tamberlane.node.config.BrokerConfig;
import org.tamberlane.node.config.NodeConfig;
import org.tamberlane.node.config.Role;
import picocli.CommandLine;

@Timeout(120)
class StopAtStartTest {
    @TempDir
    Path dir;

    @Test
    void aBidderFinishesItsStartAndDrains() throws Exception {
        assertThat(stopWhileStarting("bidder")).containsExactly("drained");
    }

    @Test
    void aBrokerLeavesAtOnce() throws Exception {
        assertThat(stopWhileStarting("broker")).isEmpty();
    }

    private List<String> stopWhileStarting(String role) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        SlowStart.class.getName(),
                        role,
                        TestFleet.create(dir).toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (BufferedReader output = process.inputReader(UTF_8)) {
            assertThat(output.readLine()).isEqualTo("starting");
            process.toHandle().destroy();
            List<String> lines = output.lines().toList();
            assertThat(process.waitFor()).isZero();
            return lines;
        } finally {
            process.destroyForcibly();
        }
    }

    /** A node whose start goes on until the JVM has begun to stop. */
    static final class SlowStart {
        private SlowStart() {}

        public static void main(String[] arguments) throws Exception {
            Path data = Path.of(arguments[1]).resolveSibling("data");
            NodeConfig self = arguments[0].equals("bidder")
                    ? new BidderConfig("b", "us-east", "127.0.0.1", 0, 0, 1, data)
                    : new BrokerConfig("b", "us-east", "127.0.0.1", "127.0.0.1", 0, 0, data);
            var stopping = new CountDownLatch(1);
            Runtime.getRuntime().addShutdownHook(new Thread(stopping::countDown));
            NodeOptions options =
                    CommandLine.populateCommand(new NodeOptions(), "--config", arguments[1], "--name", "b");
            Node.run(options, (_, _) -> self, _ -> {
                System.out.println("starting");
                stopping.await();
                Thread.sleep(self.role() == Role.BIDDER ? 200 : 60_000);
                return () -> System.out.println("drained");
            });
        }
    }
}
