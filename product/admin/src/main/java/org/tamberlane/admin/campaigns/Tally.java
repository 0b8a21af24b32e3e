package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.tamberlane.admin.http.HeavyWork;
import org.tamberlane.admin.http.Reply;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.campaign.json.Json;

/** How many rows of a bulk edit came to each end. */
final class Tally {
    private int created;
    private int updated;
    private int unchanged;

    static void sendDryRun(List<Change> changes, Reply reply) throws IOException {
        sendDryRun(changes, Change::kind, change -> change, reply);
    }

    /** The changes are fetched and described one at a time, as the client takes them. */
    static <T> void sendDryRun(List<T> rows, Function<T, Change.Kind> kindOf, Function<T, Change> changeOf, Reply reply)
            throws IOException {
        var tally = new Tally();
        rows.forEach(row -> tally.add(kindOf.apply(row)));
        try (JsonGenerator json = Json.MAPPER
                .createGenerator(reply.stream("application/json"))
                .disable(JsonGenerator.Feature.AUTO_CLOSE_JSON_CONTENT)) {
            json.writeStartObject();
            for (Map.Entry<String, JsonNode> field :
                    tally.json().put("dry_run", true).properties()) {
                json.writeObjectField(field.getKey(), field.getValue());
            }
            json.writeArrayFieldStart("changes");
            for (T row : rows) {
                if (kindOf.apply(row) != Change.Kind.NONE) {
                    Change change = changeOf.apply(row);
                    // As text, which is far smaller than the tree while it waits for the client.
                    json.writeRawValue(HeavyWork.toCompare(change.bothBytes())
                            .get(() -> change.describe().toString()));
                }
            }
            json.writeEndArray();
            json.writeEndObject();
            json.writeRaw('\n');
        }
    }

    synchronized void add(Change.Kind kind) {
        switch (kind) {
            case CREATE -> created++;
            case RECALL, UPDATE -> updated++;
            case NONE -> unchanged++;
        }
    }

    /** What the books made of a row that they stored. Another write may have made the same change first. */
    void add(WriteOutcome.Kind stored) {
        add(
                switch (stored) {
                    case CREATED -> Change.Kind.CREATE;
                    case UPDATED -> Change.Kind.UPDATE;
                    default -> Change.Kind.NONE;
                });
    }

    synchronized int rows() {
        return created + updated + unchanged;
    }

    synchronized ObjectNode json() {
        return Json.MAPPER
                .createObjectNode()
                .put("dry_run", false)
                .put("created", created)
                .put("updated", updated)
                .put("unchanged", unchanged);
    }
}
