package org.tamberlane.auction.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A cursor on Jackson's streaming parser. */
public final class JacksonCursor implements JsonCursor {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_DEPTH)
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .build();
    private static final Map<String, Field> FIELDS =
            new HashMap<>(Arrays.stream(Field.values()).collect(Collectors.toMap(Field::jsonName, field -> field)));

    private final Text text = new Text();
    private @Nullable JsonParser parser;

    @Override
    public void open(byte[] bytes, int offset, int length) {
        try {
            parser = FACTORY.createParser(bytes, offset, length);
        } catch (IOException e) {
            throw malformed(e);
        }
        if (advance() == null) {
            throw new MalformedRequest("the body is empty");
        }
    }

    @Override
    public Shape shape() {
        return switch (parser().currentToken()) {
            case START_OBJECT -> Shape.OBJECT;
            case START_ARRAY -> Shape.ARRAY;
            case VALUE_NULL -> Shape.NULL;
            default -> Shape.SCALAR;
        };
    }

    @Override
    public void enter() {}

    @Override
    public @Nullable Field nextField() {
        try {
            for (String name = parser().nextFieldName(); name != null; name = parser().nextFieldName()) {
                advance();
                Field field = FIELDS.get(name);
                if (field != null) {
                    return field;
                }
                skip();
            }
            return null;
        } catch (IOException e) {
            throw malformed(e);
        }
    }

    @Override
    public boolean nextElement() {
        return advance() != JsonToken.END_ARRAY;
    }

    @Override
    public Text scalar() {
        try {
            byte[] utf8 = parser().getText().getBytes(UTF_8);
            return text.view(utf8, 0, utf8.length);
        } catch (IOException e) {
            throw malformed(e);
        }
    }

    @Override
    public void skip() {
        try {
            parser().skipChildren();
        } catch (IOException e) {
            throw malformed(e);
        }
    }

    @Override
    public void close() {
        if (advance() != null) {
            throw new MalformedRequest("text follows the JSON document");
        }
        try {
            parser().close();
        } catch (IOException e) {
            throw malformed(e);
        }
    }

    private @Nullable JsonToken advance() {
        try {
            return parser().nextToken();
        } catch (IOException e) {
            throw malformed(e);
        }
    }

    private JsonParser parser() {
        return Objects.requireNonNull(parser);
    }

    private static MalformedRequest malformed(IOException cause) {
        return new MalformedRequest("not JSON: " + cause.getMessage());
    }
}
