package org.tamberlane.escrow.message;

import java.util.List;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * A {@link Bid#source} that has long had no new win in one shard.
 *
 * @param bids those since that win which are past their window and unaccounted for
 * @param wonStampMillis about the stamp of that win's moment, or {@link #NEVER}
 * @param runs when those bids were made, so that a newer win in another shard can discount the earlier ones
 */
public record Winless(int source, long bids, long wonStampMillis, List<Run> runs) {
    public static final long NEVER = -1;

    /** Fewer bids may well all have lost. */
    public static final long LEAST_BIDS = 10_000;

    /** So many bids, none of which has an older stamp. */
    public record Run(long fromStampMillis, long bids) {}

    /** Those of the bids that surely have a newer stamp. */
    public long bidsAfter(long stampMillis) {
        long after = bids;
        for (Run run : runs) {
            after -= stampMillis > wonStampMillis && run.fromStampMillis <= stampMillis ? run.bids : 0;
        }
        return after;
    }

    static void write(WireWriter out, Winless winless) {
        out.number(winless.source()).number(winless.bids()).number(winless.wonStampMillis());
        out.list(
                winless.runs(),
                (pair, run) -> pair.number(run.fromStampMillis()).number(run.bids()));
    }

    static Winless read(WireReader in) {
        return new Winless(
                in.index(),
                in.number(),
                in.more() ? in.number() : Winless.NEVER,
                in.more() ? in.list(pair -> new Winless.Run(pair.amount(), pair.number())) : List.of());
    }
}
