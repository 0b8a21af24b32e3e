package org.tamberlane.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WatcherTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @Test
    void aLoopThatFailsStartsAgainUntilItIsInterrupted() throws InterruptedException {
        var starts = new AtomicInteger();
        var recovered = new CompletableFuture<Void>();
        Thread thread = Watcher.start("test", () -> {
            switch (starts.incrementAndGet()) {
                case 1 -> throw new IllegalStateException("broken on purpose");
                case 2 -> throw new StackOverflowError("broken on purpose");
                default -> recovered.complete(null);
            }
            Thread.sleep(Duration.ofDays(1));
        });
        assertThat(recovered).succeedsWithin(PATIENCE);

        thread.interrupt();

        assertThat(thread.join(PATIENCE)).isTrue();
        assertThat(starts).hasValue(3);
    }
}
