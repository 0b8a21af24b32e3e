package org.tamberlane.promisecheck.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;

/** Converts between nano-dollars and the decimals on the wire, exactly. */
public final class Dollars {
    private Dollars() {}

    public static long read(JsonNode dollars) {
        return new BigDecimal(dollars.asText()).movePointRight(9).longValueExact();
    }

    public static String write(long nanos) {
        return BigDecimal.valueOf(nanos, 9).toPlainString();
    }

    public static long costOfCpm(JsonNode cpm) {
        return read(cpm) / 1000;
    }

    public static String cpmOfCost(long nanos) {
        return BigDecimal.valueOf(nanos, 6).toPlainString();
    }
}
