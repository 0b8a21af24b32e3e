package org.tamberlane.escrow;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/** The fixed terms of the protocol, which every node must agree on. */
public final class Terms {
    public static final long NANOS_PER_MILLI = 1_000_000;

    /** The promise: no bid passes a cut by longer than this after the cut reached a ledger node. */
    public static final long CUT_MILLIS = 2_000;

    /** The ruling: a node that has no majority for an edit says so within this long. */
    public static final long REFUSAL_MILLIS = 500;

    /** To the furthest region and back. */
    public static final long ROUND_TRIP_MILLIS = 150;

    /** A majority must have the embargo for a cut within this long of its arrival, or the cut is refused. */
    public static final long EMBARGO_MILLIS = 340;

    /** How long a bidder may bid after its broker asked the replicas. A cut takes hold within this of reaching a majority. */
    public static final long PERMIT_MILLIS = 1_500;

    /** With less than this left, a bidder looks for another broker, and a broker takes on no bidders. */
    public static final long LOW_PERMIT_MILLIS = 750;

    /** How long a broker may go on asking them after a renewal through the log, which is how long an election may take. */
    public static final long BROKER_PERMIT_MILLIS = 5_000;

    /** How far a bid's stamp can be ahead of ledger time, just after the win window has changed. */
    public static final long MOST_STAMP_LEAD_MILLIS = 15_000;

    /** A lease that goes this long without a renewal has expired for good. */
    public static final long LEASE_MILLIS = 10_000;

    /** The least that a bidder's claims stand after their stamp, which is time for it to restart and read its spool. */
    public static final long CLAIM_MILLIS = 30_000;

    private static final int BIDDER_LEASE_BITS = 22;

    /** How many bidder leases one broker lease can open. */
    public static final int BIDDER_LEASES_PER_BROKER_LEASE = 1 << BIDDER_LEASE_BITS;

    static {
        // What is left over is for reading the cut's request, and for the last bid's way to the exchange.
        requireWithin("a cut", CUT_MILLIS, EMBARGO_MILLIS, PERMIT_MILLIS, ROUND_TRIP_MILLIS);
        requireWithin("a move to a far broker", LOW_PERMIT_MILLIS, 4 * ROUND_TRIP_MILLIS);
        requireWithin("the last permit of a lease", LEASE_MILLIS, BROKER_PERMIT_MILLIS, PERMIT_MILLIS);
    }

    private Terms() {}

    /** Stops a build whose time limits, all in one unit, no longer add up. */
    public static void requireWithin(String what, long limit, long... steps) {
        if (LongStream.of(steps).sum() > limit) {
            throw new IllegalStateException(what + " may take " + Arrays.toString(steps) + ", which passes " + limit);
        }
    }

    /** The id of a bidder's lease, which names the broker's lease (below 2^41) that it is tied to. */
    public static long bidderLease(long brokerLease, int ordinal) {
        return brokerLease << BIDDER_LEASE_BITS | ordinal;
    }

    public static long brokerLease(long bidderLease) {
        return bidderLease >>> BIDDER_LEASE_BITS;
    }

    public static int shardOf(String campaignId, int shards) {
        var hash = new CRC32C();
        hash.update(campaignId.getBytes(StandardCharsets.UTF_8));
        return (int) (hash.getValue() % shards);
    }
}
