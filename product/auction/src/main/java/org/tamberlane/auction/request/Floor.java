package org.tamberlane.auction.request;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.json.Text;

/**
 * The least that an imp, one of its formats or sizes, or a deal accepts, in nano-dollars per thousand impressions. Amounts are
 * rounded up, so comparing a whole price with one gives the exact answer.
 */
public final class Floor {
    public static final long UNSTATED = -1;

    private static final int NANO_DECIMALS = 9;

    public boolean inDollars;

    /** The highest {@code bidfloor}, or {@link #UNSTATED}. */
    public long flatCpmNanoUsd;

    private long cpmNanoUsdPerSecond;
    private final Pool<Range> ranges = new Pool<>(Range::new, Limits.OBJECTS_PER_LIST, "duration floors");

    public boolean dependsOnDuration() {
        return cpmNanoUsdPerSecond > 0 || ranges.size() > 0;
    }

    /** The highest floor that applies to a creative, or {@link #UNSTATED}. Banners and native ads last 0 seconds. */
    public long cpmNanoUsd(int durationSeconds) {
        long floor = flatCpmNanoUsd;
        if (durationSeconds == 0) {
            return floor;
        }
        if (cpmNanoUsdPerSecond > 0) {
            floor = Math.max(floor, Math.min(cpmNanoUsdPerSecond, Long.MAX_VALUE / durationSeconds) * durationSeconds);
        }
        for (int i = 0; i < ranges.size(); i++) {
            Range range = ranges.get(i);
            if (durationSeconds >= range.minSeconds && durationSeconds <= range.maxSeconds) {
                floor = Math.max(floor, range.cpmNanoUsd);
            }
        }
        return floor;
    }

    int rangeCount() {
        return ranges.size();
    }

    void clear() {
        inDollars = true;
        flatCpmNanoUsd = UNSTATED;
        cpmNanoUsdPerSecond = 0;
        ranges.clear();
    }

    void read(int field, JsonValues in) {
        switch (field) {
            case Field.BIDFLOOR -> flatCpmNanoUsd = Math.max(flatCpmNanoUsd, in.decimal(NANO_DECIMALS, UNSTATED));
            case Field.BIDFLOORCUR -> {
                Text currency = in.text();
                inDollars &= currency.isEmpty() || currency.is("usd");
            }
            case Field.MINCPMPERSEC -> cpmNanoUsdPerSecond = in.decimal(NANO_DECIMALS, 0);
            case Field.DURFLOORS -> {
                for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                    ranges.add().read(in);
                }
            }
            default -> in.skip();
        }
    }

    private static final class Range {
        int minSeconds;
        int maxSeconds;
        long cpmNanoUsd;

        private void clear() {
            minSeconds = 0;
            maxSeconds = Integer.MAX_VALUE;
            cpmNanoUsd = UNSTATED;
        }

        void read(JsonValues in) {
            clear();
            for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
                switch (field) {
                    case Field.MINDUR -> minSeconds = in.minimum();
                    case Field.MAXDUR -> maxSeconds = in.maximum();
                    case Field.BIDFLOOR -> cpmNanoUsd = in.decimal(NANO_DECIMALS, UNSTATED);
                    default -> in.skip();
                }
            }
        }
    }
}
