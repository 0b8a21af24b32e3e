package org.tamberlane.bidder.notice;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.PackedNotices;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.NewerFormatException;

/**
 * One shard's uncommitted wins, on this bidder's disk, in a file for each segment. Several threads may use it, each on
 * another segment, and none waits for another's disk access.
 *
 * <p>A record is a mark that names the format, a length, a CRC-32C, and a {@code Notices} message. The mark lets a
 * reader find the records that follow a damaged one. The pages of recent wins have the same records.
 */
final class Spool {
    /** {@link FileChannel#read(ByteBuffer, long)}, which a test can make fail. */
    interface Reader {
        int read(FileChannel file, ByteBuffer into, long position) throws IOException;
    }

    private enum Condition {
        SOUND,
        /** It was cut short, or has bytes that are no record. */
        DAMAGED,
        /** The disk would not give some of its blocks, and may yet. */
        PARTLY_READ,
        MISSING
    }

    /** The bytes from the first unreadable block to the end of the last. */
    private record Span(long from, long to) {
        static final Span ALL = new Span(0, Long.MAX_VALUE);
    }

    /** Unreadable blocks are zeros, and the failure is that of the last. */
    private record Blocks(
            ByteBuffer bytes, BitSet unreadable, @Nullable IOException failure) {}

    private static final class Segment {
        volatile Path file;
        /** The records outside it are on record. */
        volatile Span owed = Span.ALL;

        volatile BitSet unreadable = new BitSet();
        final AtomicLong length;
        volatile Condition condition = Condition.SOUND;
        final AtomicInteger failedReads = new AtomicInteger();

        Segment(Path file, long length) {
            this.file = file;
            this.length = new AtomicLong(length);
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(Spool.class);
    private static final int MARK_VERSION_1 = 0x544E5301;
    private static final int HEADER_BYTES = 3 * Integer.BYTES;
    private static final String SUFFIX = ".spool";
    private static final String PAGE_SUFFIX = ".recent";
    private static final Pattern SET_ASIDE = Pattern.compile("\\.(\\d{1,18})-(\\d{1,18})\\.damaged$");
    private static final int BLOCK_BYTES = 4096;
    private static final int PROBE_BYTES = 16 * BLOCK_BYTES;

    /** A block is passed over when its file has failed this often. */
    static final int MOST_FAILED_READS = 3;

    private final int shard;
    private final Reader reader;
    private final Path folder;
    private final int inherited;

    /** Their numbers count from 1, whatever their files are called. */
    private final Map<Long, Segment> segments = new ConcurrentHashMap<>();

    private long lastInheritedFile;

    Spool(int shard, Path dataDir) throws IOException {
        this(shard, dataDir, FileChannel::read);
    }

    Spool(int shard, Path dataDir, Reader reader) throws IOException {
        this.reader = reader;
        this.shard = shard;
        folder = Files.createDirectories(dataDir.resolve("notices-" + shard));
        sync(dataDir);
        List<Path> pages = new ArrayList<>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.sorted().toList()) {
                String name = file.getFileName().toString();
                if (!name.endsWith(PAGE_SUFFIX) && name.matches("\\d{18}\\..*")) {
                    lastInheritedFile = Long.parseLong(name.substring(0, 18));
                }
                if (name.endsWith(SUFFIX) || SET_ASIDE.matcher(name).find()) {
                    inherit(file);
                } else if (name.endsWith(PAGE_SUFFIX)) {
                    pages.add(file);
                }
            }
        }
        for (Path page : pages) {
            inherit(Files.move(page, fileOf(++lastInheritedFile, SUFFIX)));
        }
        inherited = segments.size();
    }

    private void inherit(Path file) throws IOException {
        var segment = new Segment(file, Files.size(file));
        Matcher span = SET_ASIDE.matcher(file.getFileName().toString());
        if (span.find()) {
            segment.owed = new Span(Long.parseLong(span.group(1)), Long.parseLong(span.group(2)));
            segment.failedReads.set(MOST_FAILED_READS);
        }
        segments.put(segments.size() + 1L, segment);
    }

