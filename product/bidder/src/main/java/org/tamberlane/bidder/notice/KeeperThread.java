package org.tamberlane.bidder.notice;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.bidder.metrics.Meters;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.escrow.notice.NoticeCommitter;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.escrow.spool.KeptFiles;
import org.tamberlane.node.Node;

/** The thread that writes and forwards {@link KeptNotices}. It shares nothing with the spool's, so it delays no win. */
public final class KeeperThread {
    private static final Logger LOG = LoggerFactory.getLogger(KeeperThread.class);
    private static final long TEND_NANOS = Duration.ofMillis(100).toNanos();

    /** The least time between writes, so that a flood is written in batches. */
    private static final Duration WRITE_GAP = Duration.ofMillis(2);

    private static final Duration LAST_WRITE_LIMIT = Duration.ofSeconds(2);

    private final KeptFiles files;
    private final KeptNotices notices;
    private final BooleanSupplier isSpoolFailing;
    private final Thread thread = Node.vitalThread("keeper").unstarted(this::run);
    private final AtomicBoolean writeIsDue = new AtomicBoolean();
    private volatile boolean forwards = true;
    private volatile boolean closed;
    private volatile boolean hasSavedAll;

    public KeeperThread(
            Path dataDir,
            List<NoticeCommitter> committers,
            BooleanSupplier isSpoolFailing,
            Supplier<Settings> settings,
            Meters meters)
            throws IOException {
        this.isSpoolFailing = isSpoolFailing;
        files = new KeptFiles(dataDir, new DiskFiles(), LOG);
        KeptNotices.Committers byShard = (notice, sender, ticket) -> {
            int shard = notice.bid().shard();
            if (shard < committers.size() && !committers.get(shard).isFull()) {
                committers.get(shard).submit(notice, sender, ticket);
            } else {
                sender.answer(ticket, NoticeOutcome.UNSAVED);
            }
        };
        notices = new KeptNotices(files, byShard, settings, meters, this::wake);
        thread.start();
    }

    public Keeper keeper() {
        return notices;
    }

    public long bytes() {
        return files.bytes();
    }

    /** What is left then waits for the next start. */
    public void stopForwarding() {
        forwards = false;
    }

    /** Call it once every notice has its outcome. */
    public void close() throws InterruptedException {
        closed = true;
        LockSupport.unpark(thread);
        if (!thread.join(LAST_WRITE_LIMIT) || !hasSavedAll) {
            LOG.error("Stopping with uncommitted events that the disk has not taken, which are lost");
        }
    }

    private void wake() {
        if (!writeIsDue.getAndSet(true)) {
            LockSupport.unpark(thread);
        }
    }

    private void run() {
        try {
            while (!closed) {
                tend();
                writeUntil(System.nanoTime() + TEND_NANOS);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        hasSavedAll = notices.saveForStop();
    }

    private void tend() {
        if (isSpoolFailing.getAsBoolean()) {
            files.makeRoomForWins(notices);
        }
        files.deleteSettled();
        if (forwards) {
            notices.tend(System.nanoTime());
        }
        notices.write(true);
    }

    private void writeUntil(long endNanos) throws InterruptedException {
        while (!closed && endNanos - System.nanoTime() > 0) {
            if (writeIsDue.getAndSet(false)) {
                notices.write(false);
                Thread.sleep(WRITE_GAP);
            } else {
                LockSupport.parkNanos(this, endNanos - System.nanoTime());
            }
        }
    }
}
