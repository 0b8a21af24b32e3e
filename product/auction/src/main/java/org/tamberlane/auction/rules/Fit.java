package org.tamberlane.auction.rules;

import java.util.BitSet;

/** Which campaign would fill an imp, and how. Reused by one thread, and meaningful only after a successful match. */
public final class Fit {
    public static final int NO_DEAL = -1;
    public static final int ALL_FORMATS = (1 << Ad.FORMATS) - 1;

    public int slot;
    public long revision;

    /** Of its row in the index. */
    public int address;

    /** The most that the campaign bids. */
    long ceilingCpmNanoUsd;

    /** A bit for each format in which it may still bid. */
    private int formats;

    private final BitSet ruledOutCreatives = new BitSet();

    /** Its place among the campaign's creatives. */
    public int creativeIndex;

    /** Where the creative's rules start in the row's page. */
    public int ad;

    /** 0 for formats that state no size. */
    public int width;

    public int height;

    /** Its place among the imp's deals. */
    public int deal;

    public long cpmNanoUsd;

    /** The floor that the price met, which is negative if none is stated. */
    public long floorCpmNanoUsd;

    /** 0 for banners and native ads. */
    public int durationSeconds;

    /** Whether a deal has fixed the price. */
    public boolean priceIsAgreed;

    /** Before its campaign's first match. */
    public void start(long ceiling, int formatBits) {
        ceilingCpmNanoUsd = ceiling;
        formats = formatBits;
        ruledOutCreatives.clear();
    }

    public long ceilingCpmNanoUsd() {
        return ceilingCpmNanoUsd;
    }

    public void ruleOutCreative() {
        ruledOutCreatives.set(creativeIndex);
    }

    public void ruleOutFormats(int formatBits) {
        formats &= ~formatBits;
    }

    public boolean hasFormatsLeft() {
        return formats != 0;
    }

    boolean mayUse(int creative, int format) {
        return (formats >>> format & 1) != 0 && !ruledOutCreatives.get(creative);
    }

    /** Whether an auction could give it better terms than it has. */
    boolean mayRiseInAuction() {
        return !priceIsAgreed && cpmNanoUsd < ceilingCpmNanoUsd;
    }

    void setSize(long packed) {
        width = Clauses.high(packed);
        height = Clauses.low(packed);
    }

    void setTerms(int dealPlace, long price, long floor, boolean isAgreed) {
        deal = dealPlace;
        cpmNanoUsd = price;
        floorCpmNanoUsd = floor;
        priceIsAgreed = isAgreed;
    }

    public void copy(Fit other) {
        start(other.ceilingCpmNanoUsd, other.formats);
        ruledOutCreatives.or(other.ruledOutCreatives);
        slot = other.slot;
        revision = other.revision;
        address = other.address;
        setCreative(other.creativeIndex, other.ad, other);
    }

    void setCreative(int index, int adStart, Fit terms) {
        creativeIndex = index;
        ad = adStart;
        width = terms.width;
        height = terms.height;
        setTerms(terms.deal, terms.cpmNanoUsd, terms.floorCpmNanoUsd, terms.priceIsAgreed);
        durationSeconds = terms.durationSeconds;
    }
}
