package org.tamberlane.status;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Counts of bidders' work: a second's worth, wherever they are sent.
 *
 * @param wins win notices that were saved, repeats included
 * @param answersByMicros a histogram of answer times, by each bucket's upper bound
 */
public record Traffic(
        long requests, long bids, long wins, Map<String, Long> noBidsByReason, SortedMap<Long, Long> answersByMicros) {
    public static final Traffic NONE = new Traffic(0, 0, 0, Map.of(), new TreeMap<>());

    /** The bound of the last bucket, which has none. */
    static final long UNBOUNDED_MICROS = Long.MAX_VALUE;

    public Traffic plus(Traffic other) {
        return new Traffic(
                requests + other.requests,
                bids + other.bids,
                wins + other.wins,
                sum(noBidsByReason, other.noBidsByReason),
                sum(answersByMicros, other.answersByMicros));
    }

    /** Every count changed in the same way. */
    public Traffic map(LongUnaryOperator change) {
        return new Traffic(
                change.applyAsLong(requests),
                change.applyAsLong(bids),
                change.applyAsLong(wins),
                map(noBidsByReason, change),
                map(answersByMicros, change));
    }

    /** The time within which this share of the answers came, interpolated within its bucket; 0 if there were none. */
    public long quantileMicros(double share) {
        double rank = share
                * answersByMicros.values().stream().mapToLong(Long::longValue).sum();
        long lowerMicros = 0;
        for (Map.Entry<Long, Long> bucket : answersByMicros.entrySet()) {
            long count = bucket.getValue();
            if (count > 0 && rank <= count) {
                return bucket.getKey() == UNBOUNDED_MICROS
                        ? lowerMicros
                        : lowerMicros + Math.round((bucket.getKey() - lowerMicros) * rank / count);
            }
            rank -= count;
            lowerMicros = bucket.getKey();
        }
        return 0;
    }

    void write(WireWriter out) {
        out.number(requests)
                .number(bids)
                .number(wins)
                .list(
                        noBidsByReason.entrySet().stream()
                                .filter(each -> each.getValue() > 0)
                                .toList(),
                        (item, each) -> item.text(each.getKey()).number(each.getValue()))
                .list(
                        answersByMicros.entrySet(),
                        (item, each) -> item.number(each.getKey()).number(each.getValue()));
    }

    static Traffic read(WireReader in) {
        return new Traffic(
                in.amount(),
                in.amount(),
                in.amount(),
                toMap(in.list(item -> Map.entry(item.text(), item.amount()))),
                toMap(in.list(item -> Map.entry(item.amount(), item.amount()))));
    }

    private static <K extends Comparable<K>> SortedMap<K, Long> toMap(List<Map.Entry<K, Long>> entries) {
        SortedMap<K, Long> counts = new TreeMap<>();
        entries.forEach(entry -> counts.put(entry.getKey(), entry.getValue()));
        if (counts.size() < entries.size()) {
            throw new MalformedException("a count is listed twice");
        }
        return counts;
    }

    private static <K extends Comparable<K>> SortedMap<K, Long> sum(Map<K, Long> some, Map<K, Long> others) {
        SortedMap<K, Long> sum = new TreeMap<>(some);
        others.forEach((key, count) -> sum.merge(key, count, Long::sum));
        return sum;
    }

    private static <K extends Comparable<K>> SortedMap<K, Long> map(Map<K, Long> counts, LongUnaryOperator change) {
        SortedMap<K, Long> changed = new TreeMap<>(counts);
        changed.replaceAll((_, count) -> change.applyAsLong(count));
        return changed;
    }
}
