package org.tamberlane.escrow.spool;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.Notice;

/** Writes the wins that the ledger has refused to files, which the next start reads, or this process after a day. One thread uses it. */
final class RefusedWins {
    private static final long FULL_BYTES = 1 << 20;

    private final SpoolFolder folder;
    private final RandomGenerator random;
    private final Consumer<Segment> onOpened;
    private @Nullable Segment open;

    RefusedWins(SpoolFolder folder, RandomGenerator random, Consumer<Segment> onOpened) {
        this.onOpened = onOpened;
        this.folder = folder;
        this.random = random;
    }

    /** Adds no more to this one. */
    void close(Segment segment) {
        open = segment.equals(open) ? null : open;
    }

    /** Returns once they are on disk. */
    void keep(List<Notice> wins) throws IOException {
        if (open == null || open.length() >= FULL_BYTES) {
            Path file = folder.path.resolve(new UUID(random.nextLong(), random.nextLong()) + SpoolFolder.REFUSED);
            open = new Segment(folder, file);
            folder.log.warn("The ledger refuses spooled wins. {} keeps them, to be offered again", file);
            onOpened.accept(open);
        }
        try {
            open.append(List.of(wins));
        } catch (IOException e) {
            // Its last sector may be dead. An empty one is tried again, or a full disk would gain a file at each try.
            open = open.length() == 0 ? open : null;
            throw e;
        }
    }
}
