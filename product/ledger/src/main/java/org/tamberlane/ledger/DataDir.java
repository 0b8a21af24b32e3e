package org.tamberlane.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.tamberlane.command.UserError;
import org.tamberlane.consensus.storage.Durable;
import org.tamberlane.node.Node;

/** The layout of a ledger node's data folder. */
public record DataDir(Path root) {
    private static final int FORMAT = 1;

    public Path log() {
        return root.resolve("log");
    }

    public Path wins(int shard) {
        return root.resolve("wins-" + shard);
    }

    public Path history(int shard) {
        return root.resolve("history-" + shard);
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
        Durable.sync(root.resolve(".."));
    }

    /** Passes a folder that is missing or unused, and changes nothing. */
    void requireLayout(int shards) throws IOException {
        String layout = layout(shards);
        String found = hasLayout() ? Files.readString(layoutFile()).strip() : layout;
        if (!found.equals(layout)) {
            throw new UserError(
                    "shards: %s was written with %s, and this node would use %s".formatted(root, found, layout));
        }
    }

    private boolean hasLayout() throws IOException {
        return Files.exists(layoutFile()) && Files.size(layoutFile()) > 0;
    }

    private Path layoutFile() {
        return root.resolve("layout");
    }

    private static String layout(int shards) {
        return "format " + FORMAT + ", shards " + shards;
    }
}
