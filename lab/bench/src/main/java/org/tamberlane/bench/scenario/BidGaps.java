package org.tamberlane.bench.scenario;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.tamberlane.escrow.Terms;
import org.tamberlane.exchange.record.Answer;
import org.tamberlane.exchange.record.Bid;
import org.tamberlane.exchange.record.Bidder;
import org.tamberlane.exchange.record.Part;
import org.tamberlane.exchange.record.Recording;

/** Measures how long a bidder went without a bid for any campaign of a shard, or of another group. */
final class BidGaps {
    private record Source(Bidder bidder, int group) {}

    private BidGaps() {}

    /** The longest gap of any bidder between two seconds of the run, by shard. */
    static double[] longestSeconds(Path record, Part part, int shards, int fromSecond, int toSecond)
            throws IOException {
        return longestSeconds(record, part, shards, id -> Terms.shardOf(id, shards), fromSecond, toSecond);
    }

    /** The same for any groups of campaigns, which are numbered from 0. A campaign in group -1 does not count. */
    static double[] longestSeconds(
            Path record, Part part, int groups, ToIntFunction<String> groupOf, int fromSecond, int toSecond)
            throws IOException {
        long fromMicros = part.startMicros() + fromSecond * 1_000_000L;
        long toMicros = part.startMicros() + toSecond * 1_000_000L;
        Map<Source, Long> lastBidMicros = new HashMap<>();
        for (Bidder bidder : part.bidders()) {
            for (int group = 0; group < groups; group++) {
                lastBidMicros.put(new Source(bidder, group), fromMicros);
            }
        }
        double[] longest = new double[groups];
        new Recording(record, List.of(part)).replay((_, event) -> {
            if (event instanceof Answer answer && answer.endMicros() > fromMicros && answer.endMicros() < toMicros) {
                for (Bid bid : answer.bids()) {
                    int group = groupOf.applyAsInt(bid.campaign());
                    if (group < 0) {
                        continue;
                    }
                    var source = new Source(answer.bidder(), group);
                    longest[group] = Math.max(
                            longest[group],
                            (answer.endMicros() - lastBidMicros.getOrDefault(source, fromMicros)) / 1e6);
                    lastBidMicros.merge(source, answer.endMicros(), Math::max);
                }
            }
        });
        lastBidMicros.forEach(
                (source, last) -> longest[source.group()] = Math.max(longest[source.group()], (toMicros - last) / 1e6));
        return longest;
    }
}
