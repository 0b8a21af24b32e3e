package org.tamberlane.escrow.spool;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.PackedNotices;

/** One reading of a file and its copy. Each record is taken from whichever has it sound. */
final class SegmentScan {
    static final int BLOCK_BYTES = 4096;

    record Batch(int start, int end, PackedNotices wins) {}

    /** The failure is that of the last unreadable block. */
    record Blocks(
            boolean isMissing,
            ByteBuffer bytes,
            BitSet unreadable,
            @Nullable IOException failure) {
        /** If the file can't even be looked at, all of the {@code length} that it should have counts as unreadable. */
        static Blocks of(SpoolFiles files, Path file, long length) {
            try {
                return read(files, file, ByteBuffer.allocate(Math.toIntExact(files.size(file))));
            } catch (NoSuchFileException _) {
                return new Blocks(true, ByteBuffer.allocate(0), new BitSet(), null);
            } catch (IOException e) {
                var unreadable = new BitSet();
                unreadable.set(0, (int) Math.ceilDiv(length, BLOCK_BYTES));
                return new Blocks(false, ByteBuffer.allocate(0), unreadable, e);
            }
        }

        private static Blocks read(SpoolFiles files, Path file, ByteBuffer all) {
            try {
                files.read(file, all.duplicate(), 0);
                return new Blocks(false, all, new BitSet(), null);
            } catch (IOException _) {
                return readByBlocks(files, file, all);
            }
        }

        private static Blocks readByBlocks(SpoolFiles files, Path file, ByteBuffer all) {
            var unreadable = new BitSet();
            IOException failure = null;
            for (int at = 0; at < all.limit(); at += BLOCK_BYTES) {
                try {
                    files.read(file, all.slice(at, Math.min(BLOCK_BYTES, all.limit() - at)), at);
                } catch (IOException e) {
                    unreadable.set(at / BLOCK_BYTES);
                    failure = e;
                }
            }
            return new Blocks(false, all, unreadable, failure);
        }
    }

    final Blocks file;
    final Blocks copy;
    final List<Batch> batches = new ArrayList<>();

    /** The blocks with bytes that are in no sound record. */
    private final BitSet gaps = new BitSet();

    /** @throws IOException if a record is of a later version, which must not be given up */
    SegmentScan(SpoolFiles files, Path filePath, Path copyPath, long length) throws IOException {
        file = Blocks.of(files, filePath, length);
        copy = Blocks.of(files, copyPath, length);
        long end = Math.max(length, Math.max(file.bytes.limit(), copy.bytes.limit()));
        for (int at = 0; at < end; ) {
            byte[] payload = SpoolRecords.payloadAt(file.bytes, at);
            payload = payload == null ? SpoolRecords.payloadAt(copy.bytes, at) : payload;
            PackedNotices wins = payload == null ? null : SpoolRecords.winsIn(payload);
            if (payload == null || wins == null) {
                gaps.set(at++ / BLOCK_BYTES);
            } else {
                batches.add(new Batch(at, at + SpoolRecords.HEADER_BYTES + payload.length, wins));
                at = batches.getLast().end;
            }
        }
    }

    /** False if it was cut short, or has bytes that are no record. */
    boolean isWhole() {
        return gaps.isEmpty();
    }

    /** The blocks of one of the two that the disk would not give, and that may hold a record which is still missing. */
    BitSet wantedOf(Blocks side) {
        var wanted = (BitSet) side.unreadable.clone();
        wanted.and(gaps);
        return wanted;
    }

    @Nullable
    IOException failure() {
        return file.failure != null ? file.failure : copy.failure;
    }
}
