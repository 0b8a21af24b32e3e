package org.tamberlane.http.framing;

import static org.tamberlane.http.framing.Inflater.require;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/** Decompresses one thread's request bodies (RFC 1952), into one buffer. */
public final class Gunzip {
    /** A block of twelve bytes can cost as much as a thousand symbols. A usual megabyte has under a hundred blocks. */
    static final int MAX_BLOCKS = 1024;

    private static final int HEADER_BYTES = 10;
    private static final int TRAILER_BYTES = 8;
    private static final int DEFLATE = 8;
    private static final int HAS_HEADER_CHECKSUM = 2;
    private static final int HAS_EXTRA = 4;
    private static final int HAS_NAME = 8;
    private static final int HAS_COMMENT = 16;
    private static final int RESERVED_FLAGS = 0xe0;

    private final Inflater inflater = new Inflater();
    private final CRC32 checksum = new CRC32();
    private byte[] plain = {};

    /** The result is valid until the next call. Bytes after the last gzip member are ignored, as gzip(1) does. */
    ByteBuffer decompress(byte[] bytes, int from, int to, int maxBytes) throws RefusedException {
        if (plain.length < maxBytes + Inflater.SLACK_BYTES) {
            plain = new byte[maxBytes + Inflater.SLACK_BYTES];
        }
        int length = 0;
        int blocks = 0;
        do {
            inflater.start(bytes, afterHeader(bytes, from, to - TRAILER_BYTES), to - TRAILER_BYTES, plain, length, maxBytes);
            do {
                if (++blocks > MAX_BLOCKS) {
                    throw new RefusedException(Refusal.TOO_MANY_BLOCKS);
                }
            } while (inflater.inflateBlock());
            int added = inflater.outputEnd() - length;
            checksum.reset();
            checksum.update(plain, length, added);
            from = inflater.inputEnd();
            require(intAt(bytes, from) == (int) checksum.getValue() && intAt(bytes, from + 4) == added);
            from += TRAILER_BYTES;
            length += added;
        } while (startsMember(bytes, from, to));
        return ByteBuffer.wrap(plain, 0, length);
    }

    private static boolean startsMember(byte[] bytes, int from, int to) {
        return to - from >= 2 && shortAt(bytes, from) == 0x8b1f;
    }

    private static int afterHeader(byte[] bytes, int from, int to) throws RefusedException {
        require(to - from >= HEADER_BYTES && startsMember(bytes, from, to) && bytes[from + 2] == DEFLATE);
        int flags = bytes[from + 3];
        require((flags & RESERVED_FLAGS) == 0);
        int at = from + HEADER_BYTES;
        if ((flags & HAS_EXTRA) != 0) {
            at += 2 + shortAt(bytes, at);
        }
        for (int texts = Integer.bitCount(flags & (HAS_NAME | HAS_COMMENT)); texts > 0; at++) {
            require(at < to);
            texts -= bytes[at] == 0 ? 1 : 0;
        }
        return at + ((flags & HAS_HEADER_CHECKSUM) != 0 ? 2 : 0);
    }

    private static int shortAt(byte[] bytes, int at) {
        return (bytes[at] & 0xff) | (bytes[at + 1] & 0xff) << 8;
    }

    private static int intAt(byte[] bytes, int at) {
        return shortAt(bytes, at) | shortAt(bytes, at + 2) << 16;
    }
}
