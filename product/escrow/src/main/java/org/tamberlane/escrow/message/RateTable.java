package org.tamberlane.escrow.message;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The rates of other currencies. The first shard keeps the one table, and sends it with its permits.
 *
 * @param version rises with each change
 * @param setMillis the books' wall time when it was last set, changed or not
 * @param picoUsdByCurrency trillionths of a dollar for one unit
 */
public record RateTable(long version, long setMillis, SortedMap<Integer, Long> picoUsdByCurrency) {
    public static final RateTable NONE = new RateTable(0, 0, Collections.emptySortedMap());

    /** Daily rates last over a long weekend. */
    public static final long LIFE_MILLIS = Duration.ofDays(4).toMillis();

    public boolean isStale(long wallMillis) {
        return wallMillis - setMillis >= LIFE_MILLIS;
    }

    public static void write(WireWriter out, RateTable table) {
        writeRates(out.number(table.version).number(table.setMillis), table.picoUsdByCurrency);
    }

    public static RateTable read(WireReader in) {
        return new RateTable(in.amount(), in.amount(), readRates(in));
    }

    public static void writeRates(WireWriter out, SortedMap<Integer, Long> rates) {
        out.list(
                List.copyOf(rates.entrySet()),
                (item, rate) -> item.number(rate.getKey()).number(rate.getValue()));
    }

    public static SortedMap<Integer, Long> readRates(WireReader in) {
        SortedMap<Integer, Long> rates = new TreeMap<>();
        in.list(item -> Map.entry(item.index(), item.amount()))
                .forEach(rate -> rates.put(rate.getKey(), rate.getValue()));
        return Collections.unmodifiableSortedMap(rates);
    }
}
