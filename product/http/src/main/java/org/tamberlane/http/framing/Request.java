package org.tamberlane.http.framing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A complete request, viewed where it was read. It is valid only until its reader moves on. */
public final class Request {
    public enum Method {
        GET,
        POST,
        OTHER
    }

    public static final long NOT_STAMPED = Long.MIN_VALUE;

    private final RequestHead head;
    private final int maxBodyBytes;
    private final Gunzip gunzip;
    private byte[] bytes = {};
    private int start;
    private int bodyStart;
    private int bodyEnd;

    Request(RequestHead head, int maxBodyBytes, Gunzip gunzip) {
        this.gunzip = gunzip;
        this.head = head;
        this.maxBodyBytes = maxBodyBytes;
    }

    void locate(byte[] bytes, int start, int bodyStart, int bodyEnd) {
        this.bytes = bytes;
        this.start = start;
        this.bodyStart = bodyStart;
        this.bodyEnd = bodyEnd;
    }

    /** The same request, in memory of its own. */
    public Request copy() {
        var copy = new Request(head.copy(), maxBodyBytes, gunzip);
        byte[] own = Arrays.copyOfRange(bytes, start, bodyEnd + RequestReader.PADDING_BYTES);
        copy.locate(own, 0, bodyStart - start, bodyEnd - start);
        return copy;
    }

    public int length() {
        return bodyEnd - start;
    }

    /** The array in which {@link #targetFrom} and {@link #targetTo} count. */
    public byte[] bytes() {
        return bytes;
    }

    public int targetFrom() {
        return start + head.targetStart;
    }

    public int targetTo() {
        return start + head.targetEnd;
    }

    public Method method() {
        return head.method;
    }

    /** The path and query as sent, still percent-encoded. */
    public String target() {
        return new String(bytes, start + head.targetStart, head.targetEnd - head.targetStart, ISO_8859_1);
    }

    /** Takes the same time wherever they differ, since a target may hold a key. */
    public boolean hasTarget(byte[] target) {
        if (head.targetEnd - head.targetStart != target.length) {
            return false;
        }
        int from = start + head.targetStart;
        int differences = 0;
        for (int i = 0; i < target.length; i++) {
            differences |= bytes[from + i] ^ target[i];
        }
        return differences == 0;
    }

    /** The first value of a header. */
    public @Nullable String header(String lowerCaseName) {
        int line = Ascii.indexOf(bytes, start + head.targetEnd, bodyStart, '\n') + 1;
        while (line < bodyStart - 2) {
            int end = Ascii.indexOf(bytes, line, bodyStart, '\r');
            int colon = Ascii.indexOf(bytes, line, end, ':');
            if (Ascii.equalsIgnoreCase(bytes, line, colon, lowerCaseName)) {
                int from = Ascii.skipBlanks(bytes, colon + 1, end);
                return new String(bytes, from, Ascii.trimBlanks(bytes, from, end) - from, ISO_8859_1);
            }
            line = end + 2;
        }
        return null;
    }

    /** The body, backed by an array. It is decompressed only here, so a request that is shed never pays for that. */
    public ByteBuffer body() throws RefusedException {
        if (head.unknownEncoding) {
            throw new RefusedException(Refusal.UNKNOWN_CONTENT_ENCODING);
        }
        if (!head.gzipped) {
            return ByteBuffer.wrap(bytes, bodyStart, bodyEnd - bodyStart);
        }
        return gunzip.decompress(bytes, bodyStart, bodyEnd, maxBodyBytes);
    }

    public boolean acceptsGzip() {
        return head.acceptsGzip;
    }

    /** When a load balancer says that it received the request, on its wall clock, or {@link #NOT_STAMPED}. */
    public long receivedMillis() {
        return head.receivedMillis;
    }

    /** Whether the client wants the connection closed after the answer. */
    public boolean closes() {
        return head.closes;
    }
}
