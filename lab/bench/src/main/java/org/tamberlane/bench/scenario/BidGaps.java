package org.tamberlane.bench.scenario;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tamberlane.escrow.Terms;
import org.tamberlane.exchange.record.Answer;
import org.tamberlane.exchange.record.Bid;
import org.tamberlane.exchange.record.Bidder;
import org.tamberlane.exchange.record.Part;
import org.tamberlane.exchange.record.Recording;

/** Measures how long a bidder went without a bid for any campaign of a shard. */
final class BidGaps {
    private record Source(Bidder bidder, int shard) {}

    private BidGaps() {}

    /** The longest gap of any bidder between two seconds of the run, by shard. */
    static double[] longestSeconds(Path record, Part part, int shards, int fromSecond, int toSecond)
            throws IOException {
        long fromMicros = part.startMicros() + fromSecond * 1_000_000L;
        long toMicros = part.startMicros() + toSecond * 1_000_000L;
        Map<Source, Long> lastBidMicros = new HashMap<>();
        for (Bidder bidder : part.bidders()) {
            for (int shard = 0; shard < shards; shard++) {
                lastBidMicros.put(new Source(bidder, shard), fromMicros);
            }
        }
        double[] longest = new double[shards];
        new Recording(record, List.of(part)).replay((_, event) -> {
            if (event instanceof Answer answer && answer.endMicros() > fromMicros && answer.endMicros() < toMicros) {
                for (Bid bid : answer.bids()) {
                    int shard = Terms.shardOf(bid.campaign(), shards);
                    var source = new Source(answer.bidder(), shard);
                    longest[shard] = Math.max(
                            longest[shard],
                            (answer.endMicros() - lastBidMicros.getOrDefault(source, fromMicros)) / 1e6);
                    lastBidMicros.merge(source, answer.endMicros(), Math::max);
                }
            }
        });
        lastBidMicros.forEach(
                (source, last) -> longest[source.shard()] = Math.max(longest[source.shard()], (toMicros - last) / 1e6));
        return longest;
    }
}
