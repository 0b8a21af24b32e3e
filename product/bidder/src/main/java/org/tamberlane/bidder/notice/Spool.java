package org.tamberlane.bidder.notice;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.wire.Wire;

/**
 * One shard's uncommitted wins, on this bidder's disk, in numbered segment files. One thread appends while another
 * takes segments.
 *
 * <p>A record is a mark that names the format, a length, a CRC-32C, and a {@code Notices} message. The mark lets a
 * reader find the records that follow a damaged one.
 */
final class Spool implements AutoCloseable {
    /** A segment's notices, a list for each record. {@code damaged}: it also has bytes that are no record. */
    record Segment(Path file, List<List<Notice>> batches, boolean damaged) {}

    private record Waiting(Path file, CompletableFuture<Void> removed) {
        Waiting(Path file) {
            this(file, new CompletableFuture<>());
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(Spool.class);
    private static final int MARK_VERSION_1 = 0x544E5301;
    private static final int HEADER_BYTES = 3 * Integer.BYTES;
    private static final int SEGMENT_BYTES = 1 << 20;
    private static final String SUFFIX = ".spool";

    private final int shard;
    private final Path folder;
    private final ArrayDeque<Waiting> segments = new ArrayDeque<>();
    private long lastNumber;
    /** Appends to the last segment. No segment is appended to after a failure, a restart or being read. */
    private @Nullable FileChannel writer;

    private volatile long bytes;

    Spool(int shard, Path dataDir) throws IOException {
        this.shard = shard;
        folder = Files.createDirectories(dataDir.resolve("notices-" + shard));
        sync(dataDir);
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.sorted().toList()) {
                String name = file.getFileName().toString();
                if (name.matches("\\d{18}\\..*")) {
                    lastNumber = Long.parseLong(name.substring(0, 18));
                }
                if (name.endsWith(SUFFIX)) {
                    segments.add(new Waiting(file));
                }
            }
        }
        bytes = segments.stream().mapToLong(each -> each.file.toFile().length()).sum();
    }

    /** Returns once the batches are on disk. */
    synchronized void append(List<List<Notice>> batches) throws IOException {
        try {
            FileChannel file = writer == null ? startSegment() : writer;
            for (List<Notice> batch : batches) {
                byte[] payload = Wire.encode(new Message.Notices(shard, 0, batch));
                ByteBuffer record = ByteBuffer.allocate(HEADER_BYTES + payload.length);
                record.putInt(MARK_VERSION_1).putInt(payload.length).putInt(checksum(payload));
                record.put(payload).flip();
                while (record.hasRemaining()) {
                    bytes = bytes + file.write(record);
                }
            }
            file.force(false);
            if (file.size() >= SEGMENT_BYTES) {
                close();
            }
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /** The oldest segment, which stays until it is {@link #remove removed}. */
    Optional<Segment> oldest() throws IOException {
        Waiting oldest;
        synchronized (this) {
            oldest = segments.peek();
            if (segments.size() == 1) {
                close();
            }
        }
        return oldest == null ? Optional.empty() : Optional.of(read(oldest.file));
    }

    /** Completes once all that the spool holds now has been removed. */
    synchronized CompletableFuture<Void> emptied() {
        return segments.isEmpty() ? CompletableFuture.completedFuture(null) : segments.getLast().removed;
    }

    /** Call once the oldest segment's notices have committed. A damaged segment is set aside, not deleted. */
    synchronized void remove(Segment segment) {
        long size = segment.file().toFile().length();
        try {
            if (segment.damaged()) {
                Path aside = Path.of(segment.file() + ".damaged");
                Files.move(segment.file(), aside);
                LOG.warn("Part of {} is unreadable, as after a crash in mid-write; the rest has been forwarded", aside);
            } else {
                Files.deleteIfExists(segment.file());
            }
        } catch (IOException e) {
            LOG.error("Cannot remove {}, whose wins have been forwarded: {}", segment.file(), e.toString());
        }
        segments.remove().removed.complete(null);
        bytes = segments.isEmpty() ? 0 : bytes - size;
    }

    long bytes() {
        return bytes;
    }

    @Override
    public synchronized void close() throws IOException {
        FileChannel open = writer;
        writer = null;
        if (open != null) {
            open.close();
        }
    }

    private FileChannel startSegment() throws IOException {
        Path file = folder.resolve("%018d%s".formatted(++lastNumber, SUFFIX));
        FileChannel started = FileChannel.open(file, CREATE_NEW, WRITE);
        writer = started;
        segments.add(new Waiting(file));
        sync(folder);
        return started;
    }

    private static Segment read(Path file) throws IOException {
        ByteBuffer all = ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
        List<List<Notice>> batches = new ArrayList<>();
        boolean damaged = false;
        for (int at = 0; at < all.limit(); ) {
            byte[] payload = payloadAt(all, at);
            if (payload != null && Wire.decode(payload) instanceof Message.Notices batch) {
                batches.add(batch.notices());
                at += HEADER_BYTES + payload.length;
            } else {
                damaged = true;
                at++;
            }
        }
        return new Segment(file, batches, damaged);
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
