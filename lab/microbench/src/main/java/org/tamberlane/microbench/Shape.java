package org.tamberlane.microbench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.tamberlane.exchange.net.Text;
import org.tamberlane.exchange.openrtb.RequestBody;
import org.tamberlane.exchange.workload.Workload;
import org.tamberlane.exchange.workload.WorkloadSpec;

/** The ways in which exchanges write the same requests. */
public enum Shape {
    USUAL,
    FIELD,
    /** Padded to 8 KB with extended ids. */
    LARGE,
    /** Every object's fields in a new order each time, as from a hash map with a random seed. */
    SHUFFLED,
    /** With ten UUIDs as field names in {@code ext}. */
    IDS_AS_KEYS,
    INDENTED,
    /** With a backslash before each slash, as PHP writes. */
    ESCAPED;

    private static final ObjectMapper JSON = new ObjectMapper();

    public byte[][] bodies(long seed, int count) throws IOException {
        var workload = new Workload(this == FIELD ? WorkloadSpec.field(seed) : WorkloadSpec.standard(seed));
        var random = new Random(seed);
        byte[][] bodies = new byte[count][];
        for (int i = 0; i < count; i++) {
            var body = new Text();
            RequestBody.write(seed, "request-" + i, workload.request(i % 4, i), this == LARGE ? 8_000 : 0, body);
            bodies[i] = rewrite(body.toString(), random).getBytes(UTF_8);
        }
        return bodies;
    }

    private String rewrite(String body, Random random) throws IOException {
        return switch (this) {
            case USUAL, FIELD, LARGE -> body;
            case SHUFFLED -> shuffle(JSON.readTree(body), random).toString();
            case IDS_AS_KEYS -> {
                JsonNode request = JSON.readTree(body);
                ObjectNode ext = request.withObjectProperty("ext");
                for (int i = 0; i < 10; i++) {
                    ext.put(new UUID(random.nextLong(), random.nextLong()).toString(), i);
                }
                yield request.toString();
            }
            case INDENTED -> JSON.readTree(body).toPrettyString();
            case ESCAPED -> body.replace("/", "\\/");
        };
    }

    private static JsonNode shuffle(JsonNode node, Random random) {
        node.forEach(child -> shuffle(child, random));
        if (node instanceof ObjectNode object) {
            List<Map.Entry<String, JsonNode>> fields = new ArrayList<>(object.properties());
            Collections.shuffle(fields, random);
            object.removeAll();
            fields.forEach(field -> object.set(field.getKey(), field.getValue()));
        }
        return node;
    }
}
