package org.tamberlane.consensus.storage;

import java.nio.ByteBuffer;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * The file that Ratis appends to: a header, entries of a length, a body and a checksum, and then zeros. Ratis cuts it at
 * the first bad entry, whatever the cause. A torn write was never acknowledged, and it leaves zeros where it did not
 * reach. A bad entry that was written whole may have been acknowledged.
 */
final class OpenSegment {
    private static final int HEADER_BYTES = 8;
    private static final int SECTOR_BYTES = 512;
    private static final int MOST_LENGTH_BYTES = 4;

    private final byte[] bytes;

    /** Only zeros follow. */
    private int written;

    OpenSegment(byte[] bytes) {
        this.bytes = bytes;
        written = bytes.length;
        while (written > 0 && bytes[written - 1] == 0) {
            written--;
        }
    }

    /** How many entries come before one that is damaged. Empty if none is, or if that could be a torn write. */
    OptionalInt entriesBeforeDamage() {
        int entries = 0;
        int at = HEADER_BYTES;
        for (; isSound(at); at = endOf(at)) {
            entries++;
        }
        boolean wasWhole = at < written && (endOf(at) <= written || endsWithSoundEntryAfter(at));
        return wasWhole && !hasUnwrittenSectorFrom(at) ? OptionalInt.of(entries) : OptionalInt.empty();
    }

    /** The bad entry's length may be what is damaged. A checksum may end in zeros. */
    private boolean endsWithSoundEntryAfter(int bad) {
        return IntStream.range(bad + 1, written)
                .anyMatch(at -> endOf(at) >= written && endOf(at) <= written + Integer.BYTES && isSound(at));
    }

    /** A disk may write the sectors of one append in any order. */
    private boolean hasUnwrittenSectorFrom(int start) {
        for (int at = start, end; at < written; at = end) {
            end = Math.min(bytes.length, (at / SECTOR_BYTES + 1) * SECTOR_BYTES);
            if (IntStream.range(at, end).allMatch(each -> bytes[each] == 0)) {
                return true;
            }
        }
        return false;
    }

    private boolean isSound(int at) {
        if (at >= written || bytes[at] == 0 || endOf(at) > bytes.length) {
            return false;
        }
        int checksumAt = endOf(at) - Integer.BYTES;
        var crc = new CRC32C();
        crc.update(bytes, at, checksumAt - at);
        return (int) crc.getValue() == ByteBuffer.wrap(bytes).getInt(checksumAt);
    }

    /** By the entry's own length, which is a varint. */
    private int endOf(int at) {
        int length = 0;
        for (int i = 0; i < MOST_LENGTH_BYTES && at + i < bytes.length; i++) {
            length |= (bytes[at + i] & 0x7f) << (7 * i);
            if (bytes[at + i] >= 0) {
                return at + i + 1 + length + Integer.BYTES;
            }
        }
        return Integer.MAX_VALUE;
    }
}
