package org.tamberlane.http.framing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import org.jspecify.annotations.Nullable;

/**
 * The first line of a request that could not be taken. For some requests it says all.
 *
 * @param whole whether it is a GET or POST, and has all of its target
 */
public record RefusedLine(String target, boolean whole) {
    private static final int VERSION_CHARS = " HTTP/1.1".length();

    /** Reads as much as there is of the line that starts at {@code from}. */
    static RefusedLine at(byte[] bytes, int from, int to) {
        int feed = Ascii.indexOf(bytes, from, to, '\n');
        RefusedLine whole = feed < 0 ? null : endingAt(bytes, from, feed);
        if (whole != null) {
            return whole;
        }
        int end = feed < 0 ? to : feed;
        int start = Math.max(from, Ascii.indexOf(bytes, from, end, ' ') + 1);
        return new RefusedLine(
                new String(bytes, start, Ascii.indexBelow('!', bytes, start, end) - start, ISO_8859_1), false);
    }

    /** The whole line that ends at this line feed, if there is one. The end of a body may come before it. */
    static @Nullable RefusedLine endingAt(byte[] bytes, int from, int feed) {
        int end = feed > from && bytes[feed - 1] == '\r' ? feed - 1 : feed;
        int space = end - VERSION_CHARS;
        if (space < from || !Ascii.equals(bytes, space, end - 1, " HTTP/1.")) {
            return null;
        }
        var line = new String(bytes, from, space - from, ISO_8859_1);
        int method = Math.max(line.lastIndexOf("GET "), line.lastIndexOf("POST "));
        return method < 0 ? null : new RefusedLine(line.substring(line.indexOf(' ', method) + 1), true);
    }
}
