package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.tamberlane.campaign.json.Json;

/** How many rows of a bulk edit came to each end. */
final class Tally {
    private int created;
    private int updated;
    private int unchanged;

    static ObjectNode dryRun(List<Change> changes) {
        var tally = new Tally();
        ArrayNode described = Json.MAPPER.createArrayNode();
        for (Change change : changes) {
            tally.add(change.kind());
            if (change.kind() != Change.Kind.NONE) {
                described.add(change.describe());
            }
        }
        return tally.json().put("dry_run", true).set("changes", described);
    }

    synchronized void add(Change.Kind kind) {
        switch (kind) {
            case CREATE -> created++;
            case RECALL, UPDATE -> updated++;
            case NONE -> unchanged++;
        }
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
