package org.tamberlane.escrow.bidder;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Report;

/** One exchange as a source of bids in this bidder's region. Any thread may use it. */
public final class Source {
    /** What a silent exchange still gets, so that a win can show that its notices are back. */
    private static final double SILENT_SHARE = 0.01;

    private final int id;
    private final int exchangeMark;
    private final int shards;
    /** By window, once that has had a bid, and by shard. */
    private final AtomicReferenceArray<LongAdder[]> bids = new AtomicReferenceArray<>(Windows.COUNT);

    private volatile boolean silent;

    Source(String region, String exchange, int shards) {
        id = idOf(region, exchange);
        exchangeMark = Report.markOf(exchange);
        this.shards = shards;
    }

    /** The {@link Bid#source} of this region's bids at this exchange. It is stored, so it must never change. */
    public static int idOf(String region, String exchange) {
        var sum = new CRC32();
        sum.update((region + "/" + exchange).getBytes(UTF_8));
        return (int) (sum.getValue() % Integer.MAX_VALUE) + 1;
    }

    public int id() {
        return id;
    }

    public int exchangeMark() {
        return exchangeMark;
    }

    /** Counts a bid that was sent, and was no test. */
    public void countBid(int shard, int window) {
        if (bids.get(window) == null) {
            bids.compareAndSet(
                    window, null, Stream.generate(LongAdder::new).limit(shards).toArray(LongAdder[]::new));
        }
        bids.get(window)[shard].increment();
    }

    /** The share of its requests that may get bids. */
    public double bidShare() {
        return silent ? SILENT_SHARE : 1;
    }

    void setSilent(boolean isSilent) {
        silent = isSilent;
    }

    boolean hasBidIn(int window) {
        return bids.get(window) != null;
    }

    long takeBids(int shard, int window) {
        return bids.get(window)[shard].sumThenReset();
    }
}
