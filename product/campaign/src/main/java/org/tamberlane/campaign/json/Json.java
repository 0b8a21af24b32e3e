package org.tamberlane.campaign.json;

import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Locale;
import java.util.Map;

/** JSON as users write it to us: decimals stay exact, and a repeated key or trailing text is an error. */
public final class Json {
    private static final int MAX_DEPTH = 16;

    /** More than a campaign with every list full has. A few megabytes of empty objects would make a far larger tree. */
    private static final int MAX_TOKENS = 2_000_000;

    public static final JsonMapper MAPPER = mapper(Long.MAX_VALUE);

    private static final JsonMapper LIMITED = mapper(MAX_TOKENS);

    private Json() {}

    private static JsonMapper mapper(long maxTokens) {
        return JsonMapper.builder(new JsonFactoryBuilder()
                        .streamReadConstraints(StreamReadConstraints.builder()
                                .maxNestingDepth(MAX_DEPTH)
                                .maxTokenCount(maxTokens)
                                .build())
                        .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                        .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
                        .build())
                .enable(
                        DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS,
                        DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .build();
    }

    /** Reads any JSON value. An error names {@code field}. */
    public static JsonNode parse(String text, String field) {
        try {
            return LIMITED.readTree(text);
        } catch (JsonProcessingException e) {
            if (e.getOriginalMessage().startsWith("Token count")) {
                throw tooManyTokens(field);
            }
            JsonLocation at = e.getLocation();
            String where = at == null ? "" : " at character " + at.getCharOffset();
            // Jackson's own words for an early end name its settings, which mean nothing to a user.
            String cause = e.getOriginalMessage().startsWith("Unexpected end-of-input")
                    ? "it ends too soon"
                    : e.getOriginalMessage();
            throw invalid(field, "is not valid JSON" + where + ": " + cause);
        } catch (NumberFormatException e) {
            throw invalid(field, "holds a number that is out of range");
        }
    }

    public static ObjectNode parseObject(String text) {
        if (parse(text, "") instanceof ObjectNode object) {
            return object;
        }
        throw invalid("", "must be a JSON object");
    }

    /** The names, values and brackets in its text. */
    public static long countTokens(JsonNode json) {
        long count = json.isContainerNode() ? 2 + (json.isObject() ? json.size() : 0) : 1;
        for (JsonNode inner : json) {
            count += countTokens(inner);
        }
        return count;
    }

    /** Holds a tree that is built of several texts to the limit of one. */
    public static void checkTokens(long count, String field) {
        if (count > MAX_TOKENS) {
            throw tooManyTokens(field);
        }
    }

    private static InvalidFieldException tooManyTokens(String field) {
        return invalid(field, "has more than " + MAX_TOKENS + " names, values and brackets");
    }

    /** Applies an RFC 7396 merge patch to {@code target}, in place. */
    public static ObjectNode merge(ObjectNode target, ObjectNode patch) {
        for (Map.Entry<String, JsonNode> entry : patch.properties()) {
            String name = entry.getKey();
            if (entry.getValue() instanceof ObjectNode inner) {
                merge(target.get(name) instanceof ObjectNode old ? old : target.putObject(name), inner);
            } else {
                // A null stays, where the RFC removes it: readers take it as absent, and can still refuse its name.
                target.set(name, entry.getValue());
            }
        }
        return target;
    }

    /** How JSON spells an enum constant. */
    public static String name(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }

    private static InvalidFieldException invalid(String field, String reason) {
        return new InvalidFieldException(field, field.isEmpty() ? "the text " + reason : reason);
    }
}
