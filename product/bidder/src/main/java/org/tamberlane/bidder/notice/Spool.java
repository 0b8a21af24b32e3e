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
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.NewerFormatException;
import org.tamberlane.escrow.wire.Wire;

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
        MISSING
    }

    private static final class Segment {
        final Path file;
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
    private static final int BLOCK_BYTES = 4096;
    private static final int PROBE_BYTES = 16 * BLOCK_BYTES;

    /** A block is given up when its file has failed this often. */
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
                if (name.endsWith(SUFFIX)) {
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
        segments.put(segments.size() + 1L, new Segment(file, Files.size(file)));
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

    /** Packed as they already are, which costs only a copy. */
    void jot(long page, List<Notice> wins) throws IOException {
        Files.write(fileOf(page, PAGE_SUFFIX), record(wins, Format.JOINED_RUNS).array(), CREATE, APPEND);
    }

    void removePage(long page) throws IOException {
        Files.deleteIfExists(fileOf(page, PAGE_SUFFIX));
    }

    /** Returns only if the disk takes a write and syncs it. */
    void probe() throws IOException {
        Files.write(folder.resolve("probe"), new byte[PROBE_BYTES], CREATE, WRITE, DSYNC, DELETE_ON_CLOSE);
    }

    /** The wins of all its sound records, or none if its file has gone. */
    List<Notice> read(long number) throws IOException {
        Segment segment = segment(number);
        ByteBuffer all;
        try (FileChannel file = FileChannel.open(segment.file)) {
            all = readBlocks(file, segment);
        } catch (NoSuchFileException _) {
            LOG.error(
                    "{} has gone before its wins were forwarded; stop this bidder, and put it back under an unused number",
                    segment.file);
            segment.condition = Condition.MISSING;
            return List.of();
        }
        List<Notice> wins = new ArrayList<>();
        boolean damaged = all.limit() < segment.length.get();
        for (int at = 0; at < all.limit(); ) {
            byte[] payload = payloadAt(all, at);
            if (payload != null && decode(payload) instanceof Message.Notices batch) {
                wins.addAll(batch.notices());
                at += HEADER_BYTES + payload.length;
            } else {
                damaged = true;
                at++;
            }
        }
        segment.condition = damaged ? Condition.DAMAGED : Condition.SOUND;
        return wins;
    }

    /** A block that keeps failing reads as zeros, unless the whole disk is failing, and so may come back. */
    private ByteBuffer readBlocks(FileChannel file, Segment segment) throws IOException {
        ByteBuffer all = ByteBuffer.allocate(Math.toIntExact(file.size()));
        IOException failure = null;
        boolean anyRead = false;
        for (int at = 0; at < all.limit(); at += BLOCK_BYTES) {
            ByteBuffer block = all.slice(at, Math.min(BLOCK_BYTES, all.limit() - at));
            try {
                while (block.hasRemaining() && reader.read(file, block, at + block.position()) >= 0) {}
                anyRead = true;
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null) {
            if (segment.failedReads.incrementAndGet() < MOST_FAILED_READS) {
                throw failure;
            }
            if (!anyRead) {
                probe();
            }
            LOG.error("Passing over the blocks of {} that can't be read: {}", segment.file, failure.toString());
        }
        return all;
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

    /** A damaged segment is only set aside, and a missing one is left alone, as it may have come back. */
    void remove(long number) {
        Segment segment = segment(number);
        try {
            if (segment.condition == Condition.DAMAGED) {
                Path aside = Files.move(segment.file, Path.of(segment.file + ".damaged"));
                LOG.warn("Part of {} is unreadable, as after a crash in mid-write; the rest has been forwarded", aside);
            } else if (segment.condition == Condition.SOUND) {
                Files.deleteIfExists(segment.file);
            }
        } catch (IOException e) {
            LOG.error("Cannot remove {}, whose wins have been forwarded: {}", segment.file, e.toString());
        }
        segments.remove(number);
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
        byte[] payload = Wire.encode(new Message.Notices(shard, 0, wins), format);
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
