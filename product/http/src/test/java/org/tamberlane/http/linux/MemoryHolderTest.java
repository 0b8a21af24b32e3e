package org.tamberlane.http.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MemoryHolderTest {
    static final class Parent {
        private Parent() {}

        static void main() throws IOException {
            MemoryHolder.start();
            System.out.println("started");
            System.in.readAllBytes();
        }
    }

    @Test
    void itKeepsNoFileOpenIgnoresSignalsAndEndsWithAKilledParent() throws Exception {
        Process parent = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Parent.class.getName())
                .start();
        try {
            assertThat(parent.inputReader().readLine()).isEqualTo("started");
            ProcessHandle holder = parent.children().findAny().orElseThrow();
            Path folder = Path.of("/proc/" + holder.pid());
            while (!isAsleep(folder)) {
                Thread.sleep(5);
            }
            assertThat(folder.resolve("fd").toFile().list()).hasSize(1);
            holder.destroy();
            assertThat(Files.readString(folder.resolve("status"))).contains("ShdPnd:\t0000000000004000");
            assertThat(isAsleep(folder)).isTrue();

            parent.destroyForcibly();
            while (Files.exists(folder.resolve("exe"))) {
                Thread.sleep(5);
            }
        } finally {
            parent.destroyForcibly();
        }
    }

    private static boolean isAsleep(Path folder) throws IOException {
        return Files.readString(folder.resolve("stat")).contains("(" + MemoryHolder.NAME + ") S");
    }
}
