package org.tamberlane.auction.codec.json;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.request.Limits;
import org.tamberlane.auction.text.Effort;

/** Reads an imp. */
final class ImpReader {
    private final NativeReader natives;

    ImpReader(Effort effort) {
        natives = new NativeReader(effort);
    }

    void read(JsonValues in, Imp imp) {
        imp.clear();
        boolean outer = in.beginPart();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.ID -> Limits.copyId(in.text(), imp.id);
                case Field.BANNER -> SlotReader.readBanner(in, imp.banner);
                case Field.VIDEO -> SlotReader.readMedia(in, imp.video);
                case Field.AUDIO -> SlotReader.readMedia(in, imp.audio);
                case Field.NATIVE -> natives.read(in, imp.nativeSlot);
                case Field.PMP -> TermsReader.readMarketplace(in, imp.marketplace);
                case Field.SECURE -> imp.secure = in.flag();
                case Field.EXP -> imp.expirySeconds = in.minimum();
                case Field.EXT -> readExt(in, imp);
                default -> readBillingTerm(field, in, imp);
            }
        }
        imp.understood = in.endPart(outer) && imp.quantity.understood;
    }

    private static void readExt(JsonValues in, Imp imp) {
        long outside = imp.floor.flatCpmNanoUsd;
        imp.floor.flatCpmNanoUsd = imp.extFloorCpmNanoUsd;
        for (int field = in.firstFieldIfObject(); field != Field.NONE; field = in.nextField()) {
            readBillingTerm(field, in, imp);
        }
        imp.extFloorCpmNanoUsd = imp.floor.flatCpmNanoUsd;
        imp.floor.flatCpmNanoUsd = Math.max(outside, imp.extFloorCpmNanoUsd);
    }

    /** These may stand in {@code ext} too. */
    private static void readBillingTerm(int field, JsonValues in, Imp imp) {
        switch (field) {
            case Field.DT, Field.DISPLAYTIME -> imp.addDisplayTime(in.decimal(0, 0));
            case Field.BIDFLOOR, Field.BIDFLOORCUR -> TermsReader.readFloor(field, in, imp.floor);
            default -> QuantityReader.readInImp(field, in, imp.quantity);
        }
    }
}
