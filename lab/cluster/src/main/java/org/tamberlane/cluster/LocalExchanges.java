package org.tamberlane.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.Yaml;

/** The exchanges of a local cluster, as fleet file settings. */
final class LocalExchanges {
    private LocalExchanges() {}

    /**
     * Those in the user's file, then each built-in one that the file does not replace. The user's come first so that
     * an error's index is right for their file too.
     */
    static List<ObjectNode> settings(@Nullable Path file, boolean statesGdpr) {
        List<ObjectNode> exchanges = file == null ? new ArrayList<>() : read(file.toAbsolutePath());
        for (String name : List.of("default", "final-losses")) {
            if (exchanges.stream()
                    .noneMatch(exchange -> exchange.path("name").asText().equals(name))) {
                exchanges.add(JsonNodeFactory.instance
                        .objectNode()
                        .put("name", name)
                        .put("network_allowance", "10ms")
                        .put("states_gdpr", statesGdpr)
                        .put("final_losses", name.equals("final-losses")));
            }
        }
        for (ObjectNode exchange : exchanges) {
            if (!exchange.has("key_files")) {
                exchange.putArray("key_files")
                        .add("secrets/exchange-" + exchange.path("name").asText());
            }
        }
        return exchanges;
    }

    private static List<ObjectNode> read(Path file) {
        JsonNode root = Yaml.read(file);
        JsonNode list = root.has("exchanges") ? root.path("exchanges") : root;
        if (!list.isArray() || !list.valueStream().allMatch(JsonNode::isObject)) {
            throw new UserError("--exchanges: " + file + " must hold a list of exchanges, such as"
                    + " [{\"name\": \"adx\", \"network_allowance\": \"20ms\", \"final_losses\": true}]");
        }
        List<ObjectNode> exchanges = new ArrayList<>();
        for (JsonNode exchange : list) {
            if (exchange.get("key_files") instanceof ArrayNode keyFiles) {
                for (int index = 0; index < keyFiles.size(); index++) {
                    keyFiles.set(index, beside(file, keyFiles.path(index)));
                }
            }
            for (JsonNode pair : exchange.path("price_encryption").findParents("encryption_key_file")) {
                pair.properties().forEach(entry -> entry.setValue(beside(file, entry.getValue())));
            }
            exchanges.add((ObjectNode) exchange);
        }
        return exchanges;
    }

    private static JsonNode beside(Path file, JsonNode name) {
        return name.isTextual()
                ? TextNode.valueOf(file.resolveSibling(name.asText()).toString())
                : name;
    }
}
