package org.tamberlane.auction.request;

import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.text.Text;
import org.tamberlane.campaign.Conversion;
import org.tamberlane.campaign.Currencies;

/**
 * The least that an imp, one of its formats or sizes, or a deal accepts, in nano-dollars per thousand impressions. Amounts are
 * rounded up, so comparing a whole price with one gives the exact answer.
 */
public final class Floor {
    public static final long UNSTATED = -1;

    private static final int NO_CURRENCY = -2;

    /** The one that it names, of which its amounts are billionths until they are converted. */
    private int currency;

    /** The highest {@code bidfloor}, or {@link #UNSTATED}. */
    public long flatCpmNanoUsd;

    /** It stays in the currency that was stated, since a duration would multiply the rounding of a converted one. */
    public long cpmNanosPerSecond;

    private int perSecondCurrency;
    private @Nullable Conversion perSecondConversion;

    public final Pool<Range> ranges = new Pool<>(Range::new, Limits.OBJECTS_PER_LIST, "duration floors");

    public boolean dependsOnDuration() {
        return cpmNanosPerSecond > 0 || ranges.size() > 0;
    }

    /** The highest floor that applies to a creative, or {@link #UNSTATED}. Banners and native ads last 0 seconds. */
    public long cpmNanoUsd(int durationSeconds) {
        long floor = flatCpmNanoUsd;
        if (durationSeconds == 0) {
            return floor;
        }
        if (cpmNanosPerSecond > 0) {
            long nanos = Math.min(cpmNanosPerSecond, Long.MAX_VALUE / durationSeconds) * durationSeconds;
            floor = Math.max(
                    floor,
                    perSecondConversion == null ? nanos : perSecondConversion.floorNanoUsd(nanos, perSecondCurrency));
        }
        for (int i = 0; i < ranges.size(); i++) {
            Range range = ranges.get(i);
            if (durationSeconds >= range.minSeconds && durationSeconds <= range.maxSeconds) {
                floor = Math.max(floor, range.cpmNanoUsd);
            }
        }
        return floor;
    }

    public void addCurrency(Text code) {
        if (!code.isEmpty()) {
            name(BidRequest.currencyOf(code));
        }
    }

    public boolean inDollars() {
        return currency == NO_CURRENCY || currency == Currencies.USD;
    }

    /** The one that it names, or else this one. */
    private int currencyOr(int inherited) {
        return currency == NO_CURRENCY ? inherited : currency;
    }

    /** Brings its amounts into dollars. False if that takes a rate that is missing. */
    boolean convert(Conversion conversion, int inherited) {
        currency = currencyOr(inherited);
        if (conversion.changesNothing(currency)) {
            return true;
        }
        if (!conversion.hasRate(currency)
                && (currency == Currencies.UNKNOWN || flatCpmNanoUsd > 0 || dependsOnDuration())) {
            return false;
        }
        flatCpmNanoUsd = conversion.floorNanoUsd(flatCpmNanoUsd, currency);
        if (cpmNanosPerSecond > 0 && perSecondConversion == null) {
            perSecondConversion = conversion;
            perSecondCurrency = currency;
        }
        for (int i = 0; i < ranges.size(); i++) {
            ranges.get(i).cpmNanoUsd = conversion.floorNanoUsd(ranges.get(i).cpmNanoUsd, currency);
        }
        currency = Currencies.USD;
        return true;
    }

    /** Converts it together with what its object's {@code ext} states, and takes that in. Returns the currency that it had. */
    int convertWith(Floor ofExt, Conversion conversion) {
        if (ofExt.flatCpmNanoUsd == UNSTATED && ofExt.currency != NO_CURRENCY) {
            name(ofExt.currency);
        }
        int stated = currencyOr(Currencies.USD);
        convert(conversion, stated);
        if (!ofExt.convert(conversion, stated)) {
            currency = Currencies.UNKNOWN;
        }
        flatCpmNanoUsd = Math.max(flatCpmNanoUsd, ofExt.flatCpmNanoUsd);
        return stated;
    }

    private void name(int named) {
        currency = currencyOr(named) == named ? named : Currencies.UNKNOWN;
    }

    int rangeCount() {
        return ranges.size();
    }

    public void clear() {
        currency = NO_CURRENCY;
        flatCpmNanoUsd = UNSTATED;
        cpmNanosPerSecond = 0;
        perSecondConversion = null;
        ranges.clear();
    }

    public static final class Range {
        public int minSeconds;
        public int maxSeconds;
        public long cpmNanoUsd;

        public void clear() {
            minSeconds = 0;
            maxSeconds = Integer.MAX_VALUE;
            cpmNanoUsd = UNSTATED;
        }
    }
}
