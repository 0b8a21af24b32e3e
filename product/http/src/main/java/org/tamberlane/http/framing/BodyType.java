package org.tamberlane.http.framing;

import static java.nio.charset.StandardCharsets.US_ASCII;

/** The format of a request's body, and so of its answer's. */
public enum BodyType {
    /** Any type but the others, since clients seldom name it rightly. */
    JSON("application/json"),
    OCTET_STREAM("application/octet-stream"),
    PROTOBUF("application/x-protobuf");

    private final String mediaType;

    /** A 200's head, as far as its length. */
    @SuppressWarnings("ImmutableEnumChecker")
    final byte[] answerHead;

    BodyType(String mediaType) {
        this.mediaType = mediaType;
        answerHead = ("HTTP/1.1 200 OK\r\nContent-Type: " + mediaType
                        + "\r\nx-openrtb-version: 2.6\r\nContent-Length: ")
                .getBytes(US_ASCII);
    }

    static BodyType of(byte[] bytes, int from, int to) {
        int semicolon = Ascii.indexOf(bytes, from, to, ';');
        int end = Ascii.trimBlanks(bytes, from, semicolon < 0 ? to : semicolon);
        if (Ascii.equalsIgnoreCase(bytes, from, end, OCTET_STREAM.mediaType)) {
            return OCTET_STREAM;
        }
        return Ascii.equalsIgnoreCase(bytes, from, end, PROTOBUF.mediaType) ? PROTOBUF : JSON;
    }
}
