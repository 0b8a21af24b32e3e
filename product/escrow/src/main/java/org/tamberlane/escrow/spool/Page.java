package org.tamberlane.escrow.spool;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.spool.SpoolFiles.Output;
import org.tamberlane.escrow.spool.SpoolThreads.Job;

/**
 * A file of recent wins and its copy, laid out as a {@link Segment}'s. The first writer owns it. The file is synced as often
 * as the disk allows, which saves its wins from a loss of power. That is a job of its own, so that no write waits for a sync.
 */
final class Page {
    /** An unsynced copy matters only if power and a sector are lost together, so it takes few of the file's turns to sync. */
    private static final long COPY_SYNC_MILLIS = 100;

    final long number;
    private final SpoolFolder folder;
    private final SpoolThreads threads;
    private final OpenFile file;
    private final Path copyPath;
    private @Nullable OpenFile copy;
    private long length;
    private volatile boolean removed;

    Page(long number, SpoolFolder folder, SpoolThreads threads) throws IOException {
        this.number = number;
        this.folder = folder;
        this.threads = threads;
        Path path = folder.fileOf(number, SpoolFolder.PAGE);
        copyPath = SpoolFolder.sibling(path, SpoolFolder.COPY);
        file = new OpenFile(path, folder.files.open(path), 0);
    }

    void append(ByteBuffer record) throws IOException {
        file.write(record, length);
        try {
            if (copy == null) {
                copy = new OpenFile(copyPath, folder.openCopy(copyPath), COPY_SYNC_MILLIS);
            }
            copy.write(record, length);
            folder.noteCopy();
        } catch (IOException e) {
            folder.noteFailedCopy(copyPath, e);
        }
        length += record.remaining();
    }

    void remove() {
        removed = true;
        if (copy != null) {
            copy.remove();
        }
        file.remove();
    }

    private final class OpenFile {
        private final Path path;
        private final Output output;
        private final long syncAfterMillis;
        private final AtomicBoolean awaitsSync = new AtomicBoolean();
        private boolean hasSyncs;
        /** The syncing thread's own. */
        private boolean isNamed;

        OpenFile(Path path, Output output, long syncAfterMillis) {
            this.path = path;
            this.output = output;
            this.syncAfterMillis = syncAfterMillis;
        }

        void write(ByteBuffer record, long position) throws IOException {
            output.write(record, position);
            if (folder.firstWrites.syncHangs()) {
                folder.firstWrites.noteFailedSync("an earlier sync has not ended");
            } else if (!awaitsSync.getAndSet(true)) {
                hasSyncs = true;
                threads.run(Job.SYNC_PAGES, syncAfterMillis, this::sync);
            }
        }

        private void sync() {
            awaitsSync.set(false);
            if (removed) {
                return;
            }
            try {
                output.sync();
                if (!isNamed) {
                    folder.sync();
                    isNamed = true;
                }
                folder.firstWrites.noteSync();
            } catch (IOException e) {
                folder.firstWrites.noteFailedSync(e.toString());
            }
        }

        void remove() {
            try {
                folder.files.delete(path);
            } catch (IOException e) {
                folder.log.debug("{} stays, for the next start to forward again", path, e);
            }
            if (!hasSyncs) {
                close();
                return;
            }
            // Closing waits for a sync that is under way, and writes must not.
            folder.firstWrites.awaitingClose.incrementAndGet();
            threads.run(Job.SYNC_PAGES, 0, () -> {
                close();
                folder.firstWrites.awaitingClose.decrementAndGet();
            });
        }

        private void close() {
            try {
                output.close();
            } catch (IOException e) {
                folder.log.debug("Cannot close {}", path, e);
            }
        }
    }
}
