package org.tamberlane.node.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class JobTest {
    private static final Duration PAUSE = Duration.ofMillis(5);

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();

    @AfterEach
    void stop() {
        thread.shutdownNow();
    }

    @Test
    void aJobThatThrowsGoesOnAndIsOverdueUntilItIsEnded() throws InterruptedException {
        var runs = new CountDownLatch(4);
        Runnable end = new Job("throws", thread, PAUSE, () -> {
                    runs.countDown();
                    throw new StackOverflowError();
                })
                .startLater();

        assertThat(runs.await(1, TimeUnit.MINUTES)).isTrue();
        assertThat(Job.overdue().get("throws")).isGreaterThanOrEqualTo(PAUSE.multipliedBy(3));
        end.run();
        assertThat(Job.overdue()).doesNotContainKey("throws");
    }

    @Test
    void aJobThatHangsIsOverdue() throws InterruptedException {
        var gate = new Semaphore(0);
        new Job("hangs", thread, PAUSE, gate::acquireUninterruptibly).start();
        var _ = new Job("waits", thread, Duration.ofDays(1), () -> {}).startLater();

        Thread.sleep(PAUSE);

        assertThat(Job.overdue().get("hangs")).isPositive();
        assertThat(Job.overdue().get("waits")).isZero();
        gate.release(Integer.MAX_VALUE);
    }
}
