package org.tamberlane.delivery.cases;

import java.util.LinkedHashMap;
import java.util.Map;

/** What a case measured, by name, in the order of measuring. */
public final class Figures {
    private final Map<String, Double> byName = new LinkedHashMap<>();

    void put(String name, double value) {
        byName.put(name, value);
    }

    void put(String name, long value) {
        put(name, (double) value);
    }

    void putPercent(String name, long part, long whole) {
        putPercent(name, (double) part / (double) whole);
    }

    void putPercent(String name, double share) {
        put(name + ", %", 100 * share);
    }

    public Map<String, Double> byName() {
        return byName;
    }
}
