package org.tamberlane.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LogQueueTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aLogThatIsNotReadBlocksNobodyAndLaterSaysWhatItLost() {
        var reading = new CompletableFuture<Void>();
        var read = new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int from, int length) {
                reading.join();
                super.write(bytes, from, length);
            }
        };
        var queue = new LogQueue(new PrintStream(read, false, UTF_8));
        queue.start();
        var log = new PrintStream(queue, true, UTF_8);

        log.println("first");
        for (int line = 0; line < 50_000; line++) {
            log.println("x".repeat(99));
        }
        queue.awaitWritten(Duration.ofMillis(10));
        reading.complete(null);
        queue.awaitWritten(Duration.ofMinutes(1));
        log.println("last");
        queue.awaitWritten(Duration.ofMinutes(1));

        assertThat(read.toString(UTF_8))
                .startsWith("first\n")
                .contains("bytes of the log were dropped")
                .endsWith("last\n")
                .hasSizeLessThan(3 << 20);
    }
}
