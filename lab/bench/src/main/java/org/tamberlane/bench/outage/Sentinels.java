package org.tamberlane.bench.outage;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.IntStream;
import org.tamberlane.escrow.Terms;

/** Campaigns that outbid all others for a size of their own and never run dry, so that any gap in their bids shows. */
public final class Sentinels {
    /** The one that is cut. */
    public static final String VICTIM = "victim";

    static final String PREFIX = "sentinel-";
    static final long BUDGET_NANO_USD = 999_000_000L * 1_000_000_000;
    static final long PRICE_NANO_USD = 30_000_000;

    private static final List<String> SIZES = List.of("160x600", "300x600", "970x250", "320x100");

    private Sentinels() {}

    /** One in each shard, for the first four. */
    public static String jsonLines(int shards) {
        return IntStream.range(0, Math.min(shards, SIZES.size()))
                .mapToObj(shard -> line(idIn(shard, shards), SIZES.get(shard)))
                .collect(joining());
    }

    public static String jsonLinesWithVictim(int shards) {
        return jsonLines(shards) + line(VICTIM, "320x50");
    }

    private static String idIn(int shard, int shards) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> PREFIX + number)
                .filter(id -> Terms.shardOf(id, shards) == shard)
                .findFirst()
                .orElseThrow();
    }

    static String line(String id, String size) {
        return """
                {"id": "%s", "advertiser": "sentinels", "daily_budget": "%d", "bid_cpm": "%d", "pacing": "asap", \
                "creatives": [{"id": "c", "type": "banner", "sizes": ["%s"], "markup": "<p>sentinel</p>", \
                "domain": "sentinels.example"}]}
                """.formatted(id, BUDGET_NANO_USD / 1_000_000_000, PRICE_NANO_USD / 1_000_000, size);
    }
}
