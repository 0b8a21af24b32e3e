package org.tamberlane.auction.request;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;

/** A {@code banner} object. */
public final class BannerSlot extends Slot {
    private static final long[] EVERY_DIRECTION = {KeySet.code(1), KeySet.code(2), KeySet.code(3), KeySet.code(4)};
    private static final int[] EXPANDABLE_ATTRIBUTES = {3, 4, 5};

    /** The {@code format} list, or without one the banner's own size. */
    public final Pool<Format> formats = new Pool<>(Format::new, Limits.OBJECTS_PER_LIST, "banner formats");

    public final KeySet mimes = new KeySet();
    public final KeySet blockedTypes = new KeySet();
    private final KeySet directions = new KeySet();

    void read(JsonValues in) {
        clear();
        formats.clear();
        mimes.clear();
        blockedTypes.clear();
        int width = 0;
        int height = 0;
        boolean outer = in.beginPart();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.W -> width = in.integer(0);
                case Field.H -> height = in.integer(0);
                case Field.FORMAT -> {
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        if (!formats.add().read(in)) {
                            formats.removeLast();
                        }
                    }
                }
                case Field.MIMES -> CommonValues.readKeys(in, Kind.MIME, mimes);
                case Field.EXPDIR -> readDirections(in);
                case Field.BTYPE -> CommonValues.readCodes(in, blockedTypes);
                default -> readShared(field, in);
            }
        }
        if (formats.size() == 0 && width > 0 && height > 0) {
            Format own = formats.add();
            own.clear();
            own.width = width;
            own.height = height;
        }
        offered = in.endPart(outer) && formats.size() > 0;
    }

    /** A creative doesn't say which way it expands, so it goes only where every way is open. */
    private void readDirections(JsonValues in) {
        directions.clear();
        CommonValues.readCodes(in, directions);
        if (!directions.isEmpty() && !directions.containsAll(EVERY_DIRECTION, 0, EVERY_DIRECTION.length)) {
            for (int attribute : EXPANDABLE_ATTRIBUTES) {
                blockedAttributes.add(KeySet.code(attribute));
            }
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
        private int widthRatio;
        private int heightRatio;
        private int minWidth;
        private final Floor floor = new Floor();

        private void clear() {
            width = 0;
            height = 0;
            widthRatio = 0;
            heightRatio = 0;
            minWidth = 0;
            floor.clear();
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

        boolean read(JsonValues in) {
            clear();
            for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
                switch (field) {
                    case Field.W -> width = in.integer(0);
                    case Field.H -> height = in.integer(0);
                    case Field.WRATIO -> widthRatio = in.integer(0);
                    case Field.HRATIO -> heightRatio = in.integer(0);
                    case Field.WMIN -> minWidth = in.minimum();
                    case Field.EXT -> {
                        for (int inner = in.firstFieldIfObject(); inner != Field.NONE; inner = in.nextField()) {
                            floor.read(inner, in);
                        }
                    }
                    default -> floor.read(field, in);
                }
            }
            if (!floor.inDollars) {
                in.raiseDoubt();
            }
            return (width > 0 && height > 0) || isRatio();
        }
    }
}
