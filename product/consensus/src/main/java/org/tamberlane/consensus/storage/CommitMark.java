package org.tamberlane.consensus.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * An entry that is known to be committed, so that a replica can replay its log before there is a leader to say so. It is
 * never synced: a mark that is old, torn or missing only leaves more to replay afterwards.
 */
public record CommitMark(Path file) {
    private static final int POSITION_BYTES = 2 * Long.BYTES;

    public void write(TermIndex entry) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(POSITION_BYTES + Integer.BYTES);
        bytes.putLong(entry.getTerm()).putLong(entry.getIndex()).putInt(checksum(bytes));
        Files.write(file, bytes.array(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    public Optional<TermIndex> read() throws IOException {
        if (Lookups.size(file) != POSITION_BYTES + Integer.BYTES) {
            return Optional.empty();
        }
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
        return bytes.getInt(POSITION_BYTES) == checksum(bytes)
                ? Optional.of(TermIndex.valueOf(bytes.getLong(), bytes.getLong()))
                : Optional.empty();
    }

    private static int checksum(ByteBuffer bytes) {
        var crc = new CRC32C();
        crc.update(bytes.slice(0, POSITION_BYTES));
        return (int) crc.getValue();
    }
}
