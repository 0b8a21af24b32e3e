package org.tamberlane.auction.codec;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.NativeSlot;
import org.tamberlane.auction.request.WantedAsset;
import org.tamberlane.auction.request.WantedAsset.Sort;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.MalformedRequest;
import org.tamberlane.auction.text.Text;
import org.tamberlane.auction.text.Values;

/** Reads a native object, whose markup request may be an object or JSON in a string. */
final class NativeReader {
    private static final int EMBEDDED_EFFORT = 20;

    private final JsonValues embedded;
    private final KeySet methods = new KeySet();

    NativeReader(Effort effort) {
        embedded = new JsonValues(effort);
    }

    void read(Values in, NativeSlot slot) {
        slot.clear();
        boolean outer = in.beginPart();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.REQUEST && in.atScalar()) {
                readEmbedded(in, slot);
            } else if (field == Field.REQUEST || field == Field.REQUEST_NATIVE) {
                readMarkupRequest(in, slot);
            } else {
                SlotReader.readShared(field, in, slot);
            }
        }
        slot.finish(in.endPart(outer));
    }

    /** A request in a string that is not JSON spoils only this slot. */
    private void readEmbedded(Values in, NativeSlot slot) {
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
        readMarkupRequest(embedded, slot);
        if (!embedded.endPart(outer)) {
            in.raiseDoubt();
        }
    }

    private void readMarkupRequest(Values in, NativeSlot slot) {
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.NATIVE -> {
                    slot.wrapped = true;
                    readMarkupRequest(in, slot);
                }
                case Field.ASSETS -> {
                    slot.assets.clear();
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        readAsset(in, slot.assets.add());
                    }
                }
                case Field.EVENTTRACKERS -> {
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        readEventTracker(in, slot);
                    }
                }
                default -> in.skip();
            }
        }
    }

    private void readEventTracker(Values in, NativeSlot slot) {
        int event = 0;
        methods.clear();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.EVENT -> event = in.integer(0);
                case Field.METHODS -> CommonValues.readCodes(in, methods);
                default -> in.skip();
            }
        }
        slot.addEventTracker(event, methods);
    }

    private static void readAsset(Values in, WantedAsset asset) {
        asset.clear();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.ID -> asset.id = in.integer(-1);
                case Field.REQUIRED -> asset.required = in.flag();
                case Field.TITLE -> readDetails(in, asset, Sort.TITLE);
                case Field.IMG -> readDetails(in, asset, Sort.IMAGE);
                case Field.DATA -> readDetails(in, asset, Sort.DATA);
                default -> in.skip();
            }
        }
        asset.finish();
    }

    private static void readDetails(Values in, WantedAsset asset, Sort sortOfDetails) {
        boolean scalar = in.atScalar();
        int first = in.firstField();
        // Some exchanges write every sort, and leave empty those that they don't want.
        if (first != Field.NONE || (!scalar && asset.sort == Sort.OTHER)) {
            asset.sort = sortOfDetails;
        }
        for (int field = first; field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.TYPE -> asset.type = in.integer(0);
                case Field.LEN -> asset.maxCharacters = in.maximum();
                case Field.W -> asset.width = in.integer(0);
                case Field.H -> asset.height = in.integer(0);
                case Field.WMIN -> asset.minWidth = in.minimum();
                case Field.HMIN -> asset.minHeight = in.minimum();
                case Field.MIMES -> CommonValues.readKeys(in, Kind.MIME, asset.mimes);
                default -> in.skip();
            }
        }
    }
}
