package org.tamberlane.escrow.spool;

import static org.tamberlane.escrow.spool.SegmentScan.BLOCK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.PackedNotices;
import org.tamberlane.escrow.notice.WinSums;
import org.tamberlane.escrow.spool.SpoolFiles.Output;

/**
 * A file of wins, from its first append until it is removed. Its copy has the same {@link SpoolRecords records} in the same
 * places, and gives what a bad sector takes. Several threads may use it, one at a time.
 */
final class Segment {
    /** A block is passed over when its file has failed this often. */
    static final int MOST_FAILED_READS = 3;

    private static final Pattern SET_ASIDE = Pattern.compile("\\.(\\d{1,18})-(\\d{1,18})\\.damaged$");

    /** As of the last read. */
    private enum Condition {
        SOUND,
        /** It was cut short, or has bytes that are no record. */
        DAMAGED,
        /** The disk would not give some of its records, and may yet. */
        PARTLY_READ,
        MISSING
    }

    /** The bytes from the first unreadable block to the end of the last. */
    private record Span(long from, long to) {
        static final Span ALL = new Span(0, Long.MAX_VALUE);

        boolean touches(int start, int end) {
            return start < to && end > from;
        }
    }

    final Path copy;
    final SumsFile sums;
    private final SpoolFolder folder;
    private final SpoolFiles files;
    /** The file's name until it is set aside. */
    private final Path plainFile;

    private volatile Path file;
    private volatile long length;
    /** The records outside it are on record. */
    private volatile Span owed = Span.ALL;

    private volatile BitSet wantedOfFile = new BitSet();
    private volatile BitSet wantedOfCopy = new BitSet();
    private volatile @Nullable WinSums unread;
    private volatile Condition condition = Condition.SOUND;
    private int failedReads;

    /** A new one, whose file the first append makes. */
    Segment(SpoolFolder folder, Path file) {
        this.folder = folder;
        this.file = file;
        files = folder.files;
        plainFile = file.resolveSibling(
                SET_ASIDE.matcher(file.getFileName().toString()).replaceFirst(""));
        copy = SpoolFolder.sibling(plainFile, SpoolFolder.COPY);
        sums = new SumsFile(files, SpoolFolder.sibling(plainFile, SpoolFolder.SUMS));
    }

    /** One that an earlier process left. */
    static Segment inherit(SpoolFolder folder, Path file) throws IOException {
        var segment = new Segment(folder, file);
        segment.length = folder.files.size(file);
        Matcher span = SET_ASIDE.matcher(file.toString());
        if (span.find()) {
            segment.owed = new Span(Long.parseLong(span.group(1)), Long.parseLong(span.group(2)));
            segment.failedReads = MOST_FAILED_READS;
        }
        segment.unread = segment.sums.read(segment.length, segment.owed::touches);
        return segment;
    }

    /** Whether the name is that of a segment which could be read only in part. */
    static boolean isSetAside(Path file) {
        return SET_ASIDE.matcher(file.toString()).find();
    }

    long length() {
        return length;
    }

    /** What the wins have reserved that it owes and no read has given, or null if that is not known. */
    @Nullable
    WinSums unread() {
        return unread;
    }

    /** Returns once the batches are on disk. */
    void append(List<List<Notice>> mixed) throws IOException {
        List<List<Notice>> batches = mixed.stream()
                .<List<Notice>>flatMap(batch -> PackedNotices.of(batch).byOldestReader().stream())
                .toList();
        List<ByteBuffer> records = batches.stream()
                .map(batch -> SpoolRecords.of(folder.shard, batch))
                .toList();
        int from = Math.toIntExact(length);
        try (Output output = files.open(file)) {
            length = writeDurably(output, records, from, from == 0);
        } catch (IOException e) {
            folder.room.make();
            throw e;
        }
        try {
            sums.append(from, records, batches);
        } catch (IOException e) {
            folder.log.debug("The next start must read {} before it can claim its money", file, e);
        }
        writeCopy(records, from);
    }

    private void writeCopy(List<ByteBuffer> records, int from) {
        try (Output output = folder.openCopy(copy)) {
            // A full disk may have given up its earlier part.
            writeDurably(output, records, from, from == 0 || files.size(copy) == 0);
            folder.noteCopy();
        } catch (IOException e) {
            folder.noteFailedCopy(copy, e);
        }
    }

    /** Returns where the records end. */
    private long writeDurably(Output output, List<ByteBuffer> records, long from, boolean isNew) throws IOException {
        long at = from;
        for (ByteBuffer record : records) {
            output.write(record, at);
            at += record.remaining();
        }
        output.sync();
        if (isNew) {
            folder.sync();
        }
        return at;
    }

