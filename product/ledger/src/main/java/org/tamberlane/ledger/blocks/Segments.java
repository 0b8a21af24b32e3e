package org.tamberlane.ledger.blocks;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.report.LogOwners;
import org.tamberlane.consensus.storage.Durable;
import org.tamberlane.consensus.storage.Lookups;

/**
 * The files of a {@link BlockLog}, each named by the offset of its first {@link Block}. A block has one place, so writing it
 * again changes nothing, and nothing is ever truncated. Safe for any thread.
 */
public final class Segments implements Closeable {
    public static final String WINS = ".wins";
    public static final String HISTORY = ".history";

    private static final int READ_BYTES = 4 << 20;
    private static final int SECTOR_BYTES = 4096;

    /** An empty file's name records how far retention has come, so that a lost file can't pass for an expired one. */
    private static final String KEPT_FROM = "kept-from-";

    private static final long SEGMENT_BYTES = 64 << 20;
    private static final long SEGMENT_MILLIS = Duration.ofHours(1).toMillis();

    private final Path folder;
    private final String suffix;
    private final NavigableSet<Long> starts = new ConcurrentSkipListSet<>();
    private final Set<Long> unsyncedStarts = new HashSet<>();
    private @Nullable RandomAccessFile writing;
    private @Nullable Path writingPath;
    private @Nullable Object writingKey;
    private long writingStart = -1;
    private long writingSinceMillis;
    private volatile long firstOffset;
    private volatile Owners owners = Owners.UNKNOWN;

    /** @param suffix {@link #WINS} or {@link #HISTORY} */
    public Segments(Path folder, String suffix) throws IOException {
        this.suffix = suffix;
        this.folder = Files.createDirectories(folder);
        try (Stream<Path> files = Files.list(folder)) {
            for (String name : files.map(file -> file.getFileName().toString()).toList()) {
                if (name.matches("\\p{Nd}+\\" + suffix)) {
                    long start = Long.parseLong(name.replace(suffix, ""));
                    adopt(folder.resolve(name), path(start));
                    starts.add(start);
                } else if (name.matches(KEPT_FROM + "\\d+")) {
                    firstOffset = Math.max(firstOffset, Long.parseLong(name.replace(KEPT_FROM, "")));
                }
            }
        }
    }

    /** Earlier releases named files in their locale's digits. Of two copies of one file, the longer has all. */
    private static void adopt(Path found, Path proper) throws IOException {
        if (!Lookups.exists(proper) || Files.size(found) > Files.size(proper)) {
            Files.move(found, proper, StandardCopyOption.ATOMIC_MOVE);
        } else if (!found.equals(proper)) {
            Files.delete(found);
        }
    }

    /** From now on, new blocks name their owner, and those that name another count as damaged. */
    public void belongTo(LogOwners named, int shard) {
        owners = new Owners(named, shard, suffix);
    }

    int ownerAt(long offset) {
        return owners.ofNewBlockAt(offset);
    }

    boolean mayOwn(Block block) {
        return owners.mayOwn(block);
    }

    Path folder() {
        return folder;
    }

