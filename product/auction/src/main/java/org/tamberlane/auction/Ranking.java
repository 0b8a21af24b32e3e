package org.tamberlane.auction;

import java.util.Comparator;
import java.util.PriorityQueue;
import org.tamberlane.auction.index.Candidates;
import org.tamberlane.auction.rules.Fit;

/**
 * Prices an imp's matches and gives them highest first. They arrive in the order of their listed prices, which are ceilings.
 * So one that bids its ceiling comes out at once, and one that bids less waits until no later ceiling can beat it. A deal's
 * agreed price ranks as its campaign's listed one. Reused by one thread.
 */
final class Ranking {
    private record Waiting(Fit fit, long rankCpmNanoUsd) {}

    private final Candidates matches;
    private final Buyer buyer;
    private final PriorityQueue<Waiting> waiting = new PriorityQueue<>(
            Comparator.comparingLong(Waiting::rankCpmNanoUsd).reversed());

    /** Of the matches that have not been seen. */
    private long ceilingCpmNanoUsd;

    Ranking(Candidates matches, Buyer buyer) {
        this.matches = matches;
        this.buyer = buyer;
    }

    void startImp() {
        matches.startImp();
        waiting.clear();
        ceilingCpmNanoUsd = Long.MAX_VALUE;
    }

    /** Puts the next match in the fit, with its price. False if there is none. */
    boolean next(Fit fit) {
        while ((waiting.isEmpty() || waiting.peek().rankCpmNanoUsd < ceilingCpmNanoUsd) && matches.next(fit)) {
            ceilingCpmNanoUsd = matches.ceilingCpmNanoUsd();
            long rank = ceilingCpmNanoUsd;
            if (!fit.priceIsAgreed) {
                fit.cpmNanoUsd = buyer.cpmNanoUsd(fit);
                rank = fit.cpmNanoUsd;
            }
            if (rank == ceilingCpmNanoUsd && waiting.isEmpty()) {
                return true;
            }
            if (fit.cpmNanoUsd >= fit.floorCpmNanoUsd) {
                var kept = new Fit();
                kept.copy(fit);
                waiting.add(new Waiting(kept, rank));
            }
        }
        Waiting best = waiting.poll();
        if (best != null) {
            fit.copy(best.fit);
        }
        return best != null;
    }
}
