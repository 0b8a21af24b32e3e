package org.tamberlane.auction.request;

import org.tamberlane.auction.key.KeySet;
import org.tamberlane.campaign.Conversion;

/** A {@code banner} object. */
public final class BannerSlot extends Slot {
    private static final long[] EVERY_DIRECTION = {KeySet.code(1), KeySet.code(2), KeySet.code(3), KeySet.code(4)};
    private static final int[] EXPANDABLE_ATTRIBUTES = {3, 4, 5};

    /** The {@code format} list, or without one the banner's own size. */
    public final Pool<Format> formats = new Pool<>(Format::new, Limits.OBJECTS_PER_LIST, "banner formats");

    public final KeySet mimes = new KeySet();
    public final KeySet blockedTypes = new KeySet();

    /** Its own size; 0 if unstated. */
    public int width;

    public int height;

    /** Its {@code expdir}. */
    public final KeySet directions = new KeySet();

    @Override
    public void clear() {
        super.clear();
        formats.clear();
        mimes.clear();
        blockedTypes.clear();
        directions.clear();
        width = 0;
        height = 0;
    }

    @Override
    public void finish(boolean understood) {
        if (formats.size() == 0 && width > 0 && height > 0) {
            Format own = formats.add();
            own.clear();
            own.width = width;
            own.height = height;
        }
        // A creative doesn't say which way it expands, so it goes only where every way is open.
        if (!directions.isEmpty() && !directions.containsAll(EVERY_DIRECTION, 0, EVERY_DIRECTION.length)) {
            for (int attribute : EXPANDABLE_ATTRIBUTES) {
                blockedAttributes.add(KeySet.code(attribute));
            }
        }
        offered = understood && formats.size() > 0;
    }

    @Override
    void convertFloors(Conversion conversion, int ofImp) {
        super.convertFloors(conversion, ofImp);
        for (int i = 0; offered && i < formats.size(); i++) {
            offered = formats.get(i).floor.convert(conversion, ofImp);
        }
    }

    public boolean takes(int width, int height) {
        for (int i = 0; i < formats.size(); i++) {
            if (formats.get(i).takes(width, height)) {
                return true;
            }
        }
        return false;
    }

    /** The highest floor of its own that applies to a size, or {@link Floor#UNSTATED}. */
    public long floorCpmNanoUsd(int width, int height) {
        long floor = ownFloor.flatCpmNanoUsd;
        for (int i = 0; i < formats.size(); i++) {
            Format format = formats.get(i);
            if (format.floor.flatCpmNanoUsd > floor && format.takes(width, height)) {
                floor = format.floor.flatCpmNanoUsd;
            }
        }
        return floor;
    }

    /** An exact size, or a ratio with a least width. */
    public static final class Format {
        public int width;
        public int height;
        public int widthRatio;
        public int heightRatio;
        public int minWidth;
        public final Floor floor = new Floor();

        public void clear() {
            width = 0;
            height = 0;
            widthRatio = 0;
            heightRatio = 0;
            minWidth = 0;
            floor.clear();
        }

        public boolean statesSize() {
            return (width > 0 && height > 0) || isRatio();
        }

        public boolean isRatio() {
            return widthRatio > 0 && heightRatio > 0;
        }

        boolean takes(int creativeWidth, int creativeHeight) {
            return (creativeWidth == width && creativeHeight == height)
                    || (isRatio()
                            && creativeWidth >= minWidth
                            && (long) creativeWidth * heightRatio == (long) creativeHeight * widthRatio);
        }
    }
}
