package org.tamberlane.escrow.wallet;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.Terms;

/** Chooses whom to ask for a lease, and when. Only a broker that is in touch with the ledger answers. */
final class BrokerSearch {
    private static final long URGENT_NANOS = 80 * Terms.NANOS_PER_MILLI;
    private static final long LATE_NANOS = 20 * Terms.NANOS_PER_MILLI;
    private static final long LEISURELY_NANOS = 2_000 * Terms.NANOS_PER_MILLI;

    /** Long enough for a broker that has just started to get a lease of its own. */
    private static final long RETURN_NANOS = 2_000 * Terms.NANOS_PER_MILLI;

    /** A fleet that starts together keeps its brokers busy, and one that has yet to bid loses little by waiting. */
    private static final int STARTING_PATIENCE = 4;

    /** Each lease is remembered this much longer than the one before. From the third on, each doubles the patience. */
    private static final long LEASE_MEMORY_NANOS = 3_000 * Terms.NANOS_PER_MILLI;

    private static final int MOST_DOUBLINGS = 3;

    /** As many as fit into {@link #RETURN_NANOS}, unless the bidder is starved. */
    private static final int FIRST_ASKS_OF_BEST = 6;

    private List<String> brokers;
    private long askedNanos;
    private long onlyBestUntilNanos;
    private long startingUntilNanos;
    private long leasesForgottenNanos;
    private boolean asked;
    private int turn;
    private int urgentAsks;
    private int firstAsksLeft = FIRST_ASKS_OF_BEST;
    private boolean urgent;
    private boolean warmingUp;

    BrokerSearch(List<String> brokersBestFirst, long nowNanos) {
        this.brokers = List.copyOf(brokersBestFirst);
        this.askedNanos = nowNanos - LEISURELY_NANOS;
        this.onlyBestUntilNanos = nowNanos;
        this.startingUntilNanos = nowNanos;
        this.leasesForgottenNanos = nowNanos;
    }

    /**
     * How many times longer than usual to wait for an answer. If every broker is slow, each move only makes more work for
     * them, and the whole fleet would keep moving for good.
     */
    int patience(long nowNanos) {
        int doublings = Math.clamp((leasesForgottenNanos - nowNanos) / LEASE_MEMORY_NANOS - 1, 0, MOST_DOUBLINGS);
        return Math.max(warmingUp || isStarting(nowNanos) ? STARTING_PATIENCE : 1, 1 << doublings);
    }

    boolean isWarmingUp() {
        return warmingUp;
    }

    void setWarmingUp(boolean isWarmingUp) {
        warmingUp = isWarmingUp;
    }

    boolean isStarting(long nowNanos) {
        return nowNanos - startingUntilNanos < 0;
    }

    /** The bidder is still waiting for its first permit, or loading its campaigns. */
    void onStarting(long nowNanos) {
        startingUntilNanos = nowNanos + RETURN_NANOS;
    }

    void onOpened(long nowNanos) {
        long remembered = Math.clamp(leasesForgottenNanos - nowNanos, 0, (MOST_DOUBLINGS + 1) * LEASE_MEMORY_NANOS);
        leasesForgottenNanos = nowNanos + remembered + LEASE_MEMORY_NANOS;
    }

    /**
     * The broker to ask now, if any: each other one in turn while in trouble, and otherwise only better ones.
     *
     * @param isLate the permit ends before a far broker could give another. The first round is then quick, so the nearest wins
     */
    @Nullable
    String next(@Nullable String current, boolean inTrouble, boolean isLate, long nowNanos) {
        if (!asked) {
            asked = true;
            onlyBestUntilNanos = nowNanos + RETURN_NANOS;
        }
        if (inTrouble != urgent) {
            urgent = inTrouble;
            turn = 0;
            urgentAsks = 0;
        }
        int candidates = urgent || current == null ? brokers.size() : rankOf(current);
        long urgentNanos = isLate && urgentAsks < brokers.size() - 1 ? LATE_NANOS : URGENT_NANOS;
        if (candidates == 0 || nowNanos - askedNanos < (urgent ? urgentNanos * patience(nowNanos) : LEISURELY_NANOS)) {
            return null;
        }
        if (brokers.get(turn % candidates).equals(current)) {
            turn++;
        }
        boolean isFirstAsk = warmingUp && current == null && firstAsksLeft-- > 0;
        turn = isFirstAsk || nowNanos - onlyBestUntilNanos < 0 ? 0 : turn % candidates;
        String broker = brokers.get(turn++);
        if (broker.equals(current)) {
            return null;
        }
        askedNanos = nowNanos;
        urgentAsks++;
        return broker;
    }

    /**
     * This broker is back without the lease in use, and no other has taken over meanwhile. If it is the best, it is worth
     * a short wait: a lease filled at whichever is ready first would be slow, and soon be filled again here.
     */
    void onEnded(String broker, long nowNanos) {
        if (broker.equals(best())) {
            firstAsksLeft = FIRST_ASKS_OF_BEST;
            onlyBestUntilNanos = nowNanos + RETURN_NANOS;
        }
    }

    boolean prefers(String broker, String other) {
        return rankOf(broker) < rankOf(other);
    }

    void follow(List<String> brokersBestFirst) {
        brokers = List.copyOf(brokersBestFirst);
    }

    /** One that is no longer listed comes last. */
    private int rankOf(String broker) {
        int rank = brokers.indexOf(broker);
        return rank < 0 ? brokers.size() : rank;
    }

    List<String> brokers() {
        return brokers;
    }

    String best() {
        return brokers.getFirst();
    }
}
