package org.tamberlane.http.framing;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.fulcrumgenomics.jlibdeflate.LibdeflateDecompressor;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/**
 * Decompresses one thread's request bodies, into one buffer. It calls libdeflate itself, since the jar's binding leaves
 * garbage and has no error codes.
 */
@SuppressWarnings("restricted")
public final class Gunzip {
    /** A usual megabyte has under a hundred blocks. */
    private static final int MAX_BLOCKS = 1024;
    /** So few bytes take a millisecond at worst, whatever their blocks. */
    private static final int UNCOUNTED_BYTES = 16 * 1024;
    /** The JSON reader looks this far past its text. */
    private static final int PADDING_BYTES = 64;

    private static final int USUAL_BYTES = 64 * 1024;

    private static final int SUCCESS = 0;
    private static final int INSUFFICIENT_SPACE = 3;

    static {
        new LibdeflateDecompressor().close(); // Loads the library.
    }

    private static final MethodHandle ALLOCATE = find("libdeflate_alloc_decompressor", FunctionDescriptor.of(ADDRESS));
    private static final MethodHandle FREE = find("libdeflate_free_decompressor", FunctionDescriptor.ofVoid(ADDRESS));
    private static final MethodHandle DECOMPRESS = find(
            "libdeflate_gzip_decompress_ex",
            FunctionDescriptor.of(
                    JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

    private final MemorySegment decompressor = allocate();
    /** How many bytes the last member had, and how many it made. */
    private final MemorySegment sizes = Arena.ofAuto().allocate(JAVA_LONG, 2);

    private final BlockCounter counter = new BlockCounter();
    private MemorySegment in = MemorySegment.NULL;
    private MemorySegment out = Arena.ofAuto().allocate(USUAL_BYTES);
    private ByteBuffer plain = ByteBuffer.allocate(0);

    /** The result is valid until the next call. Bytes after the last gzip member are ignored, as gzip(1) does. */
    ByteBuffer decompress(byte[] bytes, int from, int to, int maxBytes) throws RefusedException {
        if (plain.capacity() < maxBytes + PADDING_BYTES) {
            plain = ByteBuffer.allocate(maxBytes + PADDING_BYTES);
        }
        // The bytes pass through native memory, since a view of an array would be garbage.
        if (in.byteSize() < to - from) {
            in = Arena.ofAuto().allocate(2L * (to - from));
        }
        MemorySegment.copy(bytes, from, in, JAVA_BYTE, 0, to - from);
        int start = from;
        int length = 0;
        int blocks = 0;
        do {
            if (to - from > UNCOUNTED_BYTES) {
                blocks += counter.count(bytes, from, to, MAX_BLOCKS - blocks, maxBytes - length);
            }
            int result = decompressMember(from - start, to - from, length, maxBytes - length);
            if (result != SUCCESS) {
                throw new RefusedException(
                        result == INSUFFICIENT_SPACE ? Refusal.BODY_TOO_LARGE : Refusal.CORRUPT_GZIP);
            }
            from += (int) sizes.getAtIndex(JAVA_LONG, 0);
            length += (int) sizes.getAtIndex(JAVA_LONG, 1);
        } while (to - from >= 2 && bytes[from] == 0x1f && bytes[from + 1] == (byte) 0x8b);
        return plain.clear().limit(length);
    }

    private int decompressMember(int from, int length, int at, int room) {
        int result = call(from, length, room);
        if (result == INSUFFICIENT_SPACE && out.byteSize() < room) {
            out = Arena.ofAuto().allocate((long) at + room);
            result = call(from, length, room);
        }
        if (result == SUCCESS) {
            MemorySegment.copy(out, JAVA_BYTE, 0, plain.array(), at, (int) sizes.getAtIndex(JAVA_LONG, 1));
        }
        return result;
    }

    private int call(long from, long length, long room) {
        try {
            return (int) DECOMPRESS.invokeExact(
                    decompressor.address(),
                    in.address() + from,
                    length,
                    out.address(),
                    Math.min(room, out.byteSize()),
                    sizes.address(),
                    sizes.address() + Long.BYTES);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    private static MemorySegment allocate() {
        try {
            return ((MemorySegment) ALLOCATE.invokeExact()).reinterpret(Arena.ofAuto(), Gunzip::free);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    private static void free(MemorySegment decompressor) {
        try {
            FREE.invokeExact(decompressor);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    private static MethodHandle find(String name, FunctionDescriptor shape) {
        return Linker.nativeLinker()
                .downcallHandle(SymbolLookup.loaderLookup().findOrThrow(name), shape, Linker.Option.critical(false));
    }
}
