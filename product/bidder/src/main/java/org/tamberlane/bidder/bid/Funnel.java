package org.tamberlane.bidder.bid;

import org.tamberlane.auction.MatchOutcome;

/** Hears what became of the impressions that campaigns matched, from every bidding thread. */
@FunctionalInterface
public interface Funnel {
    void count(Listed campaign, MatchOutcome outcome, int impressions);
}
