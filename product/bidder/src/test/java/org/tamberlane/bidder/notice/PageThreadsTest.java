package org.tamberlane.bidder.notice;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class PageThreadsTest {
    private final BlockingQueue<Thread> writers = new LinkedBlockingQueue<>();
    private final BlockingQueue<Thread> syncers = new LinkedBlockingQueue<>();
    private volatile Runnable write = () -> {};
    private final PageThreads threads = new PageThreads(() -> write.run());

    @AfterEach
    void close() {
        threads.close();
    }

    @Test
    void aWinIsWrittenWhileTheSyncOfAnEarlierOneStallsAndIsSyncedAfterIt() throws InterruptedException {
        var disk = new Semaphore(0);
        write = () -> {
            threads.sync(() -> {
                syncers.add(Thread.currentThread());
                disk.acquireUninterruptibly();
            });
            writers.add(Thread.currentThread());
        };
        threads.writeSoon();
        var _ = writers.take();
        Thread stalled = syncers.take();

        threads.writeSoon();
        assertThat(writers.take()).isNotSameAs(stalled);
        assertThat(syncers).isEmpty();

        disk.release(2);
        assertThat(syncers.take()).isSameAs(stalled);
    }

    @Test
    void aLaterSyncWaitsForItsTimeAndNeedsNoWinToWakeIt() throws InterruptedException {
        var waitedMillis = new LinkedBlockingQueue<Long>();
        long startNanos = System.nanoTime();
        threads.syncAfter(20, () -> waitedMillis.add((System.nanoTime() - startNanos) / 1_000_000));

        assertThat(waitedMillis.take()).isGreaterThanOrEqualTo(20);
    }

    @Test
    void aLaterSyncGetsItsTurnAmongSyncsThatNeverEnd() throws InterruptedException {
        var done = new Semaphore(0);
        syncAgainAndAgain();
        threads.syncAfter(20, done::release);

        assertThat(done.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
    }

    private void syncAgainAndAgain() {
        threads.sync(this::syncAgainAndAgain);
    }

    @Test
    void everyWinIsWrittenAndSyncedAndNoTwoWritesOverlap() {
        var added = new AtomicInteger();
        var synced = new AtomicInteger();
        var writing = new AtomicBoolean();
        var overlapped = new AtomicBoolean();
        var progress = new Semaphore(0);
        write = () -> {
            overlapped.compareAndSet(false, writing.getAndSet(true));
            int written = added.get();
            threads.sync(() -> {
                synced.set(written);
                progress.release();
            });
            writing.set(false);
        };
        var random = new SplittableRandom(1);
        for (int burst = 0; burst < 1_000; burst++) {
            for (int left = random.nextInt(1, 20); left > 0; left--) {
                added.incrementAndGet();
                threads.writeSoon();
                random.ints(random.nextInt(300)).forEach(_ -> Thread.onSpinWait());
            }
            while (synced.get() < added.get()) {
                progress.acquireUninterruptibly();
            }
        }
        assertThat(overlapped).isFalse();
    }
}
