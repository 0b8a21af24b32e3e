package org.tamberlane.node;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The metrics as text. A scrape takes locks that edits need, and anyone may ask for one. So callers share the first that
 * begins after they have asked, and there is a rest between two.
 */
final class SharedScrape {
    private static final int REST_FACTOR = 9;
    private static final long LONGEST_REST_NANOS = Duration.ofMillis(200).toNanos();

    private final PrometheusRegistry metrics;
    private final Lock lock = new ReentrantLock(true);
    private byte[] text = {};
    private volatile long begun;
    private long textNumber;
    private long nextNanos = System.nanoTime();

    SharedScrape(PrometheusRegistry metrics) {
        this.metrics = metrics;
    }

    /** The array is shared, so never change it. */
    byte[] get() throws IOException {
        long begunBefore = begun;
        lock.lock();
        try {
            if (textNumber <= begunBefore) {
                scrape();
            }
            return text;
        } finally {
            lock.unlock();
        }
    }

    private void scrape() throws IOException {
        try {
            Thread.sleep(Duration.ofNanos(nextNanos - System.nanoTime()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
        long number = begun + 1;
        begun = number;
        long startNanos = System.nanoTime();
        var body = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(body, metrics.scrape());
        text = body.toByteArray();
        textNumber = number;
        long endNanos = System.nanoTime();
        nextNanos = endNanos + Math.min(REST_FACTOR * (endNanos - startNanos), LONGEST_REST_NANOS);
    }
}
