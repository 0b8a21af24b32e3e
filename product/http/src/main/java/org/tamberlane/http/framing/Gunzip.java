package org.tamberlane.http.framing;

import com.fulcrumgenomics.jlibdeflate.DecompressionResult;
import com.fulcrumgenomics.jlibdeflate.LibdeflateDecompressor;
import com.fulcrumgenomics.jlibdeflate.LibdeflateException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Decompresses one thread's request bodies, into one buffer. */
public final class Gunzip {
    private final LibdeflateDecompressor decompressor = new LibdeflateDecompressor();
    private byte[] plain = new byte[32 * 1024];

    /** The result is valid until the next call. Bytes after the last gzip member are ignored, as gzip(1) does. */
    ByteBuffer decompress(byte[] bytes, int from, int to, int maxBytes) throws RefusedException {
        int length = 0;
        do {
            DecompressionResult member = decompressMember(bytes, from, to, length, maxBytes);
            from += member.inputBytesConsumed();
            length += member.outputBytesProduced();
        } while (to - from >= 2 && bytes[from] == 0x1f && bytes[from + 1] == (byte) 0x8b);
        return ByteBuffer.wrap(plain, 0, length);
    }

    private DecompressionResult decompressMember(byte[] bytes, int from, int to, int at, int maxBytes)
            throws RefusedException {
        while (true) {
            try {
                return decompressor.gzipDecompressEx(
                        bytes, from, to - from, plain, at, Math.min(plain.length, maxBytes) - at);
            } catch (LibdeflateException e) {
                if (!String.valueOf(e.getMessage()).contains("too small")) { // The library has no error codes.
                    throw new RefusedException(Refusal.CORRUPT_GZIP);
                }
                if (plain.length >= maxBytes) {
                    throw new RefusedException(Refusal.BODY_TOO_LARGE);
                }
                plain = Arrays.copyOf(plain, maxBytes);
            }
        }
    }
}
