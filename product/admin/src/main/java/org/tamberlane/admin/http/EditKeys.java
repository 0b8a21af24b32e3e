package org.tamberlane.admin.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.security.SecureRandom;
import java.util.UUID;

/** The keys by which the books tell a repeated edit from a new one. None is zero. */
public final class EditKeys {
    public static final String HEADER = "Idempotency-Key";

    private static final SecureRandom RANDOM = new SecureRandom();

    private EditKeys() {}

    /** The same at every node, if the same caller sends the same request under the same {@link #HEADER}. */
    public static long of(Call call, JsonNode body) {
        return call.header(HEADER)
                .map(key -> String.join("\n", key, call.actor(), call.request().method(), body.toString()))
                .map(text -> UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getLeastSignificantBits())
                .orElseGet(EditKeys::fresh);
    }

    public static long fresh() {
        return RANDOM.nextLong() | Long.MIN_VALUE;
    }
}
