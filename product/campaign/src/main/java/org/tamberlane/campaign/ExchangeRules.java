package org.tamberlane.campaign;

import java.util.List;

/**
 * What one exchange asks of bids, beyond OpenRTB.
 *
 * @param currency one of {@link Currencies}, which we bid in there
 * @param priceStepNanos a power of ten, of which every price there is a multiple
 * @param billingIds our accounts there, the preferred first
 * @param requiresApproval whether only creatives that it has approved may bid
 * @param clickMacro what goes before a click's address, or nothing
 * @param reportsLosses whether bids ask for loss notices even though those are not final
 * @param countsDisclosedBytes whether it limits the names of a DSA disclosure by their bytes, and not by their characters
 * @param readsMtype whether it takes a bid's format from the bid, and not from the first format of its imp
 */
public record ExchangeRules(
        int currency,
        long priceStepNanos,
        List<Long> billingIds,
        boolean requiresApproval,
        BillingNotice billingNotice,
        String clickMacro,
        boolean reportsLosses,
        boolean countsDisclosedBytes,
        boolean readsMtype) {
    public static final ExchangeRules STANDARD = new ExchangeRules(
            Currencies.USD, Conversion.USUAL_STEP, List.of(), false, BillingNotice.BURL, "", false, false, true);

    /** Where a bid needs its billing URL. It always has it in {@code burl} too. */
    public enum BillingNotice {
        BURL,
        NURL,
        MARKUP
    }
}
