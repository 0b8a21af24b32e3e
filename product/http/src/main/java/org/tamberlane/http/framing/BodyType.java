package org.tamberlane.http.framing;

import static java.nio.charset.StandardCharsets.US_ASCII;

/** The format of a request's body, and so of its answer's. */
public enum BodyType {
    /** Any type but the others, since clients seldom name it rightly. */
    JSON("application/json"),
    OCTET_STREAM("application/octet-stream"),
    X_PROTOBUF("application/x-protobuf"),
    PROTOBUF("application/protobuf"),
    GOOGLE_PROTOBUF("application/vnd.google.protobuf"),
    X_GOOGLE_PROTOBUF("application/x-google-protobuf");

    private static final BodyType[] ALL = values();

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
        for (BodyType type : ALL) {
            if (Ascii.equalsIgnoreCase(bytes, from, end, type.mediaType)) {
                return type;
            }
        }
        return JSON;
    }
}
