package org.tamberlane.auction.rules;

/** Which campaign would fill an imp, and how. Reused by one thread, and meaningful only after a successful match. */
public final class Fit {
    public static final int NO_DEAL = -1;

    public int slot;
    public long revision;

    /** Of its row in the index. */
    public int address;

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

    public void copy(Fit other) {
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
        deal = terms.deal;
        cpmNanoUsd = terms.cpmNanoUsd;
        floorCpmNanoUsd = terms.floorCpmNanoUsd;
        priceIsAgreed = terms.priceIsAgreed;
        durationSeconds = terms.durationSeconds;
    }
}
