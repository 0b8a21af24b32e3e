package org.tamberlane.admin.delivery;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.function.LongBinaryOperator;
import java.util.stream.LongStream;

/**
 * What became of the impressions that a campaign matched.
 *
 * @param inactive it was paused or archived
 * @param paced its budget had room, but the bidder had been given none of it
 */
record Stages(
        long inactive,
        long outbid,
        long paced,
        long outOfMoney,
        long bid,
        long capped,
        long unknownUser,
        long noProfile) {
    static final Stages NONE = new Stages(0, 0, 0, 0, 0, 0, 0, 0);

    long matched() {
        return inactive + outbid + paced + outOfMoney + bid + capped + unknownUser + noProfile;
    }

    /** The largest stage of an active campaign that is no bid. */
    long largestMiss() {
        return LongStream.of(outbid, paced, outOfMoney, capped, unknownUser, noProfile)
                .max()
                .orElseThrow();
    }

    Stages plus(Stages other) {
        return with(other, Long::sum);
    }

    /** Combines each stage with the same one of {@code other}. */
    Stages with(Stages other, LongBinaryOperator combine) {
        return new Stages(
                combine.applyAsLong(inactive, other.inactive),
                combine.applyAsLong(outbid, other.outbid),
                combine.applyAsLong(paced, other.paced),
                combine.applyAsLong(outOfMoney, other.outOfMoney),
                combine.applyAsLong(bid, other.bid),
                combine.applyAsLong(capped, other.capped),
                combine.applyAsLong(unknownUser, other.unknownUser),
                combine.applyAsLong(noProfile, other.noProfile));
    }

    ObjectNode writeTo(ObjectNode json) {
        return json.put("matched", matched())
                .put("inactive", inactive)
                .put("unknown_user", unknownUser)
                .put("no_profile", noProfile)
                .put("capped", capped)
                .put("outbid", outbid)
                .put("paced", paced)
                .put("out_of_money", outOfMoney)
                .put("bid", bid);
    }
}
