package org.tamberlane.admin.delivery;

import com.fasterxml.jackson.databind.node.ObjectNode;

/**
 * What became of the impressions that a campaign matched.
 *
 * @param inactive it was paused or archived
 * @param paced its budget had room, but the bidder had been given none of it
 */
record Stages(long inactive, long outbid, long paced, long outOfMoney, long bid) {
    static final Stages NONE = new Stages(0, 0, 0, 0, 0);

    long matched() {
        return inactive + outbid + paced + outOfMoney + bid;
    }

    Stages plus(Stages other) {
        return new Stages(
                inactive + other.inactive,
                outbid + other.outbid,
                paced + other.paced,
                outOfMoney + other.outOfMoney,
                bid + other.bid);
    }

    ObjectNode writeTo(ObjectNode json) {
        return json.put("matched", matched())
                .put("inactive", inactive)
                .put("outbid", outbid)
                .put("paced", paced)
                .put("out_of_money", outOfMoney)
                .put("bid", bid);
    }
}
