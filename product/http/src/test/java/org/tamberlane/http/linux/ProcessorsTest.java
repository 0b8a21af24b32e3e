package org.tamberlane.http.linux;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(20)
class ProcessorsTest {
    @Test
    void movesTheThreadWithoutPinningIt() throws IOException {
        var processors = new Processors();
        List<Integer> allowed = allowed(processors);
        assertThat(allowed).hasSizeGreaterThanOrEqualTo(Runtime.getRuntime().availableProcessors());
        for (int wanted : allowed.stream().limit(2).toList()) {
            do { // Linux may move it on at once.
                processors.moveTo(wanted);
            } while (currentProcessor() != wanted && !Thread.currentThread().isInterrupted());
        }
        assertThat(allowed(processors)).isEqualTo(allowed);
    }

    @Test
    void aLookAtTheProcessorsLeavesLittleGarbage() {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        var processors = new Processors();
        var idle = new long[Processors.MOST];
        long least = Long.MAX_VALUE;
        for (int look = 0; look < 200; look++) {
            long before = threads.getCurrentThreadAllocatedBytes();
            processors.readIdleNanos(idle);
            least = Math.min(least, threads.getCurrentThreadAllocatedBytes() - before);
        }
        assertThat(least).isLessThan(2_000);
        assertThat(idle[allowed(processors).getFirst()]).isPositive();
    }

    private static List<Integer> allowed(Processors processors) {
        var idle = new long[Processors.MOST];
        processors.readIdleNanos(idle);
        return IntStream.range(0, idle.length)
                .filter(each -> idle[each] != Processors.UNKNOWN)
                .boxed()
                .toList();
    }

    private static int currentProcessor() throws IOException {
        String stat = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ")[36]);
    }
}
