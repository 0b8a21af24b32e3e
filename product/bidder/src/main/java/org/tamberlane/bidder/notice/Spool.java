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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.PackedNotices;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.notice.WinSums;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.NewerFormatException;

/**
 * One shard's uncommitted wins, on this bidder's disk, in a file for each segment. Several threads may use it, each on
 * another segment, and none waits for another's disk access.
 *
 * <p>Each {@link SpoolRecords record} is a {@code Notices} message, as in the pages of recent wins. A segment has a copy,
 * with the same records in the same places, which gives what a bad sector takes. It also has a {@link SumsFile}.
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

        boolean touches(int start, int end) {
            return start < to && end > from;
        }
    }

    /** Unreadable blocks are zeros, and the failure is that of the last. */
    private record Blocks(
            ByteBuffer bytes, BitSet unreadable, @Nullable IOException failure) {
        static final Blocks NONE = new Blocks(ByteBuffer.allocate(0), new BitSet(), null);
    }

    /** The wins that are owed, and where the sound records start. */
    private record Records(List<Notice> wins, BitSet starts, boolean areAll) {}

    private static final class Segment {
        final Path copy;
        final SumsFile sums;
        volatile Path file;
        /** The records outside it are on record. */
        volatile Span owed = Span.ALL;

        volatile BitSet unreadable = new BitSet();
        volatile BitSet unreadableOfCopy = new BitSet();
        volatile @Nullable WinSums unread;
        final AtomicLong length;
        volatile Condition condition = Condition.SOUND;
        final AtomicInteger failedReads = new AtomicInteger();

        Segment(Path file, long length) {
            this.file = file;
            copy = sibling(file, COPY_SUFFIX);
            sums = new SumsFile(sibling(file, SUMS_SUFFIX));
            this.length = new AtomicLong(length);
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(Spool.class);
    static final String FOLDER_PREFIX = "notices-";
    static final String SUFFIX = ".spool";
    static final String COPY_SUFFIX = ".copy";
    private static final String SUMS_SUFFIX = ".sums";
    private static final String PAGE_SUFFIX = ".recent";
    private static final Pattern SET_ASIDE = Pattern.compile("\\.(\\d{1,18})-(\\d{1,18})\\.damaged$");
    private static final String REFUSED_SUFFIX = ".refused";
    private static final long FULL_OF_REFUSED_BYTES = 1 << 20;
    private static final int BLOCK_BYTES = 4096;
    private static final int PROBE_BYTES = 16 * BLOCK_BYTES;

    /** A block is passed over when its file has failed this often. */
    static final int MOST_FAILED_READS = 3;

    private final int shard;
    private final Reader reader;
    private final Path folder;
    private final SpoolRoom room;
    private final int inherited;

    /** Their numbers count from 1, whatever their files are called. */
    private final Map<Long, Segment> segments = new ConcurrentHashMap<>();

    private long lastInheritedFile;
    private volatile boolean copyFailed;
    private @Nullable Path refusedFile;

    Spool(int shard, Path dataDir) throws IOException {
        this(shard, dataDir, FileChannel::read);
    }

    Spool(int shard, Path dataDir, Reader reader) throws IOException {
        this.reader = reader;
        this.shard = shard;
        folder = Files.createDirectories(dataDir.resolve(FOLDER_PREFIX + shard));
        room = new SpoolRoom(dataDir, folder.toFile()::getUsableSpace);
        sync(dataDir);
        List<Path> pages = new ArrayList<>();
        Set<Path> strays = new LinkedHashSet<>();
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
                } else if (name.endsWith(COPY_SUFFIX) || name.endsWith(SUMS_SUFFIX)) {
                    strays.add(file);
                }
            }
        }
        for (Segment segment : segments.values()) {
            strays.remove(segment.copy);
            strays.remove(segment.sums.path());
        }
        // Their segment's file is lost, or an older build has forwarded it, and a repeat does no harm.
        for (Path stray : strays) {
            if (stray.toString().endsWith(COPY_SUFFIX)) {
                pages.add(stray);
            } else {
                Files.delete(stray);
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
        segment.unread = segment.sums.read(segment.length.get(), segment.owed::touches);
        segments.put(segments.size() + 1L, segment);
    }

    int inherited() {
        return inherited;
    }

    /** Returns once the batches are on disk. */
    void append(long number, List<List<Notice>> batches) throws IOException {
        Segment segment = segment(number);
        // In the oldest layout, which the build before this one can read after a way back.
        List<ByteBuffer> records =
                batches.stream().map(batch -> record(batch, Format.RECORDS)).toList();
        int from;
        try (FileChannel file = FileChannel.open(segment.file, CREATE, WRITE)) {
            if (file.size() == 0) {
                sync(folder);
            }
            from = Math.toIntExact(segment.length.get());
            write(file, records, segment.length);
            file.force(false);
        } catch (IOException e) {
            room.make();
            throw e;
        }
        try {
            segment.sums.append(from, records, batches);
        } catch (IOException e) {
            LOG.debug("The next start must read {} before it can claim its money", segment.file, e);
        }
        try (FileChannel copy = openCopy(segment)) {
            boolean isNew = copy.size() == 0;
            write(copy, records, new AtomicLong(from));
            copy.force(false);
            if (isNew) {
                sync(folder);
            }
            copyFailed = false;
        } catch (IOException e) {
            noteFailedCopy(segment, e);
        }
    }

    private static void write(FileChannel file, List<ByteBuffer> records, AtomicLong position) throws IOException {
        for (ByteBuffer record : records) {
            for (ByteBuffer left = record.duplicate(); left.hasRemaining(); ) {
                position.addAndGet(file.write(left, position.get()));
            }
        }
    }

    private void noteFailedCopy(Segment segment, IOException failure) {
        if (!copyFailed) {
            LOG.warn("Cannot write {}, so spooled wins are on disk only once: {}", segment.copy, failure.toString());
        }
        copyFailed = true;
    }

    private FileChannel openCopy(Segment segment) throws IOException {
        room.requireRoomForCopies();
        return FileChannel.open(segment.copy, CREATE, WRITE);
    }

    /** Returns once they are on disk. Only one thread may call it. */
    void keepRefused(List<Notice> wins) throws IOException {
        Path path = refusedFile == null ? folder.resolve(UUID.randomUUID() + REFUSED_SUFFIX) : refusedFile;
        refusedFile = path;
        try (FileChannel file = FileChannel.open(path, CREATE, WRITE)) {
            boolean isNew = file.size() == 0;
            if (isNew) {
                sync(folder);
            }
            write(file, List.of(record(wins, Format.RECORDS)), new AtomicLong(file.size()));
            file.force(false);
            if (isNew) {
                LOG.warn("The ledger refuses spooled wins. {} keeps them for the next start", path);
            }
            refusedFile = file.size() < FULL_OF_REFUSED_BYTES ? path : null;
        } catch (IOException e) {
            room.make();
            throw e;
        }
    }

    /** Makes a segment of each file of refused wins, before any more are kept. Returns their numbers, which are negative. */
    List<Long> adoptRefused() {
        List<Long> numbers = new ArrayList<>();
        try (var files = Files.newDirectoryStream(folder, "*" + REFUSED_SUFFIX)) {
            for (Path file : files) {
                long number = -1L - numbers.size();
                segments.put(number, new Segment(file, Files.size(file)));
                numbers.add(number);
            }
        } catch (IOException e) {
            LOG.error("Cannot list {}, so refused wins wait for the next start: {}", folder, e.toString());
        }
        return numbers;
    }

    /** Makes a page of recent wins. */
    FileChannel openPage(long page) throws IOException {
        return FileChannel.open(fileOf(page, PAGE_SUFFIX), CREATE, APPEND);
    }

    /** Packed as they already are, which costs only a copy. */
    void write(FileChannel page, PackedNotices wins) throws IOException {
        ByteBuffer record = record(wins, Format.JOINED_RUNS);
        try {
            while (record.hasRemaining()) {
                page.write(record);
            }
        } catch (IOException e) {
            room.make();
            throw e;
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

    /** The wins that it still owes, of the records that are sound in its file or its copy. */
    List<Notice> read(long number) throws IOException {
        Segment segment = segment(number);
        Blocks blocks = readBlocks(segment.file, segment);
        Blocks copy = readBlocks(segment.copy, segment);
        Records records = recordsIn(segment, blocks.bytes, copy.bytes);
        IOException failure = blocks.failure != null ? blocks.failure : copy.failure;
        if (!records.areAll && failure != null) {
            if (blocks.failure != null && blocks.bytes.limit() == 0) {
                // It did not open, which no bad sector of its own explains.
                throw failure;
            }
            requireEnough(failure, records, segment);
            segment.unreadable = blocks.unreadable;
            segment.unreadableOfCopy = copy.unreadable;
            segment.unread = segment.sums.read(
                    segment.length.get(),
                    (start, end) -> segment.owed.touches(start, end) && !records.starts.get(start));
            segment.condition = Condition.PARTLY_READ;
            return records.wins;
        }
        segment.unread = WinSums.NONE;
        segment.condition = records.areAll ? Condition.SOUND : Condition.DAMAGED;
        if (Files.notExists(segment.file)) {
            segment.condition = Condition.MISSING;
            if (!records.areAll) {
                LOG.error(
                        "{} has gone before its wins were forwarded; stop this bidder, and put it back under an unused number",
                        segment.file);
            }
        } else if (failure != null) {
            LOG.warn(
                    "Some blocks of {} or its copy can't be read, and no win is lost: {}",
                    segment.file,
                    failure.toString());
        } else if (copy.bytes.limit() == 0) {
            // A page has none yet, nor has an older build's file.
            try (FileChannel newCopy = openCopy(segment)) {
                write(newCopy, List.of(blocks.bytes), new AtomicLong());
            } catch (IOException e) {
                noteFailedCopy(segment, e);
            }
        }
        return records.wins;
    }

    /** What the wins have reserved that it owes and no read has given, or null if that is not known. */
    @Nullable
    WinSums unread(long number) {
        return segment(number).unread;
    }

    private static Records recordsIn(Segment segment, ByteBuffer file, ByteBuffer copy) throws IOException {
        List<Notice> wins = new ArrayList<>();
        var starts = new BitSet();
        int length = Math.max(file.limit(), copy.limit());
        boolean areAll = length >= segment.length.get();
        for (int at = 0; at < length; ) {
            byte[] payload = SpoolRecords.payloadAt(file, at);
            payload = payload == null ? SpoolRecords.payloadAt(copy, at) : payload;
            if (payload != null && decode(payload) instanceof NoticeMessage.Notices batch) {
                int end = at + SpoolRecords.HEADER_BYTES + payload.length;
                if (segment.owed.touches(at, end)) {
                    wins.addAll(batch.notices());
                }
                starts.set(at);
                at = end;
            } else {
                areAll = false;
                at++;
            }
        }
        return new Records(wins, starts, areAll);
    }

    /** A missing file is empty. So is one that can't be opened, but all that it should hold counts as unreadable. */
    private Blocks readBlocks(Path path, Segment segment) {
        try (FileChannel file = FileChannel.open(path)) {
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
        } catch (NoSuchFileException _) {
            return Blocks.NONE;
        } catch (IOException e) {
            var unreadable = new BitSet();
            unreadable.set(0, (int) Math.max(1, Math.ceilDiv(segment.length.get(), BLOCK_BYTES)));
            return new Blocks(Blocks.NONE.bytes, unreadable, e);
        }
    }

    /** Blocks that keep failing are passed over, unless the whole disk is failing. */
    private void requireEnough(IOException failure, Records records, Segment segment) throws IOException {
        if (segment.failedReads.incrementAndGet() < MOST_FAILED_READS) {
            throw failure;
        }
        if (records.starts.isEmpty()) {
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
            Files.deleteIfExists(segment.sums.path());
            Files.deleteIfExists(segment.copy);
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
        var blocks = (BitSet) segment.unreadable.clone();
        blocks.or(segment.unreadableOfCopy);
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
        return givesAnyOf(segment.unreadable, segment.file, segment)
                || givesAnyOf(segment.unreadableOfCopy, segment.copy, segment);
    }

    private boolean givesAnyOf(BitSet blocks, Path file, Segment segment) {
        BitSet unreadable = readBlocks(file, segment).unreadable;
        return blocks.stream().anyMatch(block -> !unreadable.get(block));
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
        return SpoolRecords.of(Wire.encode(new NoticeMessage.Notices(shard, 0, wins), format));
    }

    /** It keeps its name when the segment's file is set aside. */
    private static Path sibling(Path file, String suffix) {
        String name = SET_ASIDE.matcher(file.getFileName().toString()).replaceFirst("");
        return file.resolveSibling(name.replace(SUFFIX, "") + suffix);
    }

    private static void sync(Path directory) throws IOException {
        try (FileChannel entries = FileChannel.open(directory, READ)) {
            entries.force(true);
        }
    }
}
