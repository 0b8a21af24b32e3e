package org.tamberlane.auction.request;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.json.MalformedRequest;
import org.tamberlane.auction.json.Text;
import org.tamberlane.auction.key.KeySet;

/** A {@code native} object, with the markup request inside it. */
public final class NativeSlot extends Slot {
    private static final int IMPRESSION_EVENT = 1;
    private static final int PIXEL_METHOD = 1;
    private static final int EMBEDDED_EFFORT = 20;

    public final Pool<WantedAsset> assets = new Pool<>(WantedAsset::new, Limits.OBJECTS_PER_LIST, "native assets");

    /** Whether the request had the outer {@code native} object of version 1.0, which the answer then needs too. */
    public boolean wrapped;

    /** Whether impression pixels go in {@code eventtrackers}, and not in the older {@code imptrackers}. */
    public boolean takesEventPixels;

    private final KeySet methods = new KeySet();

    void read(JsonValues in, JsonValues embedded) {
        clear();
        assets.clear();
        wrapped = false;
        takesEventPixels = false;
        boolean outer = in.beginPart();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.REQUEST && in.atScalar()) {
                readEmbedded(in, embedded);
            } else if (field == Field.REQUEST || field == Field.REQUEST_NATIVE) {
                readMarkupRequest(in);
            } else {
                readShared(field, in);
            }
        }
        offered = in.endPart(outer) && assets.size() > 0;
    }

    /** A request in a string that is not JSON spoils only this slot. */
    private void readEmbedded(JsonValues in, JsonValues embedded) {
        Text json = in.text();
        if (json.isEmpty()) {
            return;
        }
        in.effort.spend(EMBEDDED_EFFORT);
        try {
            if (!embedded.openObject(json.bytes(), json.offset(), json.length())) {
                return;
            }
        } catch (MalformedRequest e) {
            in.raiseDoubt();
            return;
        }
        boolean outer = embedded.beginPart();
        readMarkupRequest(embedded);
        if (!embedded.endPart(outer)) {
            in.raiseDoubt();
        }
    }

    private void readMarkupRequest(JsonValues in) {
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.NATIVE -> {
                    wrapped = true;
                    readMarkupRequest(in);
                }
                case Field.ASSETS -> {
                    assets.clear();
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        assets.add().read(in);
                    }
                }
                case Field.EVENTTRACKERS -> {
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        readEventTracker(in);
                    }
                }
                default -> in.skip();
            }
        }
    }

    private void readEventTracker(JsonValues in) {
        int event = 0;
        methods.clear();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.EVENT -> event = in.integer(0);
                case Field.METHODS -> CommonValues.readCodes(in, methods);
                default -> in.skip();
            }
        }
        takesEventPixels |= event == IMPRESSION_EVENT && methods.contains(KeySet.code(PIXEL_METHOD));
    }
}
