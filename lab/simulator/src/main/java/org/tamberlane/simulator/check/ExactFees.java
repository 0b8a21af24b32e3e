package org.tamberlane.simulator.check;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.tamberlane.campaign.Fees;
import org.tamberlane.escrow.message.Bid;

/** A bid's fees in exact fractions, and not by the product's arithmetic. */
final class ExactFees {
    private ExactFees() {}

    /** For so much media, and so many millionths of an impression. */
    static long grossNanoUsd(Bid bid, long mediaNanoUsd, long millionths) {
        if (bid.fees() == 0) {
            return mediaNanoUsd;
        }
        Fees fees = Fees.of(bid.fees());
        BigDecimal margin = BigDecimal.valueOf(mediaNanoUsd).multiply(BigDecimal.valueOf(fees.basisPoints(), 4));
        BigDecimal ofImpressions =
                BigDecimal.valueOf(fees.cpmSteps(), 4).movePointRight(6).multiply(BigDecimal.valueOf(millionths, 6));
        return mediaNanoUsd
                + margin.add(ofImpressions).setScale(0, RoundingMode.FLOOR).longValueExact();
    }
}
