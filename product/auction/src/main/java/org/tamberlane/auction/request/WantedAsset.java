package org.tamberlane.auction.request;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;

/** One part that a native slot asks for. */
public final class WantedAsset {
    /** The sorts of asset. We never supply video, nor an asset without an id to answer under. */
    public enum Sort {
        TITLE,
        IMAGE,
        DATA,
        OTHER
    }

    public final KeySet mimes = new KeySet();
    public Sort sort = Sort.OTHER;
    public int id;
    public boolean required;

    /** Of the image or data; 0 if unstated, as are the sizes. */
    public int type;

    public int maxCharacters;
    public int width;
    public int height;
    public int minWidth;
    public int minHeight;

    private void clear() {
        mimes.clear();
        sort = Sort.OTHER;
        id = -1;
        required = false;
        type = 0;
        maxCharacters = Integer.MAX_VALUE;
        width = 0;
        height = 0;
        minWidth = 0;
        minHeight = 0;
    }

    void read(JsonValues in) {
        clear();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.ID -> id = in.integer(-1);
                case Field.REQUIRED -> required = in.flag();
                case Field.TITLE -> readDetails(in, Sort.TITLE);
                case Field.IMG -> readDetails(in, Sort.IMAGE);
                case Field.DATA -> readDetails(in, Sort.DATA);
                default -> in.skip();
            }
        }
        if (id < 0) {
            sort = Sort.OTHER;
        }
    }

    private void readDetails(JsonValues in, Sort sortOfDetails) {
        boolean scalar = in.atScalar();
        int first = in.firstField();
        // Some exchanges write every sort, and leave empty those that they don't want.
        if (first != Field.NONE || (!scalar && sort == Sort.OTHER)) {
            sort = sortOfDetails;
        }
        for (int field = first; field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.TYPE -> type = in.integer(0);
                case Field.LEN -> maxCharacters = in.maximum();
                case Field.W -> width = in.integer(0);
                case Field.H -> height = in.integer(0);
                case Field.WMIN -> minWidth = in.minimum();
                case Field.HMIN -> minHeight = in.minimum();
                case Field.MIMES -> CommonValues.readKeys(in, Kind.MIME, mimes);
                default -> in.skip();
            }
        }
    }
}
