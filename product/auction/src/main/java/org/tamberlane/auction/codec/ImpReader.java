package org.tamberlane.auction.codec;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.request.Limits;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.Text;
import org.tamberlane.auction.text.Values;

/** Reads an imp. */
final class ImpReader {
    /** No crid of ours has these, so a string that does may be several. */
    private static final String SEPARATORS = ",;|[{\"";

    private static final String LONE_SEPARATORS = SEPARATORS + " \t\n";

    private final NativeReader natives;

    ImpReader(Effort effort) {
        natives = new NativeReader(effort);
    }

    void read(Values in, Imp imp) {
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
                case Field.BIDFLOOR, Field.BIDFLOORCUR -> TermsReader.readFloor(field, in, imp.floor);
                case Field.EXT -> readExt(in, imp);
                default -> readBillingTerm(field, in, imp);
            }
        }
        imp.understood = in.endPart(outer) && imp.quantity.understood;
    }

    private static void readExt(Values in, Imp imp) {
        for (int field = in.firstFieldIfObject(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.BIDFLOOR, Field.BIDFLOORCUR -> TermsReader.readFloor(field, in, imp.extFloor);
                case Field.BILLING_ID -> TermsReader.readBillingIds(in, imp.billingIds);
                case Field.EXCLUDED_CREATIVES -> {
                    String separators = in.atScalar() ? LONE_SEPARATORS : SEPARATORS;
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        readExcludedCreative(in, separators, imp.excludedCreatives);
                    }
                }
                default -> readBillingTerm(field, in, imp);
            }
        }
    }

    private static void readExcludedCreative(Values in, String separators, KeySet crids) {
        boolean understood = false;
        if (in.atObject()) {
            for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
                if (field == Field.BUYER_CREATIVE_ID) {
                    crids.add(CommonValues.readKey(in, Kind.CRID));
                    understood = true;
                } else {
                    in.skip();
                }
            }
        } else {
            Text crid = CommonValues.readName(in, Kind.CRID);
            crids.add(Kind.CRID.key(crid));
            understood = !crid.hasAnyOf(separators);
        }
        if (!understood) {
            in.raiseDoubt();
        }
    }

    /** These may stand in {@code ext} too. */
    private static void readBillingTerm(int field, Values in, Imp imp) {
        switch (field) {
            case Field.DT, Field.DISPLAYTIME -> imp.addDisplayTime(in.decimal(0, 0));
            default -> QuantityReader.readInImp(field, in, imp.quantity);
        }
    }
}