    int inherited() {
        return inherited;
    }

    /** Returns once the batches are on disk. */
    void append(long number, List<List<Notice>> batches) throws IOException {
        Segment segment = segment(number);
        try (FileChannel file = FileChannel.open(segment.file, CREATE, APPEND)) {
            if (file.size() == 0) {
                sync(folder);
            }
            for (List<Notice> batch : batches) {
                // In the oldest layout, which the build before this one can read after a way back.
                ByteBuffer record = record(batch, Format.RECORDS);
                while (record.hasRemaining()) {
                    segment.length.addAndGet(file.write(record));
                }
            }
            file.force(false);
        }
    }

    /** Makes a page of recent wins. */
    FileChannel openPage(long page) throws IOException {
        return FileChannel.open(fileOf(page, PAGE_SUFFIX), CREATE, APPEND);
    }

    /** Packed as they already are, which costs only a copy. */
    void write(FileChannel page, PackedNotices wins) throws IOException {
        ByteBuffer record = record(wins, Format.JOINED_RUNS);
        while (record.hasRemaining()) {
            page.write(record);
        }
    }

    void removePage(long page) throws IOException {
        Files.deleteIfExists(fileOf(page, PAGE_SUFFIX));
    }

    /** Makes new files' names durable. */
    void syncFolder() throws IOException {
        sync(folder);
    }

    /** Returns only if the disk takes a write and syncs it. */
    void probe() throws IOException {
        Files.write(folder.resolve("probe"), new byte[PROBE_BYTES], CREATE, WRITE, DSYNC, DELETE_ON_CLOSE);
    }

    /** The wins of the sound records that it still owes, or none if its file has gone. */
    List<Notice> read(long number) throws IOException {
        Segment segment = segment(number);
        Blocks blocks;
        try {
            blocks = readBlocks(segment);
        } catch (NoSuchFileException _) {
            LOG.error(
                    "{} has gone before its wins were forwarded; stop this bidder, and put it back under an unused number",
                    segment.file);
            segment.condition = Condition.MISSING;
            return List.of();
        }
        requireEnough(blocks, segment);
        ByteBuffer all = blocks.bytes;
        List<Notice> wins = new ArrayList<>();
        boolean damaged = all.limit() < segment.length.get();
        for (int at = 0; at < all.limit(); ) {
            byte[] payload = payloadAt(all, at);
            if (payload != null && decode(payload) instanceof NoticeMessage.Notices batch) {
                int end = at + HEADER_BYTES + payload.length;
                if (at < segment.owed.to && end > segment.owed.from) {
                    wins.addAll(batch.notices());
                }
                at = end;
            } else {
                damaged = true;
                at++;
            }
        }
        segment.unreadable = blocks.unreadable;
        segment.condition =
                blocks.failure != null ? Condition.PARTLY_READ : damaged ? Condition.DAMAGED : Condition.SOUND;
        return wins;
    }

    private Blocks readBlocks(Segment segment) throws IOException {
        try (FileChannel file = FileChannel.open(segment.file)) {
            ByteBuffer all = ByteBuffer.allocate(Math.toIntExact(file.size()));
            var unreadable = new BitSet();
            IOException failure = null;
            for (int at = 0; at < all.limit(); at += BLOCK_BYTES) {
                ByteBuffer block = all.slice(at, Math.min(BLOCK_BYTES, all.limit() - at));
                try {
                    while (block.hasRemaining() && reader.read(file, block, at + block.position()) >= 0) {}
                } catch (IOException e) {
                    unreadable.set(at / BLOCK_BYTES);
                    failure = e;
                }
            }
            return new Blocks(all, unreadable, failure);
        }
    }

