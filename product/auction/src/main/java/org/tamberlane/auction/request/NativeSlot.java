package org.tamberlane.auction.request;

import org.tamberlane.auction.key.KeySet;

/** A {@code native} object, with the markup request inside it. */
public final class NativeSlot extends Slot {
    private static final int IMPRESSION_EVENT = 1;
    private static final int PIXEL_METHOD = 1;

    public final Pool<WantedAsset> assets = new Pool<>(WantedAsset::new, Limits.OBJECTS_PER_LIST, "native assets");

    /** Whether the request had the outer {@code native} object of version 1.0, which the answer then needs too. */
    public boolean wrapped;

    /** Whether impression pixels go in {@code eventtrackers}, and not in the older {@code imptrackers}. */
    public boolean takesEventPixels;

    @Override
    public void clear() {
        super.clear();
        assets.clear();
        wrapped = false;
        takesEventPixels = false;
    }

    public void addEventTracker(int event, KeySet methods) {
        takesEventPixels |= event == IMPRESSION_EVENT && methods.contains(KeySet.code(PIXEL_METHOD));
    }

    @Override
    public void finish(boolean understood) {
        offered = understood && assets.size() > 0;
    }
}
