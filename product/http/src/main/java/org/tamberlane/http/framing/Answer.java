package org.tamberlane.http.framing;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** A response without a body, encoded once. Keep instances in constants: their memory is never released. */
public final class Answer {
    public static final Answer CONTINUE = new Answer(100, "Continue", "");
    public static final Answer NO_CONTENT = new Answer(204, "No Content", "");

    private final int status;
    private final ByteBuf keepingAlive;
    private final ByteBuf closing;

    private Answer(int status, String phrase, String headers) {
        this.status = status;
        String head = "HTTP/1.1 " + status + " " + phrase + "\r\n" + headers;
        keepingAlive = constant(head + "\r\n");
        closing = constant(head + "Connection: close\r\n\r\n");
    }

    /** An error whose cause travels in a header, because OpenRTB wants error bodies empty. */
    public static Answer error(int status, String cause) {
        String extra = switch (status) {
            case 401 -> "WWW-Authenticate: Bearer\r\n";
            case 503 -> "Retry-After: 1\r\n";
            default -> "";
        };
        return new Answer(status, phrase(status), "Content-Length: 0\r\nTamberlane-Error: " + cause + "\r\n" + extra);
    }

    public static Answer methodNotAllowed(String allowed) {
        return new Answer(405, "Method Not Allowed", "Content-Length: 0\r\nAllow: " + allowed + "\r\n");
    }

    public int status() {
        return status;
    }

    /** The response's bytes; {@code last} announces that the connection closes after it. */
    public ByteBuf encode(boolean last) {
        return (last ? closing : keepingAlive).duplicate();
    }

    private static String phrase(int status) {
        return switch (status) {
            case 400 -> "Bad Request";
            case 401 -> "Unauthorized";
            case 403 -> "Forbidden";
            case 404 -> "Not Found";
            case 410 -> "Gone";
            case 413 -> "Content Too Large";
            case 415 -> "Unsupported Media Type";
            case 431 -> "Request Header Fields Too Large";
            case 501 -> "Not Implemented";
            case 503 -> "Service Unavailable";
            default -> throw new IllegalArgumentException("no reason phrase for status " + status);
        };
    }

    private static ByteBuf constant(String text) {
        return Unpooled.unreleasableBuffer(Unpooled.directBuffer(text.length()).writeBytes(text.getBytes(US_ASCII)));
    }
}
