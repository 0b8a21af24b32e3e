package org.tamberlane.http.framing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.regex.Pattern;

/**
 * What a request's line and headers say about its framing. It is fed a line at a time, and its offsets count from the
 * request's first byte, so the bytes may move between lines.
 */
final class RequestHead {
    static final long NO_LENGTH = -1;

    static final long LARGEST_NUMBER = 1L << 50;
    private static final Pattern ZERO_QUALITY = Pattern.compile("(?i);\\s*q=0(\\.0*)?\\s*");

    /** What clients put in {@code Content-Encoding} though it names no coding. */
    private static final Pattern NO_CODING =
            Pattern.compile("(?i)|identity|none|(charset|q)=.*|.*/.*|utf-?8|(us-)?ascii|iso-8859-1");

    Request.Method method = Request.Method.OTHER;
    int targetStart;
    int targetEnd;
    long contentLength = NO_LENGTH;
    boolean chunked;
    boolean closes;
    boolean expectsContinue;
    boolean gzipped;
    boolean unknownEncoding;
    boolean acceptsGzip;
    BodyType bodyType = BodyType.JSON;
    long receivedMillis;
    private boolean http10;

    // How many headers state the length, and where the last one's digits are.
    int lengthHeaders;
    int lengthFrom;
    int lengthTo;

    /** A bit for the length of each header's name, modulo 64. */
    private long nameLengths;

    void copyInto(RequestHead copy) {
        copy.method = method;
        copy.targetStart = targetStart;
        copy.targetEnd = targetEnd;
        copy.gzipped = gzipped;
        copy.unknownEncoding = unknownEncoding;
        copy.acceptsGzip = acceptsGzip;
        copy.bodyType = bodyType;
        copy.receivedMillis = receivedMillis;
        copy.contentLength = contentLength;
        copy.chunked = chunked;
        copy.closes = closes;
        copy.expectsContinue = expectsContinue;
        copy.http10 = http10;
        copy.lengthHeaders = lengthHeaders;
        copy.lengthFrom = lengthFrom;
        copy.lengthTo = lengthTo;
        copy.nameLengths = nameLengths;
    }

    boolean mayHave(String name) {
        return (nameLengths & (1L << name.length())) != 0;
    }

    /** Returns false for a fault in the target, which leaves the framing plain. */
    boolean readRequestLine(byte[] bytes, int start, int end) throws RefusedException {
        int methodEnd = Ascii.tokenEnd(bytes, start, end);
        int space = end - " HTTP/1.1".length();
        require(methodEnd > start && bytes[methodEnd] == ' ' && space > methodEnd);
        reset();
        closes = http10 = Ascii.equals(bytes, space, end, " HTTP/1.0");
        require(http10 || Ascii.equals(bytes, space, end, " HTTP/1.1"));
        if (Ascii.equals(bytes, start, methodEnd, "POST")) {
            method = Request.Method.POST;
        } else {
            method = Ascii.equals(bytes, start, methodEnd, "GET") ? Request.Method.GET : Request.Method.OTHER;
        }
        targetStart = methodEnd + 1 - start;
        targetEnd = space - start;
        return space > methodEnd + 1 && Ascii.indexBelow('!', bytes, methodEnd + 1, end) == space;
    }

    void reset() {
        contentLength = NO_LENGTH;
        nameLengths = lengthHeaders = 0;
        bodyType = BodyType.JSON;
        receivedMillis = Request.NOT_STAMPED;
        closes = http10 = chunked = expectsContinue = gzipped = unknownEncoding = acceptsGzip = false;
    }

    /** Takes the start of a header that is too long to read, which must have no say in the framing. */
    static void passHeader(byte[] bytes, int start, int end) throws RefusedException {
        int colon = colonOf(bytes, start, end - 1);
        require(!Ascii.equalsIgnoreCase(bytes, start, colon, "content-length")
                && !Ascii.equalsIgnoreCase(bytes, start, colon, "transfer-encoding"));
    }

