package org.tamberlane.http.framing;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;

/** Decompresses one thread's request bodies, into one buffer. */
public final class Gunzip {
    private byte[] plain = new byte[16 * 1024];

    /** The result is valid until the next call. */
    ByteBuffer decompress(byte[] bytes, int from, int to, int maxBytes) throws RefusedException {
        try (var gzip =
                new GZIPInputStream(new ByteArrayInputStream(bytes, from, to - from), Math.clamp(to - from, 1, 4096))) {
            int length = gzip.readNBytes(plain, 0, plain.length);
            while (length == plain.length && length <= maxBytes) {
                plain = Arrays.copyOf(plain, Math.min(2 * length, maxBytes + 1));
                length += gzip.readNBytes(plain, length, plain.length - length);
            }
            if (length > maxBytes) {
                throw new RefusedException(Refusal.BODY_TOO_LARGE);
            }
            return ByteBuffer.wrap(plain, 0, length);
        } catch (IOException e) {
            throw new RefusedException(Refusal.CORRUPT_GZIP);
        }
    }
}
