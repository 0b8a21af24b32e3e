package org.tamberlane.auction.request;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.key.KeySet;

/** One of the formats in which an imp is offered. Its other fields mean something only while it is offered. */
public abstract sealed class Slot permits BannerSlot, MediaSlot, NativeSlot {
    public final KeySet blockedAttributes = new KeySet();
    public final KeySet apis = new KeySet();

    /** Whether it is present, complete enough to fill, and has no restriction that can't be evaluated. */
    public boolean offered;

    /** Some exchanges give each format a {@code bidfloor}, in it or in its {@code ext}. */
    public final Floor ownFloor = new Floor();

    private final Quantity quantity = new Quantity();

    long statedMillionths(int durationSeconds) {
        return offered ? quantity.millionths(durationSeconds) : 0;
    }

    void clear() {
        quantity.clear();
        ownFloor.clear();
        blockedAttributes.clear();
        apis.clear();
    }

    void readShared(int field, JsonValues in) {
        switch (field) {
            case Field.BATTR -> CommonValues.readCodes(in, blockedAttributes);
            case Field.API -> CommonValues.readCodes(in, apis);
            case Field.EXT -> {
                for (int inner = in.firstFieldIfObject(); inner != Field.NONE; inner = in.nextField()) {
                    readTerm(inner, in);
                }
            }
            default -> readTerm(field, in);
        }
    }

    private void readTerm(int field, JsonValues in) {
        if (field == Field.BIDFLOOR || field == Field.BIDFLOORCUR) {
            ownFloor.read(field, in);
        } else {
            quantity.read(field, in);
        }
        if (!quantity.understood || !ownFloor.inDollars) {
            in.raiseDoubt();
        }
    }
}
