package org.tamberlane.bidder.notice;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A record of a spool's files is a mark that names the format, a length, a CRC-32C and a payload. The mark lets a reader
 * find the records that follow a damaged one.
 */
final class SpoolRecords {
    static final int HEADER_BYTES = 3 * Integer.BYTES;

    private static final int MARK_VERSION_1 = 0x544E5301;

    private SpoolRecords() {}

    static ByteBuffer of(byte[] payload) {
        return ByteBuffer.allocate(HEADER_BYTES + payload.length)
                .putInt(MARK_VERSION_1)
                .putInt(payload.length)
                .putInt(checksum(payload))
                .put(payload)
                .flip();
    }

    /** Null unless a sound record starts there. */
    static byte @Nullable [] payloadAt(ByteBuffer all, int at) {
        int start = at + HEADER_BYTES;
        if (start > all.limit() || all.getInt(at) != MARK_VERSION_1) {
            return null;
        }
        int length = all.getInt(at + Integer.BYTES);
        if (length <= 0 || length > all.limit() - start) {
            return null;
        }
        var payload = new byte[length];
        all.get(start, payload);
        return checksum(payload) == all.getInt(at + 2 * Integer.BYTES) ? payload : null;
    }

    private static int checksum(byte[] payload) {
        var crc = new CRC32C();
        crc.update(payload);
        return (int) crc.getValue();
    }
}
