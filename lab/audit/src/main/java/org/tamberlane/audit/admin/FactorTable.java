package org.tamberlane.audit.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A model, from the admin API's JSON. */
public final class FactorTable {
    private static final int DEVICE_TYPES = 8;

    private final List<String> columns;
    private final double byDefault;
    private final Map<String, Double> factorByKey = new HashMap<>();

    public FactorTable(JsonNode model) {
        columns = model.required("columns").valueStream().map(JsonNode::asText).toList();
        byDefault = model.required("default").asDouble();
    }

    public void add(JsonNode row) {
        factorByKey.put(
                key(column -> row.path(column).asText()), row.required("factor").asDouble());
    }

    Factors find(Map<String, String> facts) {
        return IntStream.rangeClosed(1, columns.contains("device_type") ? DEVICE_TYPES : 1)
                .mapToObj(type -> key(column -> facts.getOrDefault(column, Integer.toString(type))))
                .map(key -> Factors.of(factorByKey.getOrDefault(key, byDefault)))
                .reduce(Factors::or)
                .orElseThrow();
    }

    private String key(UnaryOperator<String> valueOf) {
        return columns.stream().map(valueOf).collect(Collectors.joining("\n"));
    }
}
