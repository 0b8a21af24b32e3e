package org.tamberlane.http.framing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import org.jspecify.annotations.Nullable;

/**
 * The first line of a request that could not be taken. For some requests it says all.
 *
 * @param whole whether it is a GET or POST, and has all of its target
 */
public record RefusedLine(String target, boolean whole) {
    private static final String VERSION = " HTTP/";

    /** Reads as much as there is of the line that starts at {@code from}. */
    static RefusedLine at(byte[] bytes, int from, int to) {
        int feed = Ascii.indexOf(bytes, from, to, '\n');
        String line = text(bytes, from, feed < 0 ? to : feed);
        String rest = line.substring(line.indexOf(' ') + 1).strip();
        if (feed >= 0 && (line.startsWith("GET ") || line.startsWith("POST "))) {
            int version = versionAt(rest);
            return new RefusedLine(
                    version < 0 ? rest : rest.substring(0, version).strip(), true);
        }
        return new RefusedLine(rest.split(" ", 2)[0], false);
    }

    /** The request's line that ends at this line feed, if there is one. The end of a body may come before it. */
    static @Nullable RefusedLine endingAt(byte[] bytes, int from, int feed) {
        String line = text(bytes, from, feed);
        int method = Math.max(line.lastIndexOf("GET "), line.lastIndexOf("POST "));
        return method < 0 || versionAt(line.strip()) < 0 ? null : at(bytes, from + method, feed + 1);
    }

    private static String text(byte[] bytes, int from, int to) {
        return new String(bytes, from, to - from, ISO_8859_1).replace('\t', ' ');
    }

    /** Where a last word such as {@code HTTP/1.1} starts, with its space, or -1. */
    private static int versionAt(String line) {
        int space = line.lastIndexOf(' ');
        return line.regionMatches(true, space, VERSION, 0, VERSION.length()) ? space : -1;
    }
}
