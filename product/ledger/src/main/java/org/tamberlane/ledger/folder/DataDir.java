package org.tamberlane.ledger.folder;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.command.UserError;
import org.tamberlane.consensus.storage.Durable;
import org.tamberlane.consensus.storage.Lookups;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.node.Node;

/** The layout of a ledger node's data folder. */
public record DataDir(Path root) {
    /** The folder's own version, which is not that of the shards in it. Their number follows. */
    private static final String LAYOUT = "format 1, shards ";

    public Path log() {
        return root.resolve("log");
    }

    public Path wins(int shard) {
        return root.resolve("wins-" + shard);
    }

    public Path history(int shard) {
        return root.resolve("history-" + shard);
    }

    /** Keeps the clocks that the operator was shown at {@code ledger init} or {@code ledger restore}. */
    public void saveInitClocks(ClockReading clocks) throws IOException {
        var out = new WireWriter();
        clocks.write(out);
        Files.write(initClocksFile(), out.toBytes());
        Durable.sync(initClocksFile());
        Durable.sync(root);
    }

    /** Null unless one of those commands prepared this folder. */
    @Nullable
    public ClockReading initClocks() throws IOException {
        return Lookups.exists(initClocksFile())
                ? ClockReading.read(new WireReader(Files.readAllBytes(initClocksFile())))
                : null;
    }

    public void requireUnused() {
        if (Files.exists(log()) || Files.exists(wins(0))) {
            throw new UserError(root + " already holds a ledger. To discard it, stop the node and empty the folder");
        }
    }

    /** Records what the folder's contents depend on, or checks that it has not changed. */
    public void claim(int shards) throws IOException {
        Node.createDataDir(root);
        if (!hasLayout()) {
            Files.writeString(layoutFile(), layout(shards));
            Durable.sync(layoutFile());
        }
        requireLayout(shards);
        Files.createDirectories(log());
        Durable.sync(root);
        // Otherwise this user has not made the folder, which may be a volume on a read-only root.
        Path above = root.resolve("..");
        if (Files.isReadable(above) && Files.isWritable(above)) {
            Durable.sync(above);
        }
    }

    /** Passes a folder that is missing or unused, and changes nothing. */
    public void requireLayout(int shards) throws IOException {
        String found = hasLayout() ? Files.readString(layoutFile()).strip() : layout(shards);
        if (!found.startsWith(LAYOUT)) {
            throw new UserError("data_dir: %s has a layout that this release does not know: %s".formatted(root, found));
        }
        if (!found.equals(layout(shards))) {
            throw new UserError(
                    "shards: is %d, and the ledger in %s was founded with %s. That can't change, so set it back"
                            .formatted(shards, root, found.substring(LAYOUT.length())));
        }
    }

    private boolean hasLayout() throws IOException {
        return Lookups.size(layoutFile()) > 0;
    }

    private Path initClocksFile() {
        return root.resolve("init-clocks");
    }

    private Path layoutFile() {
        return root.resolve("layout");
    }

    private static String layout(int shards) {
        return LAYOUT + shards;
    }
}
