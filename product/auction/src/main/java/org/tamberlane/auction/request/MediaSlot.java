package org.tamberlane.auction.request;

import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.campaign.Conversion;

/** A {@code video} or {@code audio} object. */
public final class MediaSlot extends Slot {
    public final KeySet mimes = new KeySet();
    public final KeySet protocols = new KeySet();
    public final KeySet deliveryMethods = new KeySet();
    public final KeySet exactDurations = new KeySet();
    public final Floor floor = new Floor();
    public int minSeconds;
    public int maxSeconds;
    public int minKbps;
    public int maxKbps;

    /** Of the player; 0 if unstated. */
    public int width;

    public int height;

    /** 1 for linear ads only, 2 for overlays only. */
    public int linearity;

    public boolean allowsSkipping;
    public boolean showsCompanions;

    /** The most ads that it plays in a row. */
    public int maxAds;

    /** The key of its {@code podid}, or {@link Kind#NO_KEY}. */
    public long pod;

    /** Its {@code poddedupe}. */
    public final KeySet podSeparations = new KeySet();

    @Override
    public void finish(boolean understood) {
        offered = understood && !mimes.isEmpty();
    }

    @Override
    public void clear() {
        super.clear();
        mimes.clear();
        protocols.clear();
        deliveryMethods.clear();
        exactDurations.clear();
        floor.clear();
        minSeconds = 0;
        maxSeconds = Integer.MAX_VALUE;
        minKbps = 0;
        maxKbps = Integer.MAX_VALUE;
        width = 0;
        height = 0;
        linearity = 0;
        allowsSkipping = true;
        showsCompanions = false;
        maxAds = Integer.MAX_VALUE;
        pod = Kind.NO_KEY;
        podSeparations.clear();
    }

    @Override
    void convertFloors(Conversion conversion, int ofImp) {
        super.convertFloors(conversion, ofImp);
        offered = offered && floor.convert(conversion, ofImp);
    }
}
