package org.tamberlane.http.framing;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.regex.Pattern;

/** A fixed response, encoded once. */
public final class Answer {
    public static final Answer CONTINUE = new Answer(100, "Continue", "");
    public static final Answer NO_CONTENT = new Answer(204, "No Content", "");

    // A readiness page. Xandr looks for a 1 in its body.
    public static final Answer READY = new Answer(200, "OK", "Content-Type: text/plain\r\nContent-Length: 1\r\n", "1");
    public static final Answer UNREADY = new Answer(503, "Service Unavailable", "Content-Length: 0\r\n");

    private static final Pattern UNPRINTABLE = Pattern.compile("[^ -~]");
    private static final int LONGEST_ECHO = 1_024;

    /** A script that sends cookies may read no such answer, so any site may read the rest. */
    private static final String FOR_ANY_SITE = """
            Cache-Control: no-store\r
            Access-Control-Allow-Origin: *\r
            Access-Control-Expose-Headers: Tamberlane-Error\r
            Cross-Origin-Resource-Policy: cross-origin\r
            """;

    private final byte[] keepingAlive;
    private final byte[] closing;

    private Answer(int status, String phrase, String headers) {
        this(status, phrase, headers, "");
    }

    private Answer(int status, String phrase, String headers, String body) {
        String head = "HTTP/1.1 " + status + " " + phrase + "\r\n" + headers;
        keepingAlive = (head + "\r\n" + body).getBytes(US_ASCII);
        closing = (head + "Connection: close\r\n\r\n" + body).getBytes(US_ASCII);
    }

    /** An error whose cause travels in a header, because OpenRTB wants error bodies empty. */
    public static Answer error(int status, String cause) {
        String extra = switch (status) {
            case 401 -> "WWW-Authenticate: Bearer\r\n";
            case 503 -> "Retry-After: 1\r\n";
            default -> "";
        };
        return new Answer(
                status,
                phrase(status),
                "Content-Length: 0\r\nTamberlane-Error: "
                        + UNPRINTABLE.matcher(cause).replaceAll("?") + "\r\n" + extra);
    }

    /** To a URL of printable ASCII. */
    public static Answer redirect(String url) {
        return new Answer(302, "Found", "Content-Length: 0\r\nCache-Control: no-store\r\nLocation: " + url + "\r\n");
    }

    /** The same for a page's pixel or script, on any site. It must have no body. */
    public Answer forBrowsers() {
        return with(FOR_ANY_SITE);
    }

    /** The same, which also sets a cookie of printable ASCII. It must have no body. */
    public Answer withCookie(String cookie) {
        return with("Set-Cookie: " + cookie + "\r\n");
    }

    private Answer with(String headers) {
        String head = new String(keepingAlive, US_ASCII);
        int lineEnd = head.indexOf("\r\n");
        int status = Integer.parseInt(head, "HTTP/1.1 ".length(), "HTTP/1.1 000".length(), 10);
        return new Answer(
                status,
                head.substring("HTTP/1.1 000 ".length(), lineEnd),
                head.substring(lineEnd + 2, head.length() - 2) + headers);
    }

    /** Lets a script on any site send a GET or a POST, with any headers. A beacon has credentials, so it takes no wildcard. */
    public static Answer toPreflight(Request request) {
        return new Answer(
                204,
                "No Content",
                "Access-Control-Allow-Origin: " + echo(request, "origin")
                        + "\r\nAccess-Control-Allow-Headers: " + echo(request, "access-control-request-headers")
                        + "\r\nAccess-Control-Allow-Methods: GET, POST\r\nAccess-Control-Allow-Credentials: true"
                        + "\r\nCache-Control: no-store\r\n");
    }

    private static String echo(Request request, String header) {
        String value = request.foldedHeader(header);
        return value == null
                        || value.length() > LONGEST_ECHO
                        || UNPRINTABLE.matcher(value).find()
                ? "*"
                : value;
    }

    /** A 204 of over so many bytes. */
    public static Answer paddedNoContent(int bytes) {
        return new Answer(204, "No Content", "Tamberlane-Padding: " + "0".repeat(bytes) + "\r\n");
    }

    public static Answer methodNotAllowed(String allowed) {
        return new Answer(
                405,
                "Method Not Allowed",
                "Content-Length: 0\r\nTamberlane-Error: the method must be " + allowed + "\r\nAllow: " + allowed
                        + "\r\n");
    }

    /** The response's bytes, which must not be changed; {@code last} announces that the connection closes after it. */
    public byte[] bytes(boolean last) {
        return last ? closing : keepingAlive;
    }

    private static String phrase(int status) {
        return switch (status) {
            case 400 -> "Bad Request";
            case 401 -> "Unauthorized";
            case 403 -> "Forbidden";
            case 404 -> "Not Found";
            case 409 -> "Conflict";
            case 410 -> "Gone";
            case 413 -> "Content Too Large";
            case 415 -> "Unsupported Media Type";
            case 431 -> "Request Header Fields Too Large";
            case 501 -> "Not Implemented";
            case 503 -> "Service Unavailable";
            default -> throw new IllegalArgumentException("no reason phrase for status " + status);
        };
    }
}
