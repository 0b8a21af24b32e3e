package org.tamberlane.bidder.bid;

import org.tamberlane.auction.MatchOutcome;
import org.tamberlane.status.MatchCounts;

/** Hears what became of the impressions that campaigns matched, from every bidding thread. */
@FunctionalInterface
public interface Funnel {
    void count(int shard, int campaign, MatchOutcome outcome, int impressions);

    static Funnel into(MatchCounts counts) {
        return (shard, campaign, outcome, impressions) -> counts.add(
                shard,
                campaign,
                switch (outcome) {
                    case BID -> MatchCounts.End.BID;
                    case OUTBID -> MatchCounts.End.OUTBID;
                    case NO_MONEY -> MatchCounts.End.UNFUNDED;
                },
                impressions);
    }
}
