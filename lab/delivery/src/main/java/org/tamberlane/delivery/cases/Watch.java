package org.tamberlane.delivery.cases;

import org.tamberlane.delivery.market.Line;

/** Follows how far a campaign strays from a plan, and its longest wait between bids. */
final class Watch {
    final Line line;
    private double ahead;
    private double behind;
    private int longestPause;
    private int pause;
    private long bids;

    Watch(Line line) {
        this.line = line;
    }

    void afterSecond(double plannedNanoUsd) {
        double lead = ((double) line.spendNanoUsd - plannedNanoUsd) / (double) line.budgetNanoUsd;
        ahead = Math.max(ahead, lead);
        behind = Math.max(behind, -lead);
        boolean isSpent = (double) line.spendNanoUsd > 0.98 * (double) line.budgetNanoUsd;
        pause = line.bids > bids || isSpent ? 0 : pause + 1;
        longestPause = Math.max(longestPause, pause);
        bids = line.bids;
    }

    double ahead() {
        return ahead;
    }

    int longestPause() {
        return longestPause;
    }

    void report(Figures figures) {
        figures.putPercent("furthest ahead, " + line.kind, ahead);
        figures.putPercent("furthest behind, " + line.kind, behind);
        figures.put("longest pause in seconds, " + line.kind, longestPause);
    }
}
