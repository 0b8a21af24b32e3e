package org.tamberlane.http.framing;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Splits one connection's bytes into HTTP/1.1 requests.
 *
 * <p>After {@link #feed}, call {@link #peek} and {@link #advance} for each request, then {@link #keepRest}. Requests
 * are read in the array that was fed, and only leftover bytes are copied, so a connection between requests holds no
 * buffer. A request that is refused is skipped, if it is plain where it ends. Otherwise the stream can't be followed, and
 * whatever then looks like a request's line is refused too, so that no such line goes untold.
 */
public final class RequestReader {
    public static final int MAX_HEAD_BYTES = 64 * 1024;

    private static final int SHORTEST_LINE_BYTES = "GET / HTTP/1.1".length();
    private static final int LARGE_BODY_BYTES = 16 * 1024;

    /** Readable bytes after every request, for readers that take many at a time. Arrays that are fed must have them too. */
    public static final int PADDING_BYTES = 64;

    private static final byte[] NONE = {};

    private enum Expecting {
        REQUEST_LINE,
        HEADER,
        /** The rest of a line that is longer than a head may be. */
        LONG_LINE,
        BODY,
        CHUNK_SIZE,
        CHUNK,
        CHUNK_END,
        TRAILER,
        NOTHING
    }

    private final int maxBodyBytes;
    private final RequestHead head = new RequestHead();
    private final KnownHeads knownHeads;
    private final Request request;

    private byte[] kept = NONE;
    /** Either {@link #kept} or the array that was fed. */
    private byte[] bytes = NONE;

    private int start;
    private int end;
    private Expecting expecting = Expecting.REQUEST_LINE;

    // These count from start. Chunks are moved together in place, so bodyEnd can trail cursor.
    private int cursor;
    private int bodyStart;
    private int bodyEnd;
    private long missingBytes;
    private int trailerBytes;
    private boolean skipping;
    /** Why the request is being skipped, until {@link #peek} has told of it. */
    private @Nullable RefusedException untold;

    private boolean lost;
    private boolean bodyDropped;

    public RequestReader(int maxBodyBytes, Gunzip gunzip, KnownHeads knownHeads) {
        this.knownHeads = knownHeads;
        this.maxBodyBytes = maxBodyBytes;
        request = new Request(head, maxBodyBytes, gunzip);
    }

    /** Adds a range of {@code input}, which may be overwritten until {@link #keepRest}. */
    public void feed(byte[] input, int from, int to) {
        if (start == end) {
            bytes = input;
            start = from;
            end = to;
            return;
        }
        int length = to - from;
        if (end + length + PADDING_BYTES > bytes.length) {
            moveToOwnBuffer(end - start + Math.max(length, (end - start) / 2));
        }
        System.arraycopy(input, from, bytes, end, length);
        end += length;
    }

    /** The oldest request that has not been passed, or null if it is unfinished. */
    public @Nullable Request peek() throws RefusedException {
        while (expecting != Expecting.NOTHING) {
            if (lost) {
                refuseNextLine();
                return null;
            }
            if (!readPart()) {
                return null;
            }
            if (skipping && expecting == Expecting.NOTHING) {
                advance();
            }
            RefusedException refused = untold;
            if (refused != null) {
                untold = null;
                throw refused;
            }
        }
        request.locate(bytes, start, start + bodyStart, start + (bodyDropped ? bodyStart : bodyEnd));
        return request;
    }

    private void refuseNextLine() throws RefusedException {
        for (int feed; (feed = Ascii.indexOf(bytes, start + cursor, end, '\n')) >= 0; ) {
            RefusedLine line = feed - start < SHORTEST_LINE_BYTES ? null : RefusedLine.endingAt(bytes, start, feed);
            start = feed + 1;
            cursor = 0;
            if (line != null) {
                throw new RefusedException(Refusal.MALFORMED, line);
            }
        }
        start = Math.max(start, end - MAX_HEAD_BYTES);
        cursor = end - start;
    }

    /** The line of the request that is being read, unless that has been told of. */
    public @Nullable RefusedLine unfinishedLine() {
        return lost || skipping || start == end
                ? null
                : RefusedLine.at(bytes, start, Math.min(end, start + MAX_HEAD_BYTES));
    }

    /** The unfinished request without its body, if its head is whole. */
    public @Nullable Request peekHead() {
        if (lost || skipping || expecting.compareTo(Expecting.BODY) < 0) {
            return null;
        }
        request.locate(bytes, start, start + bodyStart, start + bodyStart);
        return request;
    }

    /** Whether bytes follow the request that {@link #peek} returned. */
    public boolean hasMore() {
        return start + cursor < end;
    }

    /** Passes the request that {@link #peek} returned. */
    public void advance() {
        start += cursor;
        cursor = trailerBytes = 0;
        skipping = bodyDropped = false;
        expecting = Expecting.REQUEST_LINE;
    }

    /** True, once, for an unfinished request whose client waits for {@code 100 Continue}. */
    public boolean takeExpectation() {
        if (expecting.compareTo(Expecting.BODY) < 0 || !head.expectsContinue) {
            return false;
        }
        head.expectsContinue = false;
        return true;
    }

    /** Copies what has not been passed, so that the array that was fed can be used again. */
    @SuppressWarnings("ReferenceEquality")
    public void keepRest() {
        if (skipping) {
            start += cursor;
            cursor = bodyStart = bodyEnd = 0;
        }
        if (start == end) {
            if (kept != NONE) {
                bytes = kept = NONE;
                request.forget();
            }
            return;
        }
        if (expecting.compareTo(Expecting.BODY) > 0 && cursor > bodyEnd && expecting != Expecting.NOTHING) {
            System.arraycopy(bytes, start + cursor, bytes, start + bodyEnd, end - start - cursor);
            end -= cursor - bodyEnd;
            cursor = bodyEnd;
        }
        if (bytes != kept) {
            moveToOwnBuffer(end - start);
        }
    }

    /** After {@link #keepRest}, lets go of an unfinished body that is large. Its request will have an empty one. */
    public void dropLargeBody() {
        boolean inBody =
                expecting.compareTo(Expecting.BODY) >= 0 && expecting != Expecting.NOTHING && !skipping && !lost;
        if (inBody && bodyEnd - bodyStart > LARGE_BODY_BYTES) {
            bodyDropped = true;
            System.arraycopy(bytes, start + cursor, bytes, start + bodyStart, end - start - cursor);
            end -= cursor - bodyStart;
            cursor = bodyEnd = bodyStart;
        }
        if (kept.length > end - start + 2 * LARGE_BODY_BYTES) {
            moveToOwnBuffer(end - start);
        }
    }

    /** Whether it is between requests, and so could serve another connection. */
    public boolean isEmpty() {
        return start == end && !skipping && !lost;
    }

    public int heldBytes() {
        return kept.length;
    }

    private void moveToOwnBuffer(int capacity) {
        byte[] own = new byte[capacity + PADDING_BYTES];
        System.arraycopy(bytes, start, own, 0, end - start);
        bytes = kept = own;
        request.forget();
        end -= start;
        start = 0;
    }

    private boolean readPart() throws RefusedException {
        try {
            return switch (expecting) {
                case BODY, CHUNK -> readContent();
                case LONG_LINE -> passLongLine();
                case REQUEST_LINE -> recallHead() || readLine();
                default -> readLine();
            };
        } catch (RefusedException e) {
            RefusedLine line = unfinishedLine();
            int lineFeed = line == null || cursor > 0 ? -1 : Ascii.indexOf(bytes, start, end, '\n');
            start = lineFeed < 0 ? start + cursor : lineFeed + 1;
            cursor = 0;
            lost = true;
            skipping = false;
            expecting = Expecting.REQUEST_LINE;
            throw new RefusedException(e.refusal(), line);
        }
    }

    private boolean recallHead() {
        int length = knownHeads.recall(bytes, start, end, head);
        if (length == KnownHeads.UNKNOWN) {
            return false;
        }
        cursor = length;
        expecting = startBody();
        return true;
    }

    private void skip(Refusal refusal) {
        if (!skipping) {
            untold = new RefusedException(refusal, unfinishedLine());
            skipping = true;
        }
    }

    private boolean passLongLine() throws RefusedException {
        int to = Ascii.lineEnd(bytes, start + cursor, end);
        if (to < 0) {
            cursor = Math.max(cursor, end - start - 1); // The last byte may be the CR.
            return false;
        }
        cursor = to + 2 - start;
        expecting = Expecting.HEADER;
        return true;
    }

    /** The head has passed its limit in this line. Once it is being skipped, the limit is for each line alone. */
    private void skipHead(int from, int to) throws RefusedException {
        if (expecting == Expecting.REQUEST_LINE) {
            head.reset();
            expecting = Expecting.LONG_LINE;
        } else if (skipping) {
            RequestHead.passHeader(bytes, from, to);
            expecting = Expecting.LONG_LINE;
        }
        skip(Refusal.HEAD_TOO_LARGE);
    }

    private boolean readContent() {
        int taken = (int) Math.min(missingBytes, end - start - cursor);
        if (cursor != bodyEnd) {
            System.arraycopy(bytes, start + cursor, bytes, start + bodyEnd, taken);
        }
        cursor += taken;
        bodyEnd += taken;
        missingBytes -= taken;
        if (missingBytes > 0) {
            return false;
        }
        expecting = expecting == Expecting.BODY ? Expecting.NOTHING : Expecting.CHUNK_END;
        return true;
    }

    private boolean readLine() throws RefusedException {
        int from = start + cursor;
        boolean inHead = expecting.compareTo(Expecting.BODY) < 0;
        int allowed = MAX_HEAD_BYTES - (inHead && !skipping ? cursor : trailerBytes);
        int to = Ascii.lineEnd(bytes, from, Math.min(end, from + allowed));
        if (to < 0) {
            if (end - from < allowed) {
                return false;
            }
            if (!inHead) {
                throw new RefusedException(Refusal.HEAD_TOO_LARGE);
            }
            skipHead(from, from + allowed);
            return true;
        }
        cursor = to + 2 - start;
        try {
            expecting = switch (expecting) {
                case REQUEST_LINE -> readRequestLine(from, to);
                case HEADER -> readHeader(from, to);
                case CHUNK_SIZE -> readChunkSize(from, to);
                case CHUNK_END -> readChunkEnd(from, to);
                case TRAILER -> readTrailer(from, to);
                case LONG_LINE, BODY, CHUNK, NOTHING ->
                    throw new IllegalStateException("no line is due in " + expecting);
            };
        } catch (RefusedException e) {
            cursor = from - start; // This line may be the next request's first.
            throw e;
        }
        return true;
    }

    private Expecting readRequestLine(int from, int to) throws RefusedException {
        if (from == to) { // Some clients end a body with a line break that its length leaves out.
            advance();
            return Expecting.REQUEST_LINE;
        }
        if (!head.readRequestLine(bytes, from, to)) {
            skip(Refusal.MALFORMED);
        }
        return Expecting.HEADER;
    }

    private Expecting readHeader(int from, int to) throws RefusedException {
        if (from < to) {
            if (!head.readHeader(bytes, start, from, to)) {
                skip(Refusal.MALFORMED);
            }
            return Expecting.HEADER;
        }
        if (!skipping) {
            knownHeads.learn(bytes, start, start + cursor, head);
        }
        return startBody();
    }

    private Expecting startBody() {
        bodyStart = bodyEnd = cursor;
        if (head.chunked) {
            return Expecting.CHUNK_SIZE;
        }
        return expectContent(Math.max(0, head.contentLength), Expecting.BODY);
    }

    private Expecting readChunkSize(int from, int to) throws RefusedException {
        long size = 0;
        int i = from;
        for (; i < to && HexFormat.isHexDigit(bytes[i]); i++) {
            size = Math.min(size * 16 + HexFormat.fromHexDigit(bytes[i]), RequestHead.LARGEST_NUMBER);
        }
        int rest = Ascii.skipBlanks(bytes, i, to);
        if (i == from || (rest < to && bytes[rest] != ';')) {
            throw new RefusedException(Refusal.MALFORMED);
        }
        return expectContent(size, size == 0 ? Expecting.TRAILER : Expecting.CHUNK);
    }

    private static Expecting readChunkEnd(int from, int to) throws RefusedException {
        if (from < to) {
            throw new RefusedException(Refusal.MALFORMED);
        }
        return Expecting.CHUNK_SIZE;
    }

    private Expecting readTrailer(int from, int to) throws RefusedException {
        if (from == to) {
            return Expecting.NOTHING;
        }
        RequestHead.colonOf(bytes, from, to);
        trailerBytes += to + 2 - from;
        return Expecting.TRAILER;
    }

    private Expecting expectContent(long length, Expecting next) {
        missingBytes = length;
        if (bodyEnd - bodyStart + length > maxBodyBytes) {
            skip(Refusal.BODY_TOO_LARGE);
        }
        return next;
    }
}
