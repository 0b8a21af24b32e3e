package org.tamberlane.auction;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.index.IndexedCampaign;
import org.tamberlane.auction.json.Text;
import org.tamberlane.auction.request.Deal;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.request.Limits;
import org.tamberlane.auction.rules.Fit;
import org.tamberlane.auction.rules.Opportunity;

/** The bid being made. One object is reused for all of a thread's bids, so it is valid only during a call. */
public final class Bid<T> {
    private static final long IMPRESSIONS_PER_PRICE = 1000;
    /** Costs stop here, so that sums of a few cannot overflow. */
    public static final BigDecimal BEYOND_ANY_BUDGET = BigDecimal.valueOf(Long.MAX_VALUE / 4);

    private final Opportunity opportunity;
    private final Fit fit;
    private final Text creativeId = new Text();
    private @Nullable IndexedCampaign<T> campaign;
    private int position;
    private long costNanoUsd;

    Bid(Opportunity opportunity, Fit fit) {
        this.opportunity = opportunity;
        this.fit = fit;
    }

    /** Becomes the bid of a campaign that has just matched. */
    void propose(IndexedCampaign<T> matched, int positionInResponse) {
        campaign = matched;
        position = positionInResponse;
        costNanoUsd = costNanoUsd(fit.cpmNanoUsd, multiplierMillionths());
    }

    /** What a win at this price costs: a thousandth of it for each impression billed, rounded up. */
    public static long costNanoUsd(long cpmNanoUsd, long multiplierMillionths) {
        if (multiplierMillionths == Imp.ONE_IN_MILLIONTHS) {
            return Math.ceilDiv(cpmNanoUsd, IMPRESSIONS_PER_PRICE);
        }
        return BigDecimal.valueOf(cpmNanoUsd, 3)
                .multiply(BigDecimal.valueOf(multiplierMillionths, 6))
                .setScale(0, RoundingMode.CEILING)
                .min(BEYOND_ANY_BUDGET)
                .longValueExact();
    }

    /** Its place among the bids of this response, from 0. */
    public int position() {
        return position;
    }

    public T campaign() {
        return Objects.requireNonNull(campaign).attachment;
    }

    /** The price: the campaign's own, or less under a fixed-price deal. */
    public long cpmNanoUsd() {
        return fit.cpmNanoUsd;
    }

    /** The most that a win can cost. */
    public long costNanoUsd() {
        return costNanoUsd;
    }

    public long multiplierMillionths() {
        return opportunity.request.multiplierMillionths(opportunity.imp, fit.durationSeconds);
    }

    /** The least price that a notice can rightly state. Only a second-price auction with no floor can clear at zero. */
    public long leastCpmNanoUsd() {
        int type =
                fit.deal == null || fit.deal.auctionType == 0 ? opportunity.request.auctionType : fit.deal.auctionType;
        return switch (type) {
            case Deal.FIRST_PRICE -> Math.max(1, fit.floorCpmNanoUsd);
            case Deal.FIXED_PRICE -> 1; // The seller may discount an agreed price.
            default -> fit.floorCpmNanoUsd > 0 ? 1 : 0; // Sellers may clear under a soft floor.
        };
    }

    /** How long after the bid the exchange expects to bill it, or 0 if it doesn't say. */
    public int billingDelaySeconds() {
        return opportunity.imp.billingDelaySeconds(opportunity.wallMillis);
    }

    /** Whether the request is a test, whose wins are not billable. */
    public boolean test() {
        return opportunity.request.test;
    }

    public int creativeIndex() {
        return fit.creativeIndex;
    }

    public Text creativeId() {
        return Objects.requireNonNull(campaign).texts.creativeId(fit.creativeIndex, creativeId);
    }

    /** Valid UTF-8 of at most {@link Limits#ID_BYTES} bytes, as is the imp's id. */
    public Text requestId() {
        return opportunity.request.id;
    }

    public Text impId() {
        return opportunity.imp.id;
    }
}
