package org.tamberlane.consensus.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Syncs a folder in which Ratis creates and renames files without doing so. Costs one stat when nothing changed. */
public final class FolderSync {
    /** Two changes within one tick of the file system's clock show the same time, so a new time stays suspect. */
    private static final long SUSPECT_NANOS = Duration.ofMillis(50).toNanos();

    private final Path folder;
    private @Nullable FileTime modified;
    private long firstSeenNanos;
    private boolean settled;
    private volatile long lastSyncNanos;

    public FolderSync(Path folder) {
        this.folder = folder;
    }

    public synchronized void syncIfChanged() throws IOException {
        FileTime now = Files.getLastModifiedTime(folder);
        if (!now.equals(modified)) {
            modified = now;
            firstSeenNanos = System.nanoTime();
            settled = false;
        }
        if (!settled) {
            long startNanos = System.nanoTime();
            Durable.sync(folder);
            settled = startNanos - firstSeenNanos > SUSPECT_NANOS;
            lastSyncNanos = System.nanoTime() - startNanos;
        }
    }

    Duration lastSync() {
        return Duration.ofNanos(lastSyncNanos);
    }
}
