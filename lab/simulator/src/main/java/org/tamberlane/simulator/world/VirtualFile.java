package org.tamberlane.simulator.world;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.PackedNotices;
import org.tamberlane.escrow.spool.SpoolRecords;

/** A file's bytes, of which some may be unsynced, unreadable or garbled. */
final class VirtualFile {
    private static final int SECTOR_BYTES = 512;
    /** The kernel writes a file back by itself after this long. */
    private static final long WRITE_BACK_MILLIS = 35_000;

    private byte[] bytes = new byte[0];
    private int size;
    private int syncedSize;
    private long writtenMillis;

    /** The start of the sector that fails reads and writes, or -1. */
    private int badAt = -1;

    private boolean isGarbled;

    /** What was written to it, for the checks. */
    private final List<Notice> wins = new ArrayList<>();

    private int winsEnd;

    int size() {
        return size;
    }

    void write(ByteBuffer from, int count, int position, long nowMillis) throws IOException {
        requireSound(position, position + count);
        if (position + count > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(position + count, 2 * bytes.length));
        }
        from.get(from.position(), bytes, position, count);
        size = Math.max(size, position + count);
        syncedSize = Math.min(syncedSize, position);
        writtenMillis = nowMillis;
    }

    void read(ByteBuffer into, int position) throws IOException {
        int count = Math.clamp(size - position, 0, into.remaining());
        requireSound(position, position + count);
        into.put(bytes, Math.min(position, size), count);
    }

    private void requireSound(int from, int to) throws IOException {
        if (badAt >= 0 && from < badAt + SECTOR_BYTES && to > badAt) {
            throw new IOException("Input/output error");
        }
    }

    void sync() {
        syncedSize = size;
    }

    /** What is unsynced may be cut short anywhere, and have a hole. */
    void losePower(SplittableRandom random, long nowMillis) {
        int before = size;
        if (syncedSize < size && nowMillis - writtenMillis < WRITE_BACK_MILLIS) {
            size = random.nextBoolean() ? size : random.nextInt(syncedSize, size);
            Arrays.fill(bytes, size, before, (byte) 0);
            if (syncedSize < size && random.nextBoolean()) {
                int from = random.nextInt(syncedSize, size);
                Arrays.fill(bytes, from, random.nextInt(from, size) + 1, (byte) 0);
            }
            if (!isGarbled) {
                wins.clear();
                winsEnd = 0;
            }
        }
        sync();
    }

    /** Whether the other has all of this file's bytes for good, and neither has been harmed. */
    boolean isBackedBy(VirtualFile other) {
        return isUnharmed()
                && other.isUnharmed()
                && other.syncedSize == size
                && Arrays.equals(bytes, 0, size, other.bytes, 0, size);
    }

    boolean hasHiddenSector() {
        return badAt >= 0;
    }

    /** For a file of sums: where the last record ends that it tells of without a gap. */
    int summedBytes() {
        ByteBuffer all = ByteBuffer.wrap(bytes, 0, size);
        int end = 0;
        byte[] payload;
        for (int at = 0;
                (payload = SpoolRecords.payloadAt(all, at)) != null;
                at += SpoolRecords.HEADER_BYTES + payload.length) {
            ByteBuffer place = ByteBuffer.wrap(payload);
            end = place.getInt() == end ? place.getInt() : end;
        }
        return end;
    }

    boolean isUnharmed() {
        return size > 0 && badAt < 0 && !isGarbled;
    }

    int anySector(SplittableRandom random) {
        return random.nextInt(size) / SECTOR_BYTES * SECTOR_BYTES;
    }

    /** The sector fails until it is {@link #mend mended}. */
    void hide(int sector) {
        badAt = sector;
    }

    /** Its bytes are lost for good, though reads may succeed. */
    void garble(int sector) {
        var _ = wins();
        Arrays.fill(bytes, sector, Math.min(size, sector + SECTOR_BYTES), (byte) 0);
        isGarbled = true;
    }

    void mend() {
        badAt = -1;
    }

    List<Notice> wins() {
        ByteBuffer all = ByteBuffer.wrap(bytes, 0, size);
        for (int at = winsEnd; at < size; ) {
            byte[] payload = SpoolRecords.payloadAt(all, at);
            if (payload == null) {
                at++;
            } else {
                wins.addAll(winsIn(payload));
                at += SpoolRecords.HEADER_BYTES + payload.length;
                winsEnd = at;
            }
        }
        return wins;
    }

    private static List<Notice> winsIn(byte[] payload) {
        try {
            PackedNotices packed = SpoolRecords.winsIn(payload);
            return packed == null ? List.of() : packed.unpack();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
