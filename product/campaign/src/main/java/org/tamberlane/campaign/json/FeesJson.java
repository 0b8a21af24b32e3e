package org.tamberlane.campaign.json;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.tamberlane.campaign.Fees;
import org.tamberlane.campaign.Money;

/** The fields of a campaign that make its {@link Fees}. A fee of zero is left out when writing. */
public final class FeesJson {
    public static final String PERCENT = "fee_percent";
    public static final String CPM = "fee_cpm";
    public static final List<String> FIELDS = List.of(PERCENT, CPM);

    // Both are read and written as amounts are, in billionths.
    private static final long BASIS_POINT = 10_000_000;
    private static final long CPM_STEP = 100_000;

    private FeesJson() {}

    /** As the amount that is written in the same way. */
    public static Money percent(Fees fees) {
        return new Money(fees.basisPoints() * BASIS_POINT);
    }

    public static Money cpm(Fees fees) {
        return new Money(fees.cpmSteps() * CPM_STEP);
    }

    static Fees read(Fields fields) {
        return new Fees(
                fields.optional(PERCENT, 0, FeesJson::basisPoints), fields.optional(CPM, 0, FeesJson::cpmSteps));
    }

    static void write(Fees fees, ObjectNode json) {
        if (fees.basisPoints() > 0) {
            json.put(PERCENT, percent(fees).toString());
        }
        if (fees.cpmSteps() > 0) {
            json.put(CPM, cpm(fees).toString());
        }
    }

    private static int basisPoints(Value value) {
        long billionths;
        try {
            billionths =
                    value.money(new Money(Fees.MOST_BASIS_POINTS * BASIS_POINT)).nanoUsd();
        } catch (InvalidFieldException _) {
            throw value.mustBe("a percentage from 0 to 500, such as \"12.5\"");
        }
        if (billionths % BASIS_POINT != 0) {
            throw value.invalid("has more than 2 decimal places");
        }
        return (int) (billionths / BASIS_POINT);
    }

    private static int cpmSteps(Value value) {
        long nanoUsd = value.money(new Money(Fees.MOST_CPM_STEPS * CPM_STEP)).nanoUsd();
        if (nanoUsd % CPM_STEP != 0) {
            throw value.invalid("has more than 4 decimal places");
        }
        return (int) (nanoUsd / CPM_STEP);
    }
}
