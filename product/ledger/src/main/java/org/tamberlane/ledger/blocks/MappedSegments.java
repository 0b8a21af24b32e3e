package org.tamberlane.ledger.blocks;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads single small blocks from anywhere in a log, without a system call for each. Safe for any thread. */
public final class MappedSegments implements AutoCloseable {
    private record Mapping(Arena arena, MemorySegment bytes) {}

    private final Segments segments;
    private final NavigableMap<Long, Mapping> byStart = new TreeMap<>();

    public MappedSegments(Segments segments) {
        this.segments = segments;
    }

    /** Null if the block at {@code offset} is missing or damaged. */
    public synchronized @Nullable Block read(long offset) throws IOException {
        Map.Entry<Long, Mapping> known = byStart.floorEntry(offset);
        Block block = known == null ? null : read(known.getValue(), known.getKey(), offset);
        if (block != null) {
            return block;
        }
        // The file is not mapped yet, or has grown since.
        Long start = segments.fileStart(offset);
        forget(offset);
        Mapping mapping = start == null ? null : map(start);
        return start == null || mapping == null ? null : read(mapping, start, offset);
    }

    /** Unmaps the file that holds an offset. */
    public synchronized void forget(long offset) {
        Long start = segments.fileStart(offset);
        Mapping mapping = start == null ? null : byStart.remove(start);
        if (mapping != null) {
            mapping.arena.close();
        }
    }

    /** Unmaps the files that have been deleted, which frees their room on disk. */
    public synchronized void forgetDropped() {
        unmap(byStart.headMap(segments.firstOffset()));
    }

    @Override
    public synchronized void close() {
        unmap(byStart);
    }

    private static void unmap(Map<Long, Mapping> mappings) {
        mappings.values().forEach(mapping -> mapping.arena.close());
        mappings.clear();
    }

    private @Nullable Mapping map(long start) throws IOException {
        try (FileChannel file = FileChannel.open(segments.path(start))) {
            Arena arena = Arena.ofShared();
            var mapping = new Mapping(arena, file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena));
            byStart.put(start, mapping);
            return mapping;
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    private @Nullable Block read(Mapping mapping, long start, long offset) {
        long position = offset - start;
        long left = mapping.bytes.byteSize() - position;
        if (left < Block.HEADER_BYTES) {
            return null;
        }
        try {
            var header = new Block(copy(mapping, position, Block.HEADER_BYTES), 0);
            if (header.offset() != offset || header.length() < Block.HEADER_BYTES || header.length() > left) {
                return null;
            }
            var block = new Block(copy(mapping, position, header.length()), 0);
            return block.isSoundAt(offset) && segments.mayOwn(block) ? block : null;
        } catch (InternalError e) {
            // This is how Java reports a mapped file that was cut short, or a disk that can't be read.
            return null;
        }
    }

    private static byte[] copy(Mapping mapping, long position, int length) {
        byte[] bytes = new byte[length];
        MemorySegment.copy(mapping.bytes, ValueLayout.JAVA_BYTE, position, bytes, 0, length);
        return bytes;
    }
}
