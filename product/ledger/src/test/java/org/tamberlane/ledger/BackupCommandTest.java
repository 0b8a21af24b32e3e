package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.ledger.backup.Backup;
import org.tamberlane.ledger.cli.BackupCommand;
import picocli.CommandLine;

/** The command, against a node that serves a given backup. */
class BackupCommandTest {
    private final AtomicBoolean stallsNext = new AtomicBoolean();
    private final CompletableFuture<Void> stalled = new CompletableFuture<>();
    private final CompletableFuture<Void> released = new CompletableFuture<>();

    @TempDir
    private Path folder;

    private HttpServer node;
    private volatile byte[] served;

    @BeforeEach
    void start() throws IOException {
        served = backupOf("8187283");
        node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        node.createContext("/", this::serve);
        node.start();
    }

    @AfterEach
    void stop() {
        released.complete(null);
        node.stop(0);
    }

    @Test
    void noFileIsOverwrittenWhateverItHolds() throws Exception {
        Path file = folder.resolve("ledger.zip");
        assertThat(backUp(file)).isZero();
        Path empty = Files.createFile(folder.resolve("empty"));
        Path link = Files.createSymbolicLink(folder.resolve("link"), folder.resolve("nowhere"));

        for (Path taken : List.of(file, empty, link)) {
            assertThatThrownBy(() -> backUp(taken)).hasMessageContaining(taken + " exists");
        }
        assertThat(file).hasBinaryContent(served);
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(empty).isEmptyFile();
        assertThat(names()).containsExactly("empty", "ledger.zip", "link");
    }

    @Test
    void ofTwoRunsForOneFileTheFirstToFinishKeepsIt() throws Exception {
        Path file = folder.resolve("ledger.zip");
        stallsNext.set(true);
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var slow = threads.submit(() -> backUp(file));
            stalled.get();
            try {
                served = backupOf("346d2d1");
                backUp(file);
            } finally {
                released.complete(null);
            }
            assertThatThrownBy(slow::get).hasMessageContaining("never overwrites");
        }
        assertThat(file).hasBinaryContent(served);
        assertThat(names()).containsExactly("ledger.zip");
    }

    @Test
    void inAFolderEachBackupIsNamedByItsTime() throws Exception {
        backUp(folder);
        backUp(folder);

        Path first = folder.resolve(names().getFirst());
        String second =
                Backup.verify(first).takenAt().truncatedTo(ChronoUnit.SECONDS).toString();
        String name = "ledger-" + second.replaceAll("[-:]", "");
        assertThat(names()).containsExactly(name + ".zip", name + "_2.zip");
        assertThat(first).hasBinaryContent(served);
    }

    @Test
    void aFailedRunLeavesNothing() throws Exception {
        served = Arrays.copyOf(served, served.length / 2);

        assertThatThrownBy(() -> backUp(folder.resolve("ledger.zip"))).hasMessageContaining("backup");
        assertThatThrownBy(() -> backUp(folder + "/missing/")).hasMessageContaining("there is no folder");
        assertThat(names()).isEmpty();
    }

    private List<String> names() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        }
    }

    private int backUp(Object path) throws Exception {
        var command = new BackupCommand();
        String url = "http://127.0.0.1:" + node.getAddress().getPort();
        new CommandLine(command).parseArgs(path.toString(), "--url", url, "--token", "a-token-of-16-letters");
        return command.call();
    }

    private void serve(HttpExchange call) throws IOException {
        byte[] bytes = served;
        call.sendResponseHeaders(200, bytes.length);
        try (OutputStream out = call.getResponseBody()) {
            out.write(bytes, 0, 100);
            out.flush();
            if (call.getRequestURI().getPath().endsWith("backup") && stallsNext.getAndSet(false)) {
                stalled.complete(null);
                released.join();
            }
            out.write(bytes, 100, bytes.length - 100);
        }
    }

    private byte[] backupOf(String release) throws IOException {
        try (InputStream in = getClass().getResourceAsStream("written-by-" + release + ".zip");
                var zip = new ZipInputStream(in)) {
            while (!zip.getNextEntry().getName().equals("ledger.backup")) {
                zip.closeEntry();
            }
            return zip.readAllBytes();
        }
    }
}
