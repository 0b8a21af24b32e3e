package org.tamberlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EarlyStopTest {
    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(strings = {"ledger", "broker", "bidder"})
    void aNodeThatIsStoppedWhileItReadsItsSettingsExitsZero(String role) throws Exception {
        Path pipe = dir.resolve("fleet.yaml");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Process node = start(role, pipe);
        // Opening the pipe waits for its reader.
        try (OutputStream _ = Files.newOutputStream(pipe)) {
            node.toHandle().destroy();
            assertThat(node.waitFor()).isZero();
        } finally {
            node.destroyForcibly();
        }
    }

    @Test
    void aStartThatFailsKeepsItsStatus() throws Exception {
        assertThat(start("broker", dir.resolve("missing.yaml")).waitFor()).isOne();
    }

    private static Process start(String role, Path config) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        role,
                        "--config",
                        config.toString(),
                        "--name",
                        "a")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }
}
