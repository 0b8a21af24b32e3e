package org.tamberlane.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Passes the log on from a thread of its own, so that a log which nobody reads blocks nothing. What has no room is dropped. */
final class LogQueue extends OutputStream {
    private static final int MOST_BYTES = 1 << 20;

    private final PrintStream out;
    private final ByteArrayOutputStream waiting = new ByteArrayOutputStream();
    private long droppedBytes;
    private boolean writing;

    LogQueue(PrintStream out) {
        this.out = out;
    }

    void start() {
        Thread.ofPlatform().name("log").daemon().start(() -> {
            try {
                while (true) {
                    out.writeBytes(take());
                    out.flush();
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    @Override
    public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int from, int length) {
        if (droppedBytes > 0 || waiting.size() + length > MOST_BYTES) {
            droppedBytes += length;
        } else {
            waiting.write(bytes, from, length);
        }
        notifyAll();
    }

    /** Waits until all has been written, or for so long. */
    synchronized void awaitWritten(Duration limit) {
        long untilNanos = System.nanoTime() + limit.toNanos();
        try {
            while ((writing || hasWork()) && untilNanos - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, untilNanos - System.nanoTime());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean hasWork() {
        return waiting.size() > 0 || droppedBytes > 0;
    }

    private synchronized byte[] take() throws InterruptedException {
        writing = false;
        notifyAll();
        while (!hasWork()) {
            wait();
        }
        writing = true;
        if (droppedBytes > 0) {
            waiting.writeBytes(("\n" + droppedBytes + " bytes of the log were dropped here, as it was not being read\n")
                    .getBytes(UTF_8));
            droppedBytes = 0;
        }
        byte[] bytes = waiting.toByteArray();
        waiting.reset();
        return bytes;
    }
}