    /** Returns false for a fault that leaves the framing plain. */
    boolean readHeader(byte[] bytes, int requestStart, int start, int end) throws RefusedException {
        int colon = colonOf(bytes, start, end);
        nameLengths |= 1L << (colon - start);
        int from = Ascii.skipBlanks(bytes, colon + 1, end);
        int to = Ascii.trimBlanks(bytes, from, end);
        if (Ascii.equalsIgnoreCase(bytes, start, colon, "content-length")) {
            long length = number(bytes, from, to);
            require((contentLength == NO_LENGTH || contentLength == length) && !chunked);
            contentLength = length;
            lengthHeaders++;
            lengthFrom = from - requestStart;
            lengthTo = to - requestStart;
        } else if (Ascii.equalsIgnoreCase(bytes, start, colon, "transfer-encoding")) {
            require(contentLength == NO_LENGTH && !chunked && !http10);
            if (!Ascii.equalsIgnoreCase(bytes, from, to, "chunked")) {
                throw new RefusedException(Refusal.UNKNOWN_TRANSFER_ENCODING);
            }
            chunked = true;
        } else if (Ascii.equalsIgnoreCase(bytes, start, colon, "connection")) {
            closes |= lists(bytes, from, to, "close");
        } else if (Ascii.equalsIgnoreCase(bytes, start, colon, "expect")) {
            expectsContinue = !http10 && Ascii.equalsIgnoreCase(bytes, from, to, "100-continue");
        } else if (Ascii.equalsIgnoreCase(bytes, start, colon, "accept-encoding")) {
            acceptsGzip |= lists(bytes, from, to, "gzip");
        } else if (Ascii.equalsIgnoreCase(bytes, start, colon, "content-type")) {
            bodyType = BodyType.of(bytes, from, to);
        } else if (Ascii.equalsIgnoreCase(bytes, start, colon, "content-encoding")) {
            readCodings(bytes, from, to);
        } else if (Ascii.equalsIgnoreCase(bytes, start, colon, "tamberlane-received")) {
            return readReceived(bytes, from, to);
        }
        return true;
    }

    private void readCodings(byte[] bytes, int from, int to) {
        for (int end = from; end <= to; end++) {
            if (end == to || bytes[end] == ',' || bytes[end] == ';') {
                int first = Ascii.skipBlanks(bytes, from, end);
                int last = Ascii.trimBlanks(bytes, first, end);
                if (Ascii.equalsIgnoreCase(bytes, first, last, "gzip")
                        || Ascii.equalsIgnoreCase(bytes, first, last, "x-gzip")) {
                    gzipped = true;
                } else if (!unknownEncoding) {
                    unknownEncoding = !NO_CODING
                            .matcher(new String(bytes, first, last - first, ISO_8859_1))
                            .matches();
                }
                from = end + 1;
            }
        }
    }

    private boolean readReceived(byte[] bytes, int from, int to) {
        int minus = Ascii.indexOf(bytes, from, to, '-');
        try {
            receivedMillis =
                    minus < 0 ? millis(bytes, from, to) : millis(bytes, from, minus) - millis(bytes, minus + 1, to);
            return true;
        } catch (RefusedException e) {
            return false;
        }
    }

    /** The index of the colon after a header's or trailer's name. */
    static int colonOf(byte[] bytes, int start, int end) throws RefusedException {
        int colon = Ascii.tokenEnd(bytes, start, end);
        require(colon > start && bytes[colon] == ':');
        return colon;
    }

    /** Milliseconds, or seconds with three decimals. */
    private static long millis(byte[] bytes, int from, int to) throws RefusedException {
        return to - from > 4 && bytes[to - 4] == '.'
                ? number(bytes, from, to - 4) * 1000 + number(bytes, to - 3, to)
                : number(bytes, from, to);
    }

    private static long number(byte[] bytes, int from, int to) throws RefusedException {
        require(to > from);
        long number = 0;
        for (int i = from; i < to; i++) {
            require(bytes[i] >= '0' && bytes[i] <= '9');
            number = Math.min(number * 10 + (bytes[i] - '0'), LARGEST_NUMBER);
        }
        return number;
    }

    /** Whether a comma-separated value has {@code item}, with a quality above zero if it has one. */
    private static boolean lists(byte[] bytes, int from, int to, String item) {
        while (from < to) {
            int comma = Ascii.indexOf(bytes, from, to, ',');
            int end = comma < 0 ? to : comma;
            int nameStart = Ascii.skipBlanks(bytes, from, end);
            int nameEnd = Ascii.tokenEnd(bytes, nameStart, end);
            if (Ascii.equalsIgnoreCase(bytes, nameStart, nameEnd, item)) {
                int rest = Ascii.skipBlanks(bytes, nameEnd, end);
                return rest == end
                        || !ZERO_QUALITY
                                .matcher(new String(bytes, rest, end - rest, ISO_8859_1))
                                .matches();
            }
            from = end + 1;
        }
        return false;
    }

    private static void require(boolean wellFormed) throws RefusedException {
        if (!wellFormed) {
            throw new RefusedException(Refusal.MALFORMED);
        }
    }
}
