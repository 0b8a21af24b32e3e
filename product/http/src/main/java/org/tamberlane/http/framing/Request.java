package org.tamberlane.http.framing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** A complete request, viewed where it was read. It is valid only until its reader moves on. */
public final class Request {
    public enum Method {
        GET,
        POST,
        OTHER
    }

    public static final long NOT_STAMPED = Long.MIN_VALUE;

    private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

    private final RequestHead head;
    private final int maxBodyBytes;
    private final Gunzip gunzip;
    private byte[] bytes = NOTHING.array();
    private ByteBuffer view = NOTHING;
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

    /** Lets go of its array, which would otherwise be held beyond the limit on unfinished requests. */
    void forget() {
        bytes = NOTHING.array();
        view = NOTHING;
    }

    /** The same request, in memory of its own. */
    public Request copy() {
        return copyInto(null);
    }

    /** The same, in the memory of an earlier copy that this thread no longer needs. */
    public Request copyInto(@Nullable Request spare) {
        Request copy = spare != null ? spare : new Request(new RequestHead(), maxBodyBytes, gunzip);
        head.copyInto(copy.head);
        int padded = length() + RequestReader.PADDING_BYTES;
        byte[] own = copy.bytes.length >= padded ? copy.bytes : new byte[padded];
        System.arraycopy(bytes, start, own, 0, length());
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

    /** For telling apart those that are {@link Method#OTHER}. */
    public boolean hasMethod(String name) {
        return Ascii.equals(bytes, start, targetFrom() - 1, name);
    }

    /** The path and query as sent, still percent-encoded. */
    public String target() {
        return new String(bytes, start + head.targetStart, head.targetEnd - head.targetStart, ISO_8859_1);
    }

    /** Takes the same time wherever they differ, since a target may hold a key. */
    public boolean hasTarget(byte[] target) {
        return Ascii.equalsInConstantTime(bytes, targetFrom(), targetTo(), target);
    }

    /** The first value of a header. */
    public @Nullable String header(String lowerCaseName) {
        int from = valueFrom(lowerCaseName);
        return from < 0 ? null : new String(bytes, from, valueTo(from) - from, ISO_8859_1);
    }

    /** The values of all a header's lines, with commas between, as a proxy may fold them. */
    public @Nullable String foldedHeader(String lowerCaseName) {
        int from = valueFrom(lowerCaseName);
        if (from < 0) {
            return null;
        }
        var all = new StringJoiner(",");
        for (; from >= 0; from = valueFrom(lowerCaseName, lineEnd(from) + 2)) {
            all.add(new String(bytes, from, valueTo(from) - from, ISO_8859_1));
        }
        return all.toString();
    }

    /** Whether a header's first value is a prefix, in any case, and then a secret. It takes the same time wherever that differs. */
    public boolean hasSecret(String lowerCaseName, String lowerCasePrefix, byte[] secret) {
        int from = valueFrom(lowerCaseName);
        int secretFrom = from + lowerCasePrefix.length();
        return from >= 0
                && Ascii.equalsInConstantTime(bytes, secretFrom, valueTo(from), secret)
                && Ascii.equalsIgnoreCase(bytes, from, secretFrom, lowerCasePrefix);
    }

    private int valueFrom(String lowerCaseName) {
        return head.mayHave(lowerCaseName) ? valueFrom(lowerCaseName, lineEnd(targetTo()) + 2) : -1;
    }

    private int valueFrom(String lowerCaseName, int firstLine) {
        for (int line = firstLine; line < bodyStart - 2; line = lineEnd(line) + 2) {
            int colon = line + lowerCaseName.length();
            if (colon < bodyStart && bytes[colon] == ':' && Ascii.equalsIgnoreCase(bytes, line, colon, lowerCaseName)) {
                return Ascii.skipBlanks(bytes, colon + 1, bodyStart);
            }
        }
        return -1;
    }

    private int valueTo(int valueFrom) {
        return Ascii.trimBlanks(bytes, valueFrom, lineEnd(valueFrom));
    }

    private int lineEnd(int from) {
        return Ascii.indexOf(bytes, from, bodyStart, '\r');
    }

    /** The body, backed by an array. It is decompressed only here, so a request that is shed never pays for that. */
    @SuppressWarnings({"ReferenceEquality", "ByteBufferBackingArray"})
    public ByteBuffer body() throws RefusedException {
        if (head.unknownEncoding) {
            throw new RefusedException(Refusal.UNKNOWN_CONTENT_ENCODING);
        }
        if (!head.gzipped && !startsAsGzip()) {
            if (view.array() != bytes) {
                view = ByteBuffer.wrap(bytes);
            }
            return view.clear().position(bodyStart).limit(bodyEnd);
        }
        return gunzip.decompress(bytes, bodyStart, bodyEnd, maxBodyBytes);
    }

    /** Some exchanges say so only in their URL. No JSON starts like this. */
    private boolean startsAsGzip() {
        return bodyEnd - bodyStart > 1 && bytes[bodyStart] == 0x1f && bytes[bodyStart + 1] == (byte) 0x8b;
    }

    public BodyType bodyType() {
        return head.bodyType;
    }

    public boolean acceptsGzip() {
        return head.acceptsGzip;
    }

    /** When a proxy says that it received the request, on its wall clock, or {@link #NOT_STAMPED}. */
    public long receivedMillis() {
        return head.receivedMillis;
    }

    /** Whether the client wants the connection closed after the answer. */
    public boolean closes() {
        return head.closes;
    }
}
