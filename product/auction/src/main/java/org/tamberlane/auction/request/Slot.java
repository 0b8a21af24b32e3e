package org.tamberlane.auction.request;

import org.tamberlane.auction.key.KeySet;
import org.tamberlane.campaign.Conversion;

/** One of the formats in which an imp is offered. Its other fields mean something only while it is offered. */
public abstract sealed class Slot permits BannerSlot, MediaSlot, NativeSlot {
    public final KeySet blockedAttributes = new KeySet();
    public final KeySet apis = new KeySet();

    /** Whether it is present, complete enough to fill, and has no restriction that can't be evaluated. */
    public boolean offered;

    /** Whether the imp has it at all, however unusable. */
    boolean present;

    /** Some exchanges give each format a {@code bidfloor}, in it or in its {@code ext}. */
    public final Floor ownFloor = new Floor();

    public final Quantity quantity = new Quantity();

    /** Once it is filled, with whether all of it made sense. */
    public abstract void finish(boolean understood);

    /** A floor that names no currency has its imp's. */
    void convertFloors(Conversion conversion, int ofImp) {
        offered = offered && ownFloor.convert(conversion, ofImp);
    }

    long statedMillionths(int durationSeconds) {
        return offered ? quantity.millionths(durationSeconds) : 0;
    }

    void withdraw() {
        present = false;
        offered = false;
    }

    /** Before it is read from an imp that has it. */
    public void clear() {
        present = true;
        quantity.clear();
        ownFloor.clear();
        blockedAttributes.clear();
        apis.clear();
    }
}
