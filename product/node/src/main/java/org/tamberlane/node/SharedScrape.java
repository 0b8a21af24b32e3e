package org.tamberlane.node;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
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

    /**
     * One name at a time. The library writes single characters, and on a virtual thread the JDK copies its buffer for each
     * until that has 8,192. So a whole page at once would leave tens of megabytes of garbage.
     */
    private byte[] format(MetricSnapshots all) throws IOException {
        var byName = new LinkedHashMap<String, List<MetricSnapshot>>();
        for (MetricSnapshot each : all) {
            byName.computeIfAbsent(each.getMetadata().getPrometheusName(), _ -> new ArrayList<>())
                    .add(each);
        }
        var body = new ByteArrayOutputStream(text.length);
        var writer = PrometheusTextFormatWriter.create();
        for (List<MetricSnapshot> ofName : byName.values()) {
            writer.write(body, new MetricSnapshots(ofName));
        }
        return body.toByteArray();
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
        text = format(metrics.scrape());
        textNumber = number;
        long endNanos = System.nanoTime();
        nextNanos = endNanos + Math.min(REST_FACTOR * (endNanos - startNanos), LONGEST_REST_NANOS);
    }
}
