package org.tamberlane.http.framing;

/** Why bytes could not be taken as a request. */
public enum Refusal {
    MALFORMED(400, "malformed HTTP"),
    CORRUPT_GZIP(400, "the body is not valid gzip"),
    BODY_TOO_LARGE(413, "the body is over the size limit"),
    TOO_MANY_BLOCKS(413, "the gzip body has too many blocks"),
    UNKNOWN_CONTENT_ENCODING(415, "the only Content-Encoding is gzip"),
    HEAD_TOO_LARGE(431, "the request line and headers are over the size limit"),
    UNKNOWN_TRANSFER_ENCODING(501, "the only Transfer-Encoding is chunked"),
    OUT_OF_BUFFERS(503, "too many unfinished requests");

    @SuppressWarnings("ImmutableEnumChecker") // An answer never changes.
    private final Answer answer;

    Refusal(int status, String cause) {
        answer = Answer.error(status, cause);
    }

    public Answer answer() {
        return answer;
    }
}
