package org.tamberlane.consensus.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.tamberlane.consensus.gate.Origin;

/**
 * Keeps a disk's {@link Origin}. It lies beside the folder of the logs, as it also speaks for what was made from them.
 *
 * @param logs the folder of every {@link ShardFolder}
 */
public record OriginFile(Path logs) {
    /** The origin is written before any log, so logs without one are those of a build that had no origins. */
    public Origin read() throws IOException {
        if (Files.exists(file())) {
            byte[] bytes = Files.readAllBytes(file());
            try {
                return Origin.decode(bytes);
            } catch (IOException e) {
                throw new IOException(
                        file() + " is damaged. Copy it from another node of the same ledger, or empty the data folder",
                        e);
            }
        }
        return new ShardFolder(logs, 0).exists() ? Origin.UNNAMED : Origin.BLANK;
    }

    public void write(Origin origin) throws IOException {
        Path draft = Files.createDirectories(logs).resolveSibling("origin.unfinished");
        Durable.sync(Files.write(draft, origin.encode()));
        Files.move(draft, file(), StandardCopyOption.ATOMIC_MOVE);
        Durable.sync(logs.resolve(".."));
    }

    private Path file() {
        return logs.resolveSibling("origin");
    }
}
