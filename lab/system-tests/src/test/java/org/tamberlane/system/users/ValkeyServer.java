package org.tamberlane.system.users;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.Ports;
import org.tamberlane.system.TestCluster;

/** A real Valkey or Redis on loopback, whichever the path has. */
public final class ValkeyServer implements AutoCloseable {
    private static final Ports PORTS = new Ports();

    private static final Optional<String> FAMILY = Stream.of("valkey", "redis")
            .filter(name -> Stream.of(System.getenv("PATH").split(":"))
                    .anyMatch(folder -> Files.isExecutable(Path.of(folder, name + "-server"))))
            .findFirst();

    final int port = PORTS.take();

    /** For TLS, or a cluster's bus. */
    final int secondPort = PORTS.take();

    private final Path dir;
    private List<String> options = List.of();
    private @Nullable Process process;

    public ValkeyServer(Path parent) throws IOException {
        assumeTrue(FAMILY.isPresent(), "it needs valkey-server or redis-server");
        dir = Files.createDirectories(parent.resolve("store-" + port));
    }

    public String address() {
        return "127.0.0.1:" + port;
    }

    public ValkeyServer start(String... settings) throws Exception {
        options = List.of(settings);
        return restart();
    }

    public ValkeyServer restart() throws Exception {
        var command = new ArrayList<>(
                List.of(FAMILY.orElseThrow() + "-server", "--bind", "127.0.0.1", "--port", "" + port, "--save", ""));
        command.addAll(options);
        Process started = new ProcessBuilder(command)
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("log").toFile())
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(started::destroyForcibly));
        process = started;
        TestCluster.await("the store to start", Shop.PATIENCE, () -> cli("ping").matches("(?s).*(PONG|NOAUTH).*"));
        return this;
    }

    public String cli(String... arguments) throws IOException {
        var command = new ArrayList<>(List.of(FAMILY.orElseThrow() + "-cli", "-h", "127.0.0.1", "-p", "" + port));
        command.addAll(List.of(arguments));
        return new String(
                new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .start()
                        .getInputStream()
                        .readAllBytes(),
                UTF_8);
    }

    public void signal(String name) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder(
                                "kill",
                                "-" + name,
                                "" + Objects.requireNonNull(process).pid())
                        .start()
                        .waitFor())
                .isZero();
    }

    public void kill() {
        if (process != null) {
            process.destroyForcibly().onExit().join();
        }
    }

    @Override
    public void close() {
        kill();
    }
}
