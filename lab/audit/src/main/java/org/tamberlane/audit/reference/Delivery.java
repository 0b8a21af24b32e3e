package org.tamberlane.audit.reference;

import java.util.Map;

/**
 * What the cluster delivered beside what the {@link CentralCounter} would have, for each class of campaign.
 *
 * @param campaignsThatBid in the cluster
 * @param budgetLimited how many of those the reference refused at least once for lack of money
 * @param mostBids of any one campaign in the cluster
 */
public record Delivery(Map<String, Line> byClass, int campaignsThatBid, int budgetLimited, long mostBids) {
    public static final Delivery UNMEASURED = new Delivery(Map.of(), 0, 0, 0);

    /**
     * Spend is in nano-dollars, by the exchange's books.
     *
     * @param cappedSpend counts no campaign above its reference, so that one's gain hides no other's loss
     * @param cappedMoneyBid the prices of its bids, with no campaign counted above {@code sameHoldMoneyBid}
     * @param sameHoldMoneyBid by a counter that holds lost bids as long as the ledger does
     * @param lead the furthest that a paced campaign was ahead of its plan, as a share of its budget
     */
    public record Line(
            long bids,
            long spend,
            long cappedSpend,
            long referenceBids,
            long referenceSpend,
            long cappedMoneyBid,
            long sameHoldMoneyBid,
            double lead) {
        public static final Line NONE = new Line(0, 0, 0, 0, 0, 0, 0, 0);

        public static Line ofCampaign(
                long bids,
                long spend,
                long referenceBids,
                long referenceSpend,
                long moneyBid,
                long sameHoldMoneyBid,
                double lead) {
            return new Line(
                    bids,
                    spend,
                    Math.min(spend, referenceSpend),
                    referenceBids,
                    referenceSpend,
                    Math.min(moneyBid, sameHoldMoneyBid),
                    sameHoldMoneyBid,
                    lead);
        }

        public Line plus(Line other) {
            return new Line(
                    bids + other.bids,
                    spend + other.spend,
                    cappedSpend + other.cappedSpend,
                    referenceBids + other.referenceBids,
                    referenceSpend + other.referenceSpend,
                    cappedMoneyBid + other.cappedMoneyBid,
                    sameHoldMoneyBid + other.sameHoldMoneyBid,
                    Math.max(lead, other.lead));
        }

        /** Unlike spend, this does not turn on the luck of a few wins, or on the length of the win window. */
        public double moneyBidShare() {
            return (double) cappedMoneyBid / sameHoldMoneyBid;
        }

        public double cappedShare() {
            return (double) cappedSpend / referenceSpend;
        }

        /** 1 means as much as the reference; NaN that neither spent anything. */
        public double share() {
            return (double) spend / referenceSpend;
        }
    }

    public Line total() {
        return byClass.values().stream().reduce(Line.NONE, Line::plus);
    }
}