    /** A file on the same disk. It loses its name as it is opened, so a crash leaves nothing behind. */
    public FileChannel scratchFile() throws IOException {
        return FileChannel.open(
                Files.createTempFile(Files.createDirectories(folder), "scratch-", ""),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    /** The offset of the oldest block kept. */
    public long firstOffset() {
        return firstOffset;
    }

    /** The offset of a block at or before {@code offset}, or else the first. */
    public long boundaryAtOrBefore(long offset) {
        return Math.max(Objects.requireNonNullElse(starts.floor(offset), 0L), firstOffset);
    }

    /** The start of the file in which an offset would lie. */
    @Nullable
    Long fileStart(long offset) {
        return starts.floor(offset);
    }

    /** A few megabytes of sound blocks from {@code offset}; none if the block there is missing, damaged or can't be read. */
    public List<Block> read(long offset) throws IOException {
        Long start = starts.floor(offset);
        if (start == null || !Files.exists(path(start))) {
            return List.of();
        }
        try (RandomAccessFile file = new RandomAccessFile(path(start).toFile(), "r")) {
            long left = file.length() - (offset - start);
            if (left < Block.HEADER_BYTES) {
                return List.of();
            }
            byte[] bytes = read(file, offset - start, Math.min(left, READ_BYTES));
            int firstLength = bytes.length < Block.HEADER_BYTES ? 0 : new Block(bytes, 0).length();
            boolean firstIsLonger = firstLength > bytes.length && firstLength <= left;
            return Block.parse(firstIsLonger ? read(file, offset - start, firstLength) : bytes, offset).stream()
                    .takeWhile(this::mayOwn)
                    .toList();
        }
    }

    /** The log's bytes from any offset, unchecked, up to the first that no file has. */
    public byte[] readBytes(long offset, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(Math.min(length, READ_BYTES));
        for (long at = offset; bytes.hasRemaining(); at = offset + bytes.position()) {
            Long start = starts.floor(at);
            if (start == null || path(start).toFile().length() <= at - start) {
                break;
            }
            try (RandomAccessFile file = new RandomAccessFile(path(start).toFile(), "r")) {
                long end =
                        Math.min(start + file.length(), Objects.requireNonNullElse(starts.higher(at), Long.MAX_VALUE));
                byte[] part = read(file, at - start, Math.clamp(end - at, 0, bytes.remaining()));
                if (part.length == 0) {
                    break;
                }
                bytes.put(part);
            }
        }
        return bytes.hasRemaining() ? Arrays.copyOf(bytes.array(), bytes.position()) : bytes.array();
    }

    /** Copies blocks from another replica, and syncs them. They start later than asked if the others' retention has gone further. */
    List<Block> fetch(Copies copies, long offset) throws IOException, InterruptedException {
        List<Block> blocks = copies.fetch(offset).orElse(List.of());
        if (!blocks.isEmpty() && blocks.getFirst().offset() > offset) {
            dropBefore(blocks.getFirst().offset());
        }
        write(blocks);
        sync();
        return blocks;
    }

    /** Writes neighbouring blocks that lie side by side in one array. */
    public synchronized void write(List<Block> blocks) throws IOException {
        keepNamed();
        for (int next = 0; next < blocks.size(); ) {
            Block first = blocks.get(next);
            RandomAccessFile file = fileFor(first);
            long fileEnd = Objects.requireNonNullElse(starts.higher(writingStart), Long.MAX_VALUE);
            do {
                next++;
            } while (next < blocks.size() && blocks.get(next).offset() < fileEnd);
            file.seek(first.offset() - writingStart);
            file.write(first.bytes(), first.start(), blocks.get(next - 1).rowsEnd() - first.start());
            unsyncedStarts.add(writingStart);
        }
    }

    /** Has the next {@link #sync} cover the file that holds this offset. */
    synchronized void syncLater(long offset) {
        Long start = starts.floor(offset);
        if (start != null) {
            unsyncedStarts.add(start);
        }
    }

    /** Makes all earlier writes durable, without holding up later ones. */
    public void sync() throws IOException {
        synchronized (starts) {
            List<Long> written;
            synchronized (this) {
                keepNamed();
                written = new ArrayList<>(unsyncedStarts);
                unsyncedStarts.clear();
            }
            written.retainAll(starts);
            for (long start : written) {
                // A missing one is damage, which a read repairs.
                if (Lookups.exists(path(start))) {
                    Durable.sync(path(start));
                }
            }
            Durable.sync(Files.createDirectories(folder));
            Durable.sync(Objects.requireNonNull(folder.getParent()));
        }
    }

    /** The start of the last file before which every block is older than this. */
    public long boundaryBefore(long timeMillis) throws IOException {
        long boundary = firstOffset();
        for (Long next = starts.higher(boundary); next != null; next = starts.higher(next)) {
            List<Block> blocks = read(next);
            if (blocks.isEmpty() || blocks.getFirst().timeMillis() >= timeMillis) {
                break;
            }
            boundary = next;
        }
        return boundary;
    }

    /** Gives up the blocks before {@code offset}, where one starts, and deletes the files that hold no others. */
    public void dropBefore(long offset) throws IOException {
        synchronized (starts) {
            if (offset <= firstOffset) {
                return;
            }
            Files.write(Files.createDirectories(folder).resolve(KEPT_FROM + offset), new byte[0]);
            Durable.sync(folder);
            Files.deleteIfExists(folder.resolve(KEPT_FROM + firstOffset));
            firstOffset = offset;
            for (long start : starts.headSet(offset)) {
                if (start + Lookups.size(path(start)) <= offset) {
                    starts.remove(start);
                    Files.deleteIfExists(path(start));
                }
            }
        }
    }

    @Override
    public synchronized void close() throws IOException {
        if (writing != null) {
            writing.close();
            writing = null;
        }
    }

    private RandomAccessFile fileFor(Block block) throws IOException {
        Long start = starts.floor(block.offset());
        RandomAccessFile file = open(start == null ? block.offset() : start, block);
        boolean isFull = block.offset() - writingStart >= SEGMENT_BYTES
                || block.timeMillis() - writingSinceMillis >= SEGMENT_MILLIS;
        return isFull && block.offset() >= writingStart + file.length() ? open(block.offset(), block) : file;
    }

    private RandomAccessFile open(long start, Block next) throws IOException {
        if (writing == null || writingStart != start) {
            close();
            writingPath = path(start);
            writing = new RandomAccessFile(writingPath.toFile(), "rw");
            writingKey = keyOf(writingPath);
            writingStart = start;
            writingSinceMillis = next.timeMillis();
            starts.add(start);
        }
        return writing;
    }

    /** If the file being written has been deleted or replaced, it still has all its blocks, and is copied back. */
    private void keepNamed() throws IOException {
        Path named = writingPath;
        if (writing == null
                || named == null
                || !starts.contains(writingStart)
                || Objects.equals(writingKey, keyOf(named))) {
            return;
        }
        Path draft = Files.createDirectories(folder).resolve("unfinished");
        try (OutputStream out = Files.newOutputStream(draft)) {
            for (long at = 0; at < writing.length(); at += READ_BYTES) {
                int length = (int) Math.min(READ_BYTES, writing.length() - at);
                out.write(Arrays.copyOf(read(writing, at, length), length));
            }
        }
        Durable.sync(draft);
        Files.move(draft, named, StandardCopyOption.ATOMIC_MOVE);
        close();
        writing = new RandomAccessFile(named.toFile(), "rw");
        writingKey = keyOf(named);
    }

    private static @Nullable Object keyOf(Path file) throws IOException {
        try {
            return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    Path path(long start) {
        return folder.resolve(String.format(Locale.ROOT, "%019d%s", start, suffix));
    }

    /** Up to the first sector that the disk can't read. Writing that again mends it. */
    private static byte[] read(RandomAccessFile file, long position, long length) throws IOException {
        byte[] bytes = new byte[(int) length];
        int done = 0;
        for (boolean careful = false; done < bytes.length; ) {
            int left = bytes.length - done;
            int count = careful ? Math.min(left, SECTOR_BYTES - (int) ((position + done) % SECTOR_BYTES)) : left;
            file.seek(position + done);
            try {
                file.readFully(bytes, done, count);
                done += count;
            } catch (IOException _) {
                if (careful) {
                    return Arrays.copyOf(bytes, done);
                }
                careful = true;
            }
        }
        return bytes;
    }
}
