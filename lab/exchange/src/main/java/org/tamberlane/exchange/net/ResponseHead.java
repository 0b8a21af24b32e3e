package org.tamberlane.exchange.net;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Where an HTTP/1.1 response's body lies. Bidders state its length, so chunks are not understood. */
public record ResponseHead(int status, int bodyStart, int bodyEnd, boolean gzipped, boolean last) {
    static final ResponseHead INVALID = new ResponseHead(-1, 0, 0, false, true);

    private static final int MAX_BYTES = 1 << 24;
    private static final String CONNECTION = "\r\nconnection:";
    private static final String CONTENT_LENGTH = "\r\ncontent-length:";
    private static final String CONTENT_ENCODING = "\r\ncontent-encoding:";

    /** Returns null while the head is incomplete. The body may still be. */
    static @Nullable ResponseHead read(byte[] bytes, int from, int to) {
        int bodyStart = from + 4;
        while (bodyStart <= to && !(bytes[bodyStart - 1] == '\n' && bytes[bodyStart - 3] == '\n')) {
            bodyStart++;
        }
        if (bodyStart > to) {
            return to - from > MAX_BYTES ? INVALID : null;
        }
        String head = new String(bytes, from, bodyStart - from, StandardCharsets.ISO_8859_1);
        if (!head.startsWith("HTTP/1.1 ")) {
            return INVALID;
        }
        try {
            int status = Integer.parseInt(head, 9, 12, 10);
            int length = status == 204 ? 0 : Integer.parseInt(field(head, CONTENT_LENGTH));
            boolean gzipped = length > 0 && field(head, CONTENT_ENCODING).equals("gzip");
            return length < 0 || length > MAX_BYTES
                    ? INVALID
                    : new ResponseHead(
                            status,
                            bodyStart,
                            bodyStart + length,
                            gzipped,
                            field(head, CONNECTION).equalsIgnoreCase("close"));
        } catch (NumberFormatException | IndexOutOfBoundsException e) {
            return INVALID;
        }
    }

    /** Of a redirect, whose head is the last in these bytes before its body. Empty if there is none. */
    public String location(byte[] bytes) {
        String head = new String(bytes, 0, bodyStart, StandardCharsets.ISO_8859_1);
        return field(head.substring(Math.max(0, head.lastIndexOf("HTTP/1.1 "))), "\r\nlocation:");
    }

    /** Empty if there is none. */
    private static String field(String head, String name) {
        for (int at = head.indexOf('\r'); at >= 0; at = head.indexOf('\r', at + 1)) {
            if (head.regionMatches(true, at, name, 0, name.length())) {
                int start = at + name.length();
                return head.substring(start, head.indexOf('\r', start)).strip();
            }
        }
        return "";
    }
}