    /** Blocks that keep failing are passed over, unless the whole disk is failing. */
    private void requireEnough(Blocks blocks, Segment segment) throws IOException {
        IOException failure = blocks.failure;
        if (failure == null) {
            return;
        }
        if (segment.failedReads.incrementAndGet() < MOST_FAILED_READS) {
            throw failure;
        }
        if (blocks.unreadable.cardinality() == Math.ceilDiv(blocks.bytes.limit(), BLOCK_BYTES)) {
            probe();
        }
        LOG.error("Some blocks of {} can't be read, and will be tried again: {}", segment.file, failure.toString());
    }

    /** Null if it is no message. One that a later version can read is not given up. */
    private static @Nullable Message decode(byte[] payload) throws IOException {
        try {
            return Wire.decode(payload);
        } catch (NewerFormatException e) {
            throw new IOException(e.getMessage(), e);
        } catch (MalformedException _) {
            return null;
        }
    }

    /**
     * A damaged segment is only set aside, and a missing one is left alone, as it may have come back. Returns false for one
     * that was only partly read, which stays in the spool.
     */
    boolean remove(long number) {
        Segment segment = segment(number);
        if (segment.condition == Condition.PARTLY_READ) {
            keepUnread(segment);
            return false;
        }
        try {
            if (segment.condition == Condition.DAMAGED) {
                Path aside = setAside(segment.file, "");
                LOG.warn("Part of {} is unreadable, as after a crash in mid-write; the rest has been forwarded", aside);
            } else if (segment.condition == Condition.SOUND) {
                Files.deleteIfExists(segment.file);
            }
        } catch (IOException e) {
            LOG.error("Cannot remove {}, whose wins have been forwarded: {}", segment.file, e.toString());
        }
        segments.remove(number);
        return true;
    }

    /** The file's name tells the next process which bytes are still owed. */
    private static void keepUnread(Segment segment) {
        BitSet blocks = segment.unreadable;
        segment.owed = new Span((long) blocks.nextSetBit(0) * BLOCK_BYTES, (long) blocks.length() * BLOCK_BYTES);
        try {
            segment.file = setAside(segment.file, "." + segment.owed.from + "-" + segment.owed.to);
        } catch (IOException e) {
            LOG.error("Cannot rename {}, so the next start forwards more of it again: {}", segment.file, e.toString());
        }
    }

    private static Path setAside(Path file, String span) throws IOException {
        return Files.move(file, Path.of(SET_ASIDE.matcher(file.toString()).replaceFirst("") + span + ".damaged"));
    }

    /** Whether a segment that was only partly read is worth another read, which also notices that its file has gone. */
    boolean isMended(long number) {
        Segment segment = segment(number);
        try {
            BitSet unreadable = readBlocks(segment).unreadable;
            return segment.unreadable.stream().anyMatch(block -> !unreadable.get(block));
        } catch (IOException e) {
            return e instanceof NoSuchFileException;
        }
    }

    long bytes() {
        return segments.values().stream()
                .mapToLong(segment -> segment.length.get())
                .sum();
    }

    private Segment segment(long number) {
        long fileNumber = lastInheritedFile + number - inherited;
        return segments.computeIfAbsent(number, _ -> new Segment(fileOf(fileNumber, SUFFIX), 0));
    }

    private Path fileOf(long number, String suffix) {
        return folder.resolve(String.format(Locale.ROOT, "%018d%s", number, suffix));
    }

    private ByteBuffer record(List<Notice> wins, int format) {
        byte[] payload = Wire.encode(new NoticeMessage.Notices(shard, 0, wins), format);
        return ByteBuffer.allocate(HEADER_BYTES + payload.length)
                .putInt(MARK_VERSION_1)
                .putInt(payload.length)
                .putInt(checksum(payload))
                .put(payload)
                .flip();
    }

    private static byte @Nullable [] payloadAt(ByteBuffer all, int at) {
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

    private static void sync(Path directory) throws IOException {
        try (FileChannel entries = FileChannel.open(directory, READ)) {
            entries.force(true);
        }
    }
}
