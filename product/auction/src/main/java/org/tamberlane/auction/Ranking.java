package org.tamberlane.auction;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.tamberlane.auction.index.Candidates;
import org.tamberlane.auction.rules.Fit;
import org.tamberlane.auction.rules.Work;

/**
 * Gives an imp's matches by the prices that they would bid: highest first, and equal ones in random order. They arrive in the
 * order of their bounds. So one that bids its bound comes out at once, and one that bids less waits until no later bound
 * can reach it. Reused by one thread.
 */
final class Ranking {
    private static final class Waiting implements Comparable<Waiting> {
        final Fit fit = new Fit();

        /** Among equal prices, an agreed one goes by its campaign's {@code bid_cpm}, which decides who gets a shared deal. */
        long precedence;

        int lot;

        @Override
        public int compareTo(Waiting other) {
            int byPrice = Long.compare(other.fit.cpmNanoUsd, fit.cpmNanoUsd);
            int order = byPrice != 0 ? byPrice : Long.compare(other.precedence, precedence);
            return order != 0 ? order : Integer.compare(lot, other.lot);
        }
    }

    /** Of matches that have their prices, when no time is left. Each may lack its money. */
    private static final int MOST_LATE_TRIES = 16;

    private final Candidates matches;
    private final SplittableRandom random;
    private final Work work;
    private final PriorityQueue<Waiting> waiting = new PriorityQueue<>();
    private final List<Waiting> pool = new ArrayList<>();
    private int taken;
    private int lateTries;

    Ranking(Candidates matches, SplittableRandom random, Work work) {
        this.matches = matches;
        this.random = random;
        this.work = work;
    }

    void startImp() {
        matches.startImp();
        waiting.clear();
        taken = 0;
        lateTries = 0;
    }

    /** Puts the next match in the fit, with its price. Once the time is up, that is the best of those that have their prices. */
    boolean next(Fit fit) {
        do {
            while (matches.next(fit, bestWaitingCpmNanoUsd())) {
                if (matches.bidsItsBound(fit) && fit.cpmNanoUsd > bestWaitingCpmNanoUsd()) {
                    return true;
                }
                keep(fit);
            }
        } while (matches.startOvertime());
        Waiting best = waiting.poll();
        if (best == null || (work.isOutOfTime() && lateTries++ == MOST_LATE_TRIES)) {
            return false;
        }
        fit.copy(best.fit);
        return true;
    }

    /** The same, once the fit has ruled out what was refused. Its campaign keeps its turn if another creative bids as much. */
    boolean nextAfterRefusal(Fit fit) {
        long refusedCpmNanoUsd = fit.cpmNanoUsd;
        if (fit.hasFormatsLeft() && matches.match(fit)) {
            if (fit.cpmNanoUsd >= refusedCpmNanoUsd) {
                return true;
            }
            keep(fit);
        }
        return next(fit);
    }

    private long bestWaitingCpmNanoUsd() {
        return waiting.isEmpty() ? 0 : waiting.peek().fit.cpmNanoUsd;
    }

    private void keep(Fit fit) {
        if (taken == pool.size()) {
            pool.add(new Waiting());
        }
        Waiting kept = pool.get(taken++);
        kept.fit.copy(fit);
        kept.precedence = fit.priceIsAgreed ? fit.ceilingCpmNanoUsd() : fit.cpmNanoUsd;
        kept.lot = random.nextInt();
        waiting.add(kept);
    }
}
