package org.tamberlane.auction.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Holds the byte cursor to Jackson: both must accept the same documents, and see the same things in them. */
public final class CursorComparison {
    private static final List<String> MALFORMED = List.of("malformed");

    /** Jackson stops at half a surrogate pair in a name, which JSON's grammar allows and the cursor skips. */
    private static final List<String> NO_VERDICT = List.of("no verdict");

    private static final Set<String> KNOWN_NAMES =
            Stream.of(Field.values()).map(Field::jsonName).collect(Collectors.toSet());
    private static final JsonFactory JACKSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(Parser.MAX_DEPTH)
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .build();

    /** Has read every earlier document, broken ones too, and so recognises phrases that a new cursor must parse. */
    private static final JsonCursor EXPERIENCED = new JsonCursor(Integer.MAX_VALUE);

    /** Learns little, so that the parser takes over at all kinds of place. */
    private static final JsonCursor SLOW_LEARNER = new JsonCursor(3);

    private CursorComparison() {}

    /** Returns false if the document is certainly not JSON. */
    public static boolean check(byte[] document) {
        List<String> expected = byJackson(document);
        if (expected.equals(NO_VERDICT)) {
            return true;
        }
        // Bytes on both sides would complete many a broken document, if the cursor strayed outside it.
        byte[] padded = new byte[document.length + 20];
        Arrays.fill(padded, (byte) '"');
        System.arraycopy(document, 0, padded, 3, document.length);
        for (List<String> seen : List.of(
                byCursor(new JsonCursor(0), document, 0, document.length),
                byCursor(new JsonCursor(1 + document.length % 16), document, 0, document.length),
                byCursor(SLOW_LEARNER, document, 0, document.length),
                byCursor(EXPERIENCED, padded, 3, document.length),
                byCursor(EXPERIENCED, document, 0, document.length))) {
            if (!seen.equals(expected)) {
                throw new AssertionError("Jackson saw " + expected + " but the cursor saw " + seen + " in "
                        + new String(document, UTF_8));
            }
        }
        return !expected.equals(MALFORMED);
    }

    /** The values under known fields, on which the two agree once {@link #check} has passed. */
    public static List<String> scalars(byte[] document) {
        return byCursor(EXPERIENCED, document, 0, document.length).stream()
                .filter(seen -> seen.startsWith("="))
                .map(seen -> seen.substring(1))
                .toList();
    }

    private static List<String> byCursor(JsonCursor cursor, byte[] bytes, int offset, int length) {
        List<String> seen = new ArrayList<>();
        try {
            cursor.open(bytes, offset, length);
            walk(cursor, seen);
            return seen;
        } catch (MalformedRequest e) {
            return MALFORMED;
        }
    }

    private static void walk(JsonCursor cursor, List<String> seen) {
        switch (cursor.shape()) {
            case Tape.OBJECT -> {
                seen.add("{");
                cursor.enter();
                for (Field field = cursor.nextField(); field != null; field = cursor.nextField()) {
                    seen.add(field.jsonName());
                    walk(cursor, seen);
                }
                seen.add("}");
            }
            case Tape.ARRAY -> {
                seen.add("[");
                cursor.enter();
                while (cursor.nextElement()) {
                    walk(cursor, seen);
                }
                seen.add("]");
            }
            case Tape.NULL -> {
                seen.add("null");
                cursor.skip();
            }
            default -> seen.add(scalar(cursor.scalar().toString()));
        }
    }

    private static List<String> byJackson(byte[] document) {
        String text = new String(document, UTF_8);
        List<String> seen = new ArrayList<>();
        try (JsonParser parser = JACKSON.createParser(text.startsWith("\uFEFF") ? text.substring(1) : text)) {
            do {
                JsonToken token = parser.nextToken();
                if (token == null) {
                    return MALFORMED;
                } else if (token == JsonToken.FIELD_NAME && !KNOWN_NAMES.contains(parser.currentName())) {
                    parser.nextToken();
                    parser.skipChildren();
                } else {
                    boolean isScalar = token.isScalarValue() && token != JsonToken.VALUE_NULL;
                    seen.add(isScalar ? scalar(parser.getText()) : parser.getText());
                }
            } while (!parser.getParsingContext().inRoot());
            return parser.nextToken() == null ? seen : MALFORMED;
        } catch (IOException e) {
            return e.getMessage().contains("surrogate") ? NO_VERDICT : MALFORMED;
        }
    }

    /** Half of a surrogate pair has no UTF-8, so it compares as the replacement character. */
    private static String scalar(String text) {
        StringBuilder whole = new StringBuilder("=");
        text.codePoints().forEach(c -> whole.appendCodePoint(Character.getType(c) == Character.SURROGATE ? 0xFFFD : c));
        return whole.toString();
    }
}
