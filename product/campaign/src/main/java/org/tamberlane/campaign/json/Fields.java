package org.tamberlane.campaign.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The fields of one JSON object. A null is the same as an absent field. Ask for each field once. */
public final class Fields {
    private static final int MOST_FIELDS = 20;

    private final ObjectNode object;
    private final String path;
    private final List<String> known = new ArrayList<>(MOST_FIELDS);
    private int knownAndPresent;

    Fields(ObjectNode object, String path) {
        this.object = object;
        this.path = path;
    }

    public Value required(String name) {
        Value value = find(name);
        if (value == null) {
            throw invalid(name, "is required");
        }
        return value;
    }

    public <T> @Nullable T optional(String name, Function<Value, T> read) {
        Value value = find(name);
        return value == null ? null : read.apply(value);
    }

    public <T> T optional(String name, T absent, Function<Value, T> read) {
        Value value = find(name);
        return value == null ? absent : read.apply(value);
    }

    /** A list that may be absent or empty. */
    public <T> List<T> list(String name, int maxSize, Function<Value, T> read) {
        Value value = find(name);
        return value == null ? List.of() : value.list(maxSize, read);
    }

    /** A list with at least one entry. */
    public <T> List<T> requiredList(String name, int maxSize, Function<Value, T> read) {
        List<T> values = required(name).list(maxSize, read);
        if (values.isEmpty()) {
            throw invalid(name, "needs at least one entry");
        }
        return values;
    }

    public InvalidFieldException invalid(String name, String reason) {
        return new InvalidFieldException(pathOf(name), reason);
    }

    /** Allows a field without reading it. */
    void ignore(String name) {
        find(name);
    }

    void refuseUnknown() {
        if (knownAndPresent == object.size()) {
            return;
        }
        for (Map.Entry<String, JsonNode> field : object.properties()) {
            if (!known.contains(field.getKey())) {
                throw invalid(field.getKey(), "is not a known field; these are: " + String.join(", ", known));
            }
        }
    }

    private @Nullable Value find(String name) {
        known.add(name);
        JsonNode node = object.get(name);
        if (node != null) {
            knownAndPresent++;
        }
        return node == null || node.isNull() ? null : new Value(node, pathOf(name));
    }

    private String pathOf(String name) {
        return path.isEmpty() ? name : path + "." + name;
    }
}
