package org.tamberlane.consensus.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * One of Ratis's segment files: a header, entries of a length, a body and a checksum, and then zeros. A torn write was never
 * acknowledged, and it leaves zeros where it did not reach. A bad entry that was written whole may have been acknowledged.
 */
final class SegmentBytes {
    private static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);
    private static final int SECTOR_BYTES = 512;
    private static final int MOST_LENGTH_BYTES = 4;

    private final byte[] bytes;

    /** Only zeros follow. */
    private int written;

    private int soundEntries;
    private int soundBytes;
    private int lastSoundAt;

    SegmentBytes(byte[] bytes) {
        this.bytes = bytes;
        written = bytes.length;
        while (written > 0 && bytes[written - 1] == 0) {
            written--;
        }
        if (Arrays.equals(HEADER, Arrays.copyOf(bytes, HEADER.length))) {
            for (soundBytes = HEADER.length; isSound(soundBytes); soundBytes = endOf(soundBytes)) {
                lastSoundAt = soundBytes;
                soundEntries++;
            }
        }
    }

    /** How many come before the first that is not. */
    int soundEntries() {
        return soundEntries;
    }

    int soundBytes() {
        return soundBytes;
    }

    Optional<TermIndex> lastSoundEntry() throws IOException {
        if (soundEntries == 0) {
            return Optional.empty();
        }
        var in = new ByteArrayInputStream(bytes, lastSoundAt, soundBytes - lastSoundAt);
        return Optional.of(TermIndex.valueOf(LogEntryProto.parseDelimitedFrom(in)));
    }

    /** Whether anything but zeros follows the sound entries. */
    boolean hasMore() {
        return soundBytes < written;
    }

    /** Whether what follows them can't be a torn write. The header is synced before any entry is written. */
    boolean isDamaged() {
        if (soundBytes == 0) {
            return written > HEADER.length;
        }
        boolean wasWhole = hasMore() && (endOf(soundBytes) <= written || endsWithSoundEntryAfter(soundBytes));
        return wasWhole && !hasUnwrittenSectorFrom(soundBytes);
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
