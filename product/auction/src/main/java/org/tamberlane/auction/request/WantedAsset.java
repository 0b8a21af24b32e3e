package org.tamberlane.auction.request;

import org.tamberlane.auction.key.KeySet;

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

    /** Once it is filled. */
    public void finish() {
        if (id < 0) {
            sort = Sort.OTHER;
        }
    }

    public void clear() {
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
}
