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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    void theLockBelongsToTheFoldersOwnerEvenIfRootMadeIt() throws Exception {
        if (Files.getAttribute(folder, "unix:uid").equals(0)) {
            Files.setAttribute(folder, "unix:uid", 65_534);
        }

        backUp(folder.resolve("ledger.zip"));

        assertThat(Files.getOwner(folder.resolve("ledger.zip.lock"))).isEqualTo(Files.getOwner(folder));
    }

    @ParameterizedTest
    @CsvSource({"rwxr-xr-x, rw-------", "rwxrwx---, rw--w----"})
    void theLockIsOpenToAGroupThatSharesTheFolder(String ofFolder, String ofLock) throws Exception {
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString(ofFolder));
        if (Files.getAttribute(folder, "unix:uid").equals(0)) {
            Files.setAttribute(folder, "unix:gid", 65_534);
        }

        backUp(folder.resolve("ledger.zip"));

        Path lock = folder.resolve("ledger.zip.lock");
        assertThat(Files.getPosixFilePermissions(lock)).isEqualTo(PosixFilePermissions.fromString(ofLock));
        assertThat(Files.getAttribute(lock, "unix:gid")).isEqualTo(Files.getAttribute(folder, "unix:gid"));
    }

    @Test
    void aSecondRunForTheSameFileIsRefusedAndTheFirstSucceeds() throws Exception {
        Path file = folder.resolve("ledger.zip");
        stallsNext.set(true);
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var first = threads.submit(() -> backUp(file));
            stalled.get();
            try {
                assertThatThrownBy(() -> backUp(file)).hasMessageContaining("another backup is being saved");
                backUp(folder.resolve("other.zip"));
            } finally {
                released.complete(null);
            }
            first.get();
        }
        assertThat(file).hasBinaryContent(served);
        assertThat(backUp(file)).isZero();
    }

    @Test
    void aBackupOfAnotherLedgerIsNotReplaced() throws Exception {
        Path file = Files.writeString(folder.resolve("ledger.zip"), "no backup");
        backUp(file);
        byte[] first = served;

        served = backupOf("346d2d1");

        assertThatThrownBy(() -> backUp(file)).hasMessageContaining("a backup of another ledger");
        assertThat(file).hasBinaryContent(first);
    }

    private int backUp(Path file) throws Exception {
        var command = new BackupCommand();
        String url = "http://127.0.0.1:" + node.getAddress().getPort();
        new CommandLine(command).parseArgs(file.toString(), "--url", url, "--token", "a-token-of-16-letters");
        return command.call();
    }

    private void serve(HttpExchange call) throws IOException {
        call.sendResponseHeaders(200, served.length);
        try (OutputStream out = call.getResponseBody()) {
            out.write(served, 0, 100);
            out.flush();
            if (call.getRequestURI().getPath().endsWith("backup") && stallsNext.getAndSet(false)) {
                stalled.complete(null);
                released.join();
            }
            out.write(served, 100, served.length - 100);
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
