package org.tamberlane.admin.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import org.tamberlane.campaign.json.Json;

/** The keys by which the books tell a repeated edit from a new one. None is zero. */
public final class EditKeys {
    public static final String HEADER = "Idempotency-Key";

    private static final SecureRandom RANDOM = new SecureRandom();
    private static final ObjectWriter SORTED = Json.MAPPER.writer().with(JsonNodeFeature.WRITE_PROPERTIES_SORTED);

    /** What scripts send for a variable that is not set. As a key it would make a second stop a repeat of the first. */
    private static final Pattern UNSET = Pattern.compile("(?i)[\\s\"']*+(?:null|nil|none|undefined)?[\\s\"']*+");

    private EditKeys() {}

    /** The call's {@link #HEADER}, if that holds a key. */
    public static Optional<String> given(Call call) {
        return call.header(HEADER).filter(text -> !isUnset(text));
    }

    static boolean isUnset(String header) {
        return UNSET.matcher(header).matches();
    }

    /** The same at every node, if the same caller sends the same request under the same {@link #HEADER}. */
    public static long of(Call call, JsonNode body) throws JsonProcessingException {
        String header = given(call).orElse(null);
        if (header == null) {
            return fresh();
        }
        return of(call, header, SORTED.writeValueAsString(body));
    }

    /** For rows of a bulk edit that has a {@link #HEADER}. */
    public static long ofRows(Call call, List<? extends JsonNode> rows) {
        return of(call, given(call).orElseThrow(), rows.toString());
    }

    private static long of(Call call, String header, String body) {
        String text = String.join("\n", header, call.actor(), call.request().method(), body);
        return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getLeastSignificantBits();
    }

    public static long fresh() {
        return RANDOM.nextLong() | Long.MIN_VALUE;
    }
}
