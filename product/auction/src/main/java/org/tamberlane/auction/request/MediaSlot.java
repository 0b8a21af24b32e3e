package org.tamberlane.auction.request;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;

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

    void read(JsonValues in) {
        clear();
        boolean outer = in.beginPart();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.MIMES -> CommonValues.readKeys(in, Kind.MIME, mimes);
                case Field.PROTOCOLS, Field.PROTOCOL -> CommonValues.readCodes(in, protocols);
                case Field.DELIVERY -> CommonValues.readCodes(in, deliveryMethods);
                case Field.RQDDURS -> CommonValues.readCodes(in, exactDurations);
                case Field.MINDURATION -> minSeconds = in.minimum();
                case Field.MAXDURATION, Field.PODDUR -> maxSeconds = Math.min(maxSeconds, in.maximum());
                case Field.MINBITRATE -> minKbps = in.minimum();
                case Field.MAXBITRATE -> maxKbps = in.maximum();
                case Field.W -> width = in.integer(0);
                case Field.H -> height = in.integer(0);
                case Field.LINEARITY -> linearity = in.integer(0);
                case Field.SKIP -> allowsSkipping = in.flagOrOther(1) == 1;
                case Field.MAXSEQ -> maxAds = in.maximum();
                case Field.PODID -> pod = CommonValues.readKey(in, Kind.POD);
                case Field.PODDEDUPE -> CommonValues.readCodes(in, podSeparations);
                case Field.COMPANIONAD -> {
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        showsCompanions |= in.atObject();
                        in.skip();
                    }
                }
                case Field.MINCPMPERSEC, Field.DURFLOORS -> floor.read(field, in);
                default -> readShared(field, in);
            }
        }
        offered = in.endPart(outer) && !mimes.isEmpty();
    }

    @Override
    void clear() {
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
}
