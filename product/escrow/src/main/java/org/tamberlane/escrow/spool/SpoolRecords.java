package org.tamberlane.escrow.spool;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.PackedNotices;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.NewerFormatException;

/**
 * A record of a spool's files is a mark that names the format, a length, a CRC-32C and a payload. The mark lets a reader
 * find the records that follow a damaged one.
 */
public final class SpoolRecords {
    public static final int HEADER_BYTES = 3 * Integer.BYTES;

    private static final int MARK_VERSION_1 = 0x544E5301;

    private SpoolRecords() {}

    /** A {@code Notices} message. Packed wins stay as they are, which costs only a copy. */
    static ByteBuffer of(int shard, List<Notice> wins) {
        return of(Wire.encodeForSpool(new Notices(shard, 0, wins)));
    }

    /**
     * Null if it is no such message.
     *
     * @throws IOException if only a later version can read it
     */
    public static @Nullable PackedNotices winsIn(byte[] payload) throws IOException {
        try {
            return Wire.decode(payload) instanceof Notices batch ? batch.notices() : null;
        } catch (NewerFormatException e) {
            throw new IOException(e.getMessage(), e);
        } catch (MalformedException _) {
            return null;
        }
    }

    static ByteBuffer of(byte[] payload) {
        return ByteBuffer.allocate(HEADER_BYTES + payload.length)
                .putInt(MARK_VERSION_1)
                .putInt(payload.length)
                .putInt(checksum(payload))
                .put(payload)
                .flip();
    }

    /** Null unless a sound record starts there. */
    public static byte @Nullable [] payloadAt(ByteBuffer all, int at) {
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
