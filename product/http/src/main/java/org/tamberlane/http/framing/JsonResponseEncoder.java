package org.tamberlane.http.framing;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.Deflater;

/** Encodes 200 responses for one thread. It keeps its deflater, whose set-up costs more than compressing a bid. */
public final class JsonResponseEncoder implements AutoCloseable {
    private static final byte[] HEAD =
            ascii("HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nx-openrtb-version: 2.6\r\nContent-Length: ");
    private static final byte[] GZIP = ascii("\r\nContent-Encoding: gzip");
    private static final byte[] DEADLINE = ascii("\r\nTamberlane-Deadline: ");
    private static final byte[] CLOSE = ascii("\r\nConnection: close");
    private static final byte[] HEAD_END = ascii("\r\n\r\n");
    private static final byte[] GZIP_MEMBER_HEADER = {0x1f, (byte) 0x8b, Deflater.DEFLATED, 0, 0, 0, 0, 0, 0, -1};
    private static final int DEFLATE_STEP_BYTES = 4096;

    private final Deflater deflater = new Deflater(Deflater.BEST_SPEED, true);
    private final CRC32 checksum = new CRC32();
    private final ByteBuf compressed = Unpooled.buffer();

    /**
     * Appends the response to {@code out}.
     *
     * @param last announces that the connection closes after it
     * @param deadlineMillis for the load balancer to check on its own clock, or {@link Request#NOT_STAMPED}
     */
    public void encode(ByteBuffer json, boolean gzip, boolean last, long deadlineMillis, ByteBuf out) {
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
        out.writeBytes(HEAD_END).writeBytes(body);
    }

    private ByteBuffer compress(ByteBuffer json) {
        int length = json.remaining();
        checksum.reset();
        checksum.update(json.duplicate());
        deflater.reset();
        deflater.setInput(json);
        deflater.finish();
        compressed.clear().writeBytes(GZIP_MEMBER_HEADER);
        while (!deflater.finished()) {
            int at = compressed.ensureWritable(DEFLATE_STEP_BYTES).writerIndex();
            compressed.writerIndex(at + deflater.deflate(compressed.array(), at, compressed.writableBytes()));
        }
        return compressed
                .writeIntLE((int) checksum.getValue())
                .writeIntLE(length)
                .nioBuffer();
    }

    @Override
    public void close() {
        deflater.end();
    }

    private static byte[] ascii(String text) {
        return text.getBytes(US_ASCII);
    }
}
