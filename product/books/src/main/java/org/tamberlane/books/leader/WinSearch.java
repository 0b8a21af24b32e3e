package org.tamberlane.books.leader;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.tamberlane.books.BidKey;
import org.tamberlane.books.RecordedWin;
import org.tamberlane.books.WinRow;
import org.tamberlane.books.command.Finding;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Bid;

/** One look for some bids in the win log. The thread that reads the log owns it until it has ended. */
public final class WinSearch {
    /** The leader's own copy of the win log. */
    @FunctionalInterface
    public interface Log {
        /**
         * Offers the search, in order, every row so far that may be of its bids, and then ends it. It may do so later,
         * on another thread.
         */
        void start(WinSearch search);
    }

    private final Map<BidKey, Long> stampByBid = new HashMap<>();
    private final Map<BidKey, Long> recordedFromByBid = new HashMap<>();
    private final Map<BidKey, RecordedWin> found = new HashMap<>();
    private final long asOf;
    private List<Finding> findings = List.of();
    private volatile boolean ended;

    /** @param recordedFrom a bid's stamp, or an earlier time if its row may be older than that */
    public WinSearch(Collection<Bid> bids, ToLongFunction<Bid> recordedFrom, long asOf) {
        bids.forEach(bid -> recordedFromByBid.put(BidKey.of(bid), recordedFrom.applyAsLong(bid)));
        bids.forEach(bid -> stampByBid.put(BidKey.of(bid), bid.stampMillis()));
        this.asOf = asOf;
    }

    /** Those of its bids. */
    public LongStream stampsMillis() {
        return stampByBid.values().stream().mapToLong(Long::longValue);
    }

    /** No row of its bids was recorded before this ledger time. */
    public long earliestMillis() {
        return Collections.min(recordedFromByBid.values()) - Terms.MOST_STAMP_LEAD_MILLIS;
    }

    public void offer(WinRow row) {
        BidKey bid = BidKey.of(row.bid());
        if (stampByBid.containsKey(bid)) {
            found.put(bid, row.recorded());
        }
    }

    /** Ends the search of a log that has every row recorded from this ledger time on. */
    public void finish(long keptFromMillis) {
        findings = recordedFromByBid.entrySet().stream()
                .map(bid -> new Finding(
                        bid.getKey(),
                        asOf,
                        Math.max(0, bid.getValue() - Terms.MOST_STAMP_LEAD_MILLIS) >= keptFromMillis,
                        found.get(bid.getKey())))
                .toList();
        ended = true;
    }

    /** Ends it with no findings. Its bids are looked for again when their bidder repeats them. */
    public void abandon() {
        ended = true;
    }

    public boolean hasEnded() {
        return ended;
    }

    public List<Finding> findings() {
        return findings;
    }
}
