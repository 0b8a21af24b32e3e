package org.tamberlane.escrow.message;

import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The stop switch.
 *
 * @param drained regions whose bidders send their clients away. That stops no bid
 */
public record Stops(boolean everything, List<String> regions, List<String> exchanges, List<String> drained) {
    private static final Tag<List<String>> DRAINED = Tag.ofList(1, WireWriter::text, WireReader::text);

    public static final Stops NONE = new Stops(false, List.of(), List.of());
    public static final Stops EVERYTHING = new Stops(true, List.of(), List.of());

    public Stops(boolean everything, List<String> regions, List<String> exchanges) {
        this(everything, regions, exchanges, List.of());
    }

    public Stops withEverything(boolean stopped) {
        return new Stops(stopped, regions, exchanges, drained);
    }

    public boolean stops(String region, String exchange) {
        return everything || regions.contains(region) || exchanges.contains(exchange);
    }

    /** All that either of them stops. */
    public Stops and(Stops other) {
        return other.equals(NONE)
                ? this
                : new Stops(
                        everything || other.everything,
                        union(regions, other.regions),
                        union(exchanges, other.exchanges),
                        union(drained, other.drained));
    }

    private static List<String> union(List<String> some, List<String> others) {
        return Stream.concat(some.stream(), others.stream()).distinct().toList();
    }

    public static void write(WireWriter out, Stops stops) {
        out.flag(stops.everything()).list(stops.regions(), WireWriter::text).list(stops.exchanges(), WireWriter::text);
        out.tagged(DRAINED, stops.drained());
    }

    public static Stops read(WireReader in) {
        return new Stops(in.flag(), in.list(WireReader::text), in.list(WireReader::text), in.tagged(DRAINED));
    }
}
