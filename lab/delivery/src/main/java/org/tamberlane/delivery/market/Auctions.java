package org.tamberlane.delivery.market;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.simulator.world.BidderNode;

/** First-price auctions in a {@link Market}. Of the campaigns that match one, the dearest that has money bids, and wins if no rival bids more. */
public final class Auctions {
    public final List<Line> lines;

    public double perSecond;

    /** The chance that a campaign matches an auction. */
    public double matchShare = 1;

    /** What a unit of the rivals' prices is worth. */
    public double unitNanoUsd;

    private final RivalPrices rivals;
    private final List<Line> matches = new ArrayList<>();
    private double untilNext;

    public Auctions(List<Line> lines, RivalPrices rivals) {
        this.lines = lines;
        this.rivals = rivals;
    }

    void run(Market market, double seconds) {
        for (untilNext -= perSecond * seconds; untilNext < 0; untilNext += market.random.nextExponential()) {
            hold(market, market.anyBidder());
        }
    }

    private void hold(Market market, BidderNode bidder) {
        matches.clear();
        for (Line line : lines) {
            if (market.random.nextDouble() < matchShare) {
                matches.add(market.random.nextInt(matches.size() + 1), line);
            }
        }
        matches.sort(Comparator.comparingLong(line -> -bidder.priceNanoUsd(line.id)));
        for (Line line : matches) {
            Bid bid = bidder.bid(line.id);
            if (bid != null) {
                line.bids++;
                if ((double) bid.reservedNanoUsd() >= unitNanoUsd * rivals.draw(market.random)) {
                    line.wins++;
                    line.spendNanoUsd += bid.reservedNanoUsd();
                    long millis = (long) Math.min(
                            market.random.nextExponential() * line.meanNoticeMillis, 0.9 * Fleet.WIN_WINDOW_MILLIS);
                    market.notifyAfter(millis, bidder, new Notice(Notice.Kind.WIN, bid, bid.reservedNanoUsd(), 0));
                }
                return;
            }
        }
    }
}
