package org.tamberlane.consensus.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.tamberlane.consensus.gate.Origin;

/**
 * Keeps a disk's {@link Origin}. It lies beside the folder of the logs, as it also speaks for what was made from them.
 * No peer can say which history this disk has, so it is kept twice, each time with a checksum.
 *
 * @param logs the folder of every {@link ShardFolder}
 */
public record OriginFile(Path logs) {
    /** The origin is written before any log, so logs without one are those of a build that had no origins. */
    public Origin read() throws IOException {
        List<Path> present = new ArrayList<>();
        for (Path file : files()) {
            if (Lookups.exists(file)) {
                present.add(file);
            }
        }
        if (present.isEmpty()) {
            return Lookups.exists(new ShardFolder(logs, 0).root()) ? Origin.UNNAMED : Origin.BLANK;
        }
        IOException unreadable = null;
        for (Path file : present) {
            try {
                byte[] bytes = Files.readAllBytes(file);
                byte[] content = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
                if (content.length > 0 && Arrays.equals(bytes, withChecksum(content))) {
                    return Origin.decode(content);
                }
            } catch (AccessDeniedException e) {
                throw e;
            } catch (IOException e) {
                unreadable = e;
            }
        }
        throw new IOException(
                files().getFirst() + " is damaged, and has no sound copy."
                        + " Copy it from another node of the same ledger, or empty the data folder",
                unreadable);
    }

    public void write(Origin origin) throws IOException {
        Path draft = Files.createDirectories(logs).resolveSibling("origin.unfinished");
        for (Path file : files()) {
            Durable.replace(file, draft, withChecksum(origin.encode()));
            Durable.sync(logs.resolve(".."));
        }
    }

    private List<Path> files() {
        return List.of(logs.resolveSibling("origin"), logs.resolveSibling("origin.copy"));
    }

    private static byte[] withChecksum(byte[] content) {
        var crc = new CRC32C();
        crc.update(content);
        return ByteBuffer.allocate(content.length + Integer.BYTES)
                .put(content)
                .putInt((int) crc.getValue())
                .array();
    }
}
