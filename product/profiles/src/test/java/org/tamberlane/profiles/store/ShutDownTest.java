package org.tamberlane.profiles.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.lettuce.core.RedisClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ShutDownTest {
    @Test
    void aClientThatNeverFinishesClosingIsLeftBehind() {
        var stuck = new RedisClient() {
            @Override
            public CompletableFuture<Void> shutdownAsync(long quietPeriod, long timeout, TimeUnit unit) {
                return super.shutdownAsync(quietPeriod, timeout, unit).thenCompose(_ -> new CompletableFuture<>());
            }
        };

        assertThat(CompletableFuture.runAsync(() -> Valkey.shutDown(stuck), Thread::startVirtualThread))
                .succeedsWithin(Duration.ofSeconds(30));
    }
}
