package org.tamberlane.http.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(20)
class ProcessorsTest {
    @Test
    void movesTheThreadWithoutPinningIt() throws IOException {
        var processors = new Processors();
        Set<Integer> allowed = processors.idleNanos().keySet();
        assertThat(allowed).isNotEmpty();
        for (int wanted : allowed.stream().limit(2).toList()) {
            do { // Linux may move it on at once.
                processors.moveTo(wanted);
            } while (currentProcessor() != wanted && !Thread.currentThread().isInterrupted());
        }
        assertThat(processors.idleNanos()).containsOnlyKeys(allowed);
    }

    private static int currentProcessor() throws IOException {
        String stat = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ")[36]);
    }
}
