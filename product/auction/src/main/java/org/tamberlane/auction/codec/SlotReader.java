package org.tamberlane.auction.codec;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.BannerSlot;
import org.tamberlane.auction.request.MediaSlot;
import org.tamberlane.auction.request.Slot;
import org.tamberlane.auction.text.Values;

/** Reads banner, video and audio objects, and what they share with native ones. */
final class SlotReader {
    private SlotReader() {}

    static void readBanner(Values in, BannerSlot slot) {
        slot.clear();
        boolean outer = in.beginPart();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.W -> slot.width = in.integer(0);
                case Field.H -> slot.height = in.integer(0);
                case Field.FORMAT -> {
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        if (!readFormat(in, slot.formats.add())) {
                            slot.formats.removeLast();
                        }
                    }
                }
                case Field.MIMES -> CommonValues.readKeys(in, Kind.MIME, slot.mimes);
                case Field.EXPDIR -> CommonValues.readCodes(in, slot.directions);
                case Field.BTYPE -> CommonValues.readCodes(in, slot.blockedTypes);
                default -> readShared(field, in, slot);
            }
        }
        slot.finish(in.endPart(outer));
    }

    private static boolean readFormat(Values in, BannerSlot.Format format) {
        format.clear();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.W -> format.width = in.integer(0);
                case Field.H -> format.height = in.integer(0);
                case Field.WRATIO -> format.widthRatio = in.integer(0);
                case Field.HRATIO -> format.heightRatio = in.integer(0);
                case Field.WMIN -> format.minWidth = in.minimum();
                case Field.EXT -> {
                    for (int inner = in.firstFieldIfObject(); inner != Field.NONE; inner = in.nextField()) {
                        TermsReader.readFloor(inner, in, format.floor);
                    }
                }
                default -> TermsReader.readFloor(field, in, format.floor);
            }
        }

        return format.statesSize();
    }

    static void readMedia(Values in, MediaSlot slot) {
        slot.clear();
        boolean outer = in.beginPart();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.MIMES -> CommonValues.readKeys(in, Kind.MIME, slot.mimes);
                case Field.PROTOCOLS, Field.PROTOCOL -> CommonValues.readCodes(in, slot.protocols);
                case Field.DELIVERY -> CommonValues.readCodes(in, slot.deliveryMethods);
                case Field.RQDDURS -> CommonValues.readCodes(in, slot.exactDurations);
                case Field.MINDURATION -> slot.minSeconds = in.minimum();
                case Field.MAXDURATION, Field.PODDUR -> slot.maxSeconds = Math.min(slot.maxSeconds, in.maximum());
                case Field.MINBITRATE -> slot.minKbps = in.minimum();
                case Field.MAXBITRATE -> slot.maxKbps = in.maximum();
                case Field.W -> slot.width = in.integer(0);
                case Field.H -> slot.height = in.integer(0);
                case Field.LINEARITY -> slot.linearity = in.integer(0);
                case Field.SKIP -> slot.allowsSkipping = in.flagOrOther(1) == 1;
                case Field.MAXSEQ -> slot.maxAds = in.maximum();
                case Field.PODID -> slot.pod = CommonValues.readKey(in, Kind.POD);
                case Field.PODDEDUPE -> CommonValues.readCodes(in, slot.podSeparations);
                case Field.COMPANIONAD -> {
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        slot.showsCompanions |= in.atObject();
                        in.skip();
                    }
                }
                case Field.MINCPMPERSEC, Field.DURFLOORS -> TermsReader.readFloor(field, in, slot.floor);
                default -> readShared(field, in, slot);
            }
        }
        slot.finish(in.endPart(outer));
    }

    static void readShared(int field, Values in, Slot slot) {
        switch (field) {
            case Field.BATTR -> CommonValues.readCodes(in, slot.blockedAttributes);
            case Field.API -> CommonValues.readCodes(in, slot.apis);
            case Field.EXT -> {
                for (int inner = in.firstFieldIfObject(); inner != Field.NONE; inner = in.nextField()) {
                    readTerm(inner, in, slot);
                }
            }
            default -> readTerm(field, in, slot);
        }
    }

    private static void readTerm(int field, Values in, Slot slot) {
        if (field == Field.BIDFLOOR || field == Field.BIDFLOORCUR) {
            TermsReader.readFloor(field, in, slot.ownFloor);
        } else {
            QuantityReader.read(field, in, slot.quantity);
        }
        if (!slot.quantity.understood) {
            in.raiseDoubt();
        }
    }
}
