package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.escrow.message.Winless;
import org.tamberlane.escrow.message.Winless.Run;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * When a source's bids were made, less those that were finally lost. Runs are joined so that every permit can carry them.
 * That only makes bids look older than they are.
 */
final class BidRuns {
    private static final long STEP_MILLIS = 250;
    private static final int MOST_RUNS = 32;
    private static final long SHORT_RUN_BIDS = 100;

    private final Long2LongAVLTreeMap bidsByStamp = new Long2LongAVLTreeMap();

    void add(long stampMillis, long bids) {
        if (bids != 0) {
            bidsByStamp.addTo(stampMillis - stampMillis % STEP_MILLIS, bids);
        }
    }

    void clear() {
        bidsByStamp.clear();
    }

    /** Oldest first. */
    List<Run> before(long stampMillis) {
        List<Run> runs = new ArrayList<>();
        bidsByStamp.headMap(stampMillis).forEach((from, bids) -> runs.add(new Run(from, bids)));
        return runs;
    }

    /** Joins runs that are older than this stamp, until they are few. */
    void joinBefore(long stampMillis) {
        List<Run> runs = before(stampMillis);
        // After a win in either of the two oldest, enough bids would be left in any case.
        while (runs.size() > 2 && runs.stream().skip(2).mapToLong(Run::bids).sum() >= Winless.LEAST_BIDS) {
            joinWithNext(runs, 0);
        }
        while (runs.size() > 1) {
            int least = 0;
            for (int place = 1; place < runs.size() - 1; place++) {
                least = bidsWithNext(runs, place) < bidsWithNext(runs, least) ? place : least;
            }
            if (runs.size() <= MOST_RUNS && bidsWithNext(runs, least) > SHORT_RUN_BIDS) {
                return;
            }
            joinWithNext(runs, least);
        }
    }

    void write(WireWriter out) {
        out.list(
                bidsByStamp.long2LongEntrySet(),
                (pair, run) -> pair.number(run.getLongKey()).number(run.getLongValue()));
    }

    void read(WireReader in) {
        for (int left = in.index(); left > 0; left--) {
            bidsByStamp.put(in.amount(), in.number());
        }
    }

    private void joinWithNext(List<Run> runs, int place) {
        var joined = new Run(runs.get(place).fromStampMillis(), bidsWithNext(runs, place));
        bidsByStamp.remove(runs.remove(place + 1).fromStampMillis());
        bidsByStamp.put(joined.fromStampMillis(), joined.bids());
        runs.set(place, joined);
    }

    private static long bidsWithNext(List<Run> runs, int place) {
        return runs.get(place).bids() + runs.get(place + 1).bids();
    }
}
