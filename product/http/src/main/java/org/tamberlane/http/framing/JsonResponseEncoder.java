package org.tamberlane.http.framing;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fulcrumgenomics.jlibdeflate.LibdeflateCompressor;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/** Encodes 200 responses for one thread. */
public final class JsonResponseEncoder implements AutoCloseable {
    /** Compression would save a smaller body one packet at most, and cost more than sending that packet. */
    private static final int LEAST_GZIPPED_BYTES = 2048;

    private static final byte[] HEAD =
            ascii("HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nx-openrtb-version: 2.6\r\nContent-Length: ");
    private static final byte[] GZIP = ascii("\r\nContent-Encoding: gzip");
    private static final byte[] DEADLINE = ascii("\r\nTamberlane-Deadline: ");
    private static final byte[] CLOSE = ascii("\r\nConnection: close");
    private static final byte[] HEAD_END = ascii("\r\n\r\n");

    private final LibdeflateCompressor compressor = new LibdeflateCompressor(1);
    private byte[] compressed = {};

    /**
     * Appends the response to {@code out}.
     *
     * @param json backed by an array
     * @param last announces that the connection closes after it
     * @param deadlineMillis for the load balancer to check on its own clock, or {@link Request#NOT_STAMPED}
     */
    public void encode(ByteBuffer json, boolean acceptsGzip, boolean last, long deadlineMillis, ByteBuf out) {
        boolean gzip = acceptsGzip && json.remaining() >= LEAST_GZIPPED_BYTES;
        ByteBuffer body = gzip ? compress(json) : json;
        out.writeBytes(HEAD).writeCharSequence(Integer.toString(body.remaining()), US_ASCII);
        if (gzip) {
            out.writeBytes(GZIP);
        }
        if (deadlineMillis != Request.NOT_STAMPED) {
            out.writeBytes(DEADLINE).writeCharSequence(Long.toString(deadlineMillis), US_ASCII);
        }
        if (last) {
            out.writeBytes(CLOSE);
        }
        out.writeBytes(HEAD_END).writeBytes(body.array(), body.arrayOffset() + body.position(), body.remaining());
    }

    private ByteBuffer compress(ByteBuffer json) {
        int bound = compressor.gzipCompressBound(json.remaining());
        if (compressed.length < bound) {
            compressed = new byte[2 * bound];
        }
        int length = compressor.gzipCompress(
                json.array(), json.arrayOffset() + json.position(), json.remaining(), compressed, 0, bound);
        return ByteBuffer.wrap(compressed, 0, length);
    }

    @Override
    public void close() {
        compressor.close();
    }

    private static byte[] ascii(String text) {
        return text.getBytes(US_ASCII);
    }
}
