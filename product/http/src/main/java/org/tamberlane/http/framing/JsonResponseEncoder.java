package org.tamberlane.http.framing;

import static java.nio.charset.StandardCharsets.US_ASCII;

/** Encodes 200 responses for one thread. */
public final class JsonResponseEncoder {
    /** The most by which a response is longer than its body. */
    public static final int MOST_HEAD_BYTES = 256;

    /** Compression would save a smaller body one packet at most, and cost more than sending that packet. */
    private static final int LEAST_GZIPPED_BYTES = 2048;

    private static final byte[] GZIP = ascii("\r\nContent-Encoding: gzip");
    private static final byte[] DEADLINE = ascii("\r\nTamberlane-Deadline: ");
    private static final byte[] CLOSE = ascii("\r\nConnection: close");
    private static final byte[] HEAD_END = ascii("\r\n\r\n");

    private final Gzip compressor = new Gzip();

    /**
     * Writes the response for the first {@code length} bytes of {@code body} at {@code at}, and returns its end.
     *
     * @param last announces that the connection closes after it
     * @param deadlineMillis for a proxy to check on its own clock, or {@link Request#NOT_STAMPED}
     */
    public int encode(byte[] body, int length, Request request, boolean last, long deadlineMillis, byte[] out, int at) {
        int bodyLength = bodyLength(body, length, request);
        boolean gzip = bodyLength < length;
        at = put(bodyLength, out, put(request.bodyType().answerHead, out, at));
        if (gzip) {
            at = put(GZIP, out, at);
        }
        if (deadlineMillis != Request.NOT_STAMPED) {
            at = put(Math.max(0, deadlineMillis), out, put(DEADLINE, out, at));
        }
        if (last) {
            at = put(CLOSE, out, at);
        }
        at = put(HEAD_END, out, at);
        System.arraycopy(gzip ? compressor.bytes() : body, 0, out, at, bodyLength);
        return at + bodyLength;
    }

    /** Less than {@code length} if the body is sent compressed. */
    public int bodyLength(byte[] body, int length, Request request) {
        boolean compresses = request.acceptsGzip() && length >= LEAST_GZIPPED_BYTES;
        return compresses ? Math.min(length, compressor.compress(body, length)) : length;
    }

    private static int put(byte[] text, byte[] out, int at) {
        System.arraycopy(text, 0, out, at, text.length);
        return at + text.length;
    }

    private static int put(long number, byte[] out, int at) {
        int end = at + 1;
        for (long rest = number; rest >= 10; rest /= 10) {
            end++;
        }
        for (int i = end - 1; i >= at; i--, number /= 10) {
            out[i] = (byte) ('0' + number % 10);
        }
        return end;
    }

    private static byte[] ascii(String text) {
        return text.getBytes(US_ASCII);
    }
}
