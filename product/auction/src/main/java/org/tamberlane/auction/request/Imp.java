package org.tamberlane.auction.request;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.json.Text;

/** One impression on offer. */
public final class Imp implements Pool.Item {
    public static final long ONE_IN_MILLIONTHS = 1_000_000;

    private static final long MAX_MULTIPLIER_MILLIONTHS = 1_000_000 * ONE_IN_MILLIONTHS;

    public final Text id = new Text();
    public final BannerSlot banner = new BannerSlot();
    public final MediaSlot video = new MediaSlot();
    public final MediaSlot audio = new MediaSlot();
    public final NativeSlot nativeSlot = new NativeSlot();
    public final Floor floor = new Floor();
    public boolean secure;
    public int expirySeconds;

    /** How many impressions one showing is billed as. */
    public long multiplierMillionths;

    /** False if one of its restrictions can't be evaluated. */
    public boolean understood;

    final Marketplace marketplace = new Marketplace();

    @Override
    public void clear() {
        id.clear();
        banner.offered = false;
        video.offered = false;
        audio.offered = false;
        nativeSlot.offered = false;
        floor.clear();
        marketplace.clear();
        secure = false;
        expirySeconds = 0;
        multiplierMillionths = ONE_IN_MILLIONTHS;
    }

    public boolean offersAnyFormat() {
        return banner.offered || video.offered || audio.offered || nativeSlot.offered;
    }

    void read(JsonValues in, JsonValues embedded) {
        boolean outer = in.beginPart();
        for (Field field = in.firstField(); field != null; field = in.nextField()) {
            switch (field) {
                case ID -> CommonValues.readId(in, id);
                case BANNER -> banner.read(in);
                case VIDEO -> video.read(in);
                case AUDIO -> audio.read(in);
                case NATIVE -> nativeSlot.read(in, embedded);
                case BIDFLOOR, BIDFLOORCUR -> floor.read(field, in);
                case PMP -> marketplace.read(in);
                case SECURE -> secure = in.flag();
                case EXP -> expirySeconds = in.minimum();
                case QTY -> readQuantity(in);
                default -> in.skip();
            }
        }
        understood = in.endPart(outer) && multiplierMillionths > 0 && multiplierMillionths <= MAX_MULTIPLIER_MILLIONTHS;
    }

    private void readQuantity(JsonValues in) {
        for (Field field = in.firstField(); field != null; field = in.nextField()) {
            if (field == Field.MULTIPLIER) {
                multiplierMillionths = in.decimal(6, ONE_IN_MILLIONTHS);
            } else {
                in.skip();
            }
        }
    }
}
