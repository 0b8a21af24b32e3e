package org.tamberlane.admin.http;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Lets only a few threads compute at once, which bounds the cores that they take and the campaigns that they unpack. */
public final class HeavyWork {
    /** For all downloads and pages together. */
    public static final HeavyWork READERS =
            new HeavyWork(Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 4));

    /** For all bulk edits together. */
    public static final HeavyWork BULK_EDITS =
            new HeavyWork(Math.clamp(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2), 1, 4));

    /** For their rows and campaigns of megabytes. A thread that has this turn waits for no other. */
    public static final HeavyWork HUGE_ROWS = new HeavyWork(1);

    /** A row or a campaign of more bytes than this can take a hundred megabytes as objects. */
    public static final int HUGE_BYTES = 1 << 20;

    private static final HeavyWork HUGE_COMPARISONS = new HeavyWork(1);

    private final int threads;
    private final Semaphore turns;

    private HeavyWork(int threads) {
        this.threads = threads;
        this.turns = new Semaphore(threads, true);
    }

    /** For a reader that unpacks two versions of a campaign, of so many bytes together. */
    public static HeavyWork toCompare(long bytes) {
        return bytes > HUGE_BYTES ? HUGE_COMPARISONS : READERS;
    }

    public int threads() {
        return threads;
    }

    /** The work must never wait for a client. */
    public <T> T get(Supplier<T> work) {
        turns.acquireUninterruptibly();
        try {
            return work.get();
        } finally {
            turns.release();
        }
    }

    public void run(Runnable work) {
        get(() -> {
            work.run();
            return true;
        });
    }
}
