package org.tamberlane.exchange.net;

import com.fulcrumgenomics.jlibdeflate.LibdeflateCompressor;
import com.fulcrumgenomics.jlibdeflate.LibdeflateDecompressor;
import com.fulcrumgenomics.jlibdeflate.LibdeflateException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** One thread's gzip. The JDK's would cost the generator more than all its other work. */
public final class Gzip {
    private static final int LEVEL = 1;
    private static final int MOST_BYTES = 1 << 20;

    private final LibdeflateCompressor compressor = new LibdeflateCompressor(LEVEL);
    private final LibdeflateDecompressor decompressor = new LibdeflateDecompressor();
    private final byte[] result = new byte[MOST_BYTES];

    /** Compresses, in place, all from this position on. */
    public void compress(Text text, int from) {
        int length = compressor.gzipCompress(text.bytes(), from, text.length() - from, result, 0, result.length);
        text.cutTo(from).add(ByteBuffer.wrap(result, 0, length));
    }

    /** Empty if the bytes are not gzip, or hold over a megabyte. */
    public byte[] decompress(byte[] bytes, int from, int to) {
        try {
            int length = decompressor
                    .gzipDecompressEx(bytes, from, to - from, result, 0, result.length)
                    .outputBytesProduced();
            return Arrays.copyOf(result, length);
        } catch (LibdeflateException e) {
            return new byte[0];
        }
    }
}
