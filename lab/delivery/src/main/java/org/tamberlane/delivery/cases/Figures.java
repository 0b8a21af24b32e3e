package org.tamberlane.delivery.cases;

import java.util.LinkedHashMap;
import java.util.Map;

/** What a case measured, by name, in the order of measuring. */
public final class Figures {
    private final Map<String, Double> byName = new LinkedHashMap<>();

    void put(String name, double value) {
        byName.put(name, value);
    }

    void putPercent(String name, double part, double whole) {
        put(name + ", %", 100 * part / whole);
    }

    public Map<String, Double> byName() {
        return byName;
    }
}