    /** The wins that it still owes, of the records that are sound in its file or its copy. */
    List<Notice> read() throws IOException {
        var scan = new SegmentScan(files, file, copy, length);
        BitSet ofFile = scan.wantedOf(scan.file);
        BitSet ofCopy = scan.wantedOf(scan.copy);
        IOException failure = scan.failure();
        if (failure != null && !(ofFile.isEmpty() && ofCopy.isEmpty())) {
            requireEnough(failure, scan);
            wantedOfFile = ofFile;
            wantedOfCopy = ofCopy;
            var starts = new BitSet();
            scan.batches.forEach(batch -> starts.set(batch.start()));
            unread = sums.read(length, (start, end) -> owed.touches(start, end) && !starts.get(start));
            condition = Condition.PARTLY_READ;
        } else {
            unread = WinSums.NONE;
            condition = scan.isWhole() ? Condition.SOUND : Condition.DAMAGED;
            lookAfterFiles(scan);
        }
        List<Notice> wins = new ArrayList<>();
        for (SegmentScan.Batch batch : scan.batches) {
            if (owed.touches(batch.start(), batch.end())) {
                wins.addAll(batch.wins().unpack());
            }
        }
        return wins;
    }

    /** Blocks that keep failing are passed over, unless the whole disk is failing. */
    private void requireEnough(IOException failure, SegmentScan scan) throws IOException {
        if (++failedReads < MOST_FAILED_READS) {
            throw failure;
        }
        if (scan.batches.isEmpty()) {
            folder.probe();
        }
        folder.log.error("Some blocks of {} can't be read, and will be tried again: {}", file, failure.toString());
    }

    /** After a read that has given all there is. */
    private void lookAfterFiles(SegmentScan scan) {
        IOException failure = scan.failure();
        int copied = scan.copy.bytes().limit();
        int uncopied = scan.file.bytes().limit() - copied;
        if (scan.file.isMissing()) {
            condition = Condition.MISSING;
            if (!scan.isWhole()) {
                folder.log.error(
                        "{} has gone before its wins were forwarded; stop this bidder, and put it back under an unused number",
                        file);
            }
        } else if (failure != null) {
            folder.log.warn(
                    "Some blocks of {} or its copy can't be read, and no win is lost: {}", file, failure.toString());
        } else if (uncopied > 0) {
            // A crash or a full disk came between the two writes, or an older build made no copy.
            writeCopy(List.of(scan.file.bytes().slice(copied, uncopied)), copied);
        }
    }

    /**
     * A damaged segment is only set aside, and a missing one is left alone, as it may have come back. Returns false for one
     * that was only partly read, which stays in the spool.
     */
    boolean remove() {
        if (condition == Condition.PARTLY_READ) {
            keepUnread();
            return false;
        }
        try {
            files.delete(sums.path());
            files.delete(copy);
            if (condition == Condition.DAMAGED) {
                setAside("");
                folder.log.warn(
                        "Part of {} is unreadable, as after a crash in mid-write; the rest has been forwarded", file);
            } else if (condition == Condition.SOUND) {
                files.delete(file);
            }
        } catch (IOException e) {
            folder.log.error("Cannot remove {}, whose wins have been forwarded: {}", file, e.toString());
        }
        return true;
    }

    /** The file's name tells the next process which bytes are still owed. */
    private void keepUnread() {
        var blocks = (BitSet) wantedOfFile.clone();
        blocks.or(wantedOfCopy);
        owed = new Span((long) blocks.nextSetBit(0) * BLOCK_BYTES, (long) blocks.length() * BLOCK_BYTES);
        try {
            setAside("." + owed.from + "-" + owed.to);
        } catch (IOException e) {
            folder.log.error("Cannot rename {}, so the next start forwards more of it again: {}", file, e.toString());
        }
    }

    private void setAside(String span) throws IOException {
        Path aside = Path.of(plainFile + span + ".damaged");
        files.move(file, aside);
        file = aside;
    }

    /** Whether a segment that was only partly read is worth another read, which also notices that its file has gone. */
    boolean isMended() {
        return givesAnyOf(wantedOfFile, file) || givesAnyOf(wantedOfCopy, copy);
    }

    private boolean givesAnyOf(BitSet blocks, Path path) {
        BitSet unreadable = SegmentScan.Blocks.of(files, path, length).unreadable();
        return blocks.stream().anyMatch(block -> !unreadable.get(block));
    }
}
