package org.tamberlane.auction.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.MalformedRequest;

/** Holds the reader to Jackson: both must accept the same documents, and see the same things in them. */
public final class JacksonComparison {
    private static final List<String> MALFORMED = List.of("malformed");

    /** Jackson stops at half a surrogate pair in a name, which JSON's grammar allows and the reader skips. */
    private static final List<String> NO_VERDICT = List.of("no verdict");

    private static final Set<String> KNOWN_NAMES = Set.copyOf(FieldNames.NAMES.values());
    private static final JsonFactory JACKSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(Grammar.MAX_DEPTH)
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .build();

    private static final Effort EFFORT = new Effort();

    /** Has read every earlier document, broken ones too. */
    private static final JsonValues READER = new JsonValues(EFFORT);

    private static final List<Sweeps> SWEEPS = Stream.concat(
                    Stream.of(new PlainSweeps()), VectorSweeps.slowestFirst().stream())
            .toList();

    private JacksonComparison() {}

    /** Returns false if the document is certainly not a JSON object. */
    public static boolean check(byte[] document) {
        List<String> expected = byJackson(document);
        if (expected.equals(NO_VERDICT)) {
            return true;
        }
        // Bytes on both sides would complete many a broken document, if the reader strayed outside it.
        byte[] padded = new byte[3 + document.length + JsonValues.PADDING_BYTES];
        for (int i = 0; i < padded.length; i++) {
            padded[i] = (byte) "\"}\\ 0\n]".charAt((i + document.length) % 7);
        }
        System.arraycopy(document, 0, padded, 3, document.length);
        for (Sweeps sweeps : SWEEPS) {
            for (List<String> seen : List.of(
                    byReader(sweeps, document, 0, document.length), byReader(sweeps, padded, 3, document.length))) {
                if (!seen.equals(expected)) {
                    throw new AssertionError("Jackson saw " + expected + " but the reader saw " + seen + " in "
                            + new String(document, UTF_8));
                }
            }
        }
        return !expected.equals(MALFORMED);
    }

    /** The values under known fields, on which the two agree once {@link #check} has passed. */
    public static List<String> scalars(byte[] document) {
        return byReader(SWEEPS.getLast(), document, 0, document.length).stream()
                .filter(seen -> seen.startsWith("="))
                .map(seen -> seen.substring(1))
                .toList();
    }

    private static List<String> byReader(Sweeps sweeps, byte[] bytes, int offset, int length) {
        List<String> seen = new ArrayList<>();
        EFFORT.allow(Long.MAX_VALUE);
        try {
            if (!READER.openObject(sweeps, bytes, offset, length)) {
                return MALFORMED;
            }
        } catch (MalformedRequest e) {
            return MALFORMED;
        }
        walk(READER, seen);
        return seen;
    }

    /** Skips each value before it reads it, and requires both to end at the same place. */
    private static void walk(JsonValues reader, List<String> seen) {
        int start = reader.position();
        reader.skip();
        int end = reader.position();
        reader.returnTo(start);
        if (reader.atObject()) {
            seen.add("{");
            for (int field = reader.firstField(); field != Field.NONE; field = reader.nextField()) {
                seen.add(FieldNames.NAMES.get(field));
                walk(reader, seen);
            }
            seen.add("}");
        } else if (reader.atScalar()) {
            seen.add(scalar(reader.scalar().toString()));
        } else {
            seen.add("[");
            for (boolean more = reader.firstItem(); more; more = reader.nextItem()) {
                walk(reader, seen);
            }
            seen.add("]");
        }
        if (reader.position() != end) {
            seen.add("a skip to another place");
        }
    }

    private static List<String> byJackson(byte[] document) {
        String text = new String(document, UTF_8);
        List<String> seen = new ArrayList<>();
        try (JsonParser parser = JACKSON.createParser(text.startsWith("\uFEFF") ? text.substring(1) : text)) {
            do {
                JsonToken token = parser.nextToken();
                if (token == null || (seen.isEmpty() && token != JsonToken.START_OBJECT)) {
                    return MALFORMED;
                } else if (token == JsonToken.FIELD_NAME && !KNOWN_NAMES.contains(parser.currentName())) {
                    parser.nextToken();
                    parser.skipChildren();
                } else if (token != JsonToken.VALUE_NULL) {
                    seen.add(token.isScalarValue() ? scalar(parser.getText()) : parser.getText());
                } else if (parser.getParsingContext().inObject()) {
                    seen.removeLast(); // A null is as if absent.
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
