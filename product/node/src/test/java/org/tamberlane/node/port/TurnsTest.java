package org.tamberlane.node.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TurnsTest {
    private final Turns turns = new Turns();
    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, turns);

    @AfterEach
    void stop() {
        turns.setLength(Duration.ZERO);
        var _ = loop.shutdownGracefully(0, 1, SECONDS);
    }

    @Test
    void aTimerWaitsForTheTurnThatWorkFromAnotherThreadStarts() throws Exception {
        turns.setLength(Duration.ofHours(1));
        CountDownLatch fired = setTimer();
        assertThat(fired.await(700, MILLISECONDS)).isFalse();

        loop.execute(() -> {});
        assertThat(fired.await(30, SECONDS)).isTrue();
    }

    @Test
    void nothingWaitsWhileBulkIsOnTheMove() throws Exception {
        turns.setLength(Duration.ofHours(1));
        turns.onTransfer(1 << 20);

        assertThat(setTimer().await(30, SECONDS)).isTrue();
    }

    private CountDownLatch setTimer() throws Exception {
        var fired = new CountDownLatch(1);
        Runnable set = () -> {
            var _ = loop.schedule(fired::countDown, 500, MILLISECONDS);
        };
        var _ = loop.submit(set).get();
        return fired;
    }
}
