package org.tamberlane.auction.codec;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.privacy.DsaTerms;
import org.tamberlane.auction.privacy.PrivacySignals;
import org.tamberlane.auction.text.Values;

/** Reads the privacy signals. */
final class PrivacyReader {
    private PrivacyReader() {}

    static void readRegs(Values in, PrivacySignals signals) {
        boolean outer = in.beginPart();
        readSignals(in, signals, false);
        signals.forbidIf(!in.endPart(outer));
    }

    static void readTrackingStatus(Values in, PrivacySignals signals) {
        boolean outer = in.beginPart();
        signals.addTrackingStatus(in.integer(0));
        signals.forbidIf(!in.endPart(outer));
    }

    static void readUserExt(Values in, PrivacySignals signals) {
        signals.forbidIf(in.atMisshapenObject());
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.CONSENT) {
                readConsent(in, signals);
            } else {
                in.skip();
            }
        }
    }

    static void readConsent(Values in, PrivacySignals signals) {
        signals.forbidIf(!in.atScalar());
        signals.addConsent(in.text(), in.effort);
    }

    /** Before OpenRTB 2.6, most signals stood in {@code regs.ext}. */
    private static void readSignals(Values in, PrivacySignals signals, boolean inExt) {
        signals.dsa.unreadable |= in.atHiddenObject();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.COPPA, Field.GPC -> signals.forbidIf(in.flag());
                case Field.GDPR -> {
                    int applies = in.flagOrOther(-1);
                    signals.gdprAffirmed |= applies > 0;
                    signals.gdprDenied |= applies == 0;
                }
                case Field.US_PRIVACY -> signals.addUsPrivacy(in.text());
                case Field.GPP -> signals.addGpp(in.text(), in.effort);
                case Field.GPP_SID -> {
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        signals.addGppSection(in.integer(0));
                    }
                }
                case Field.DSA -> readDsa(in, signals.dsa);
                default -> {
                    if (field == Field.EXT && !inExt) {
                        readSignals(in, signals, true);
                    } else {
                        in.skip();
                    }
                }
            }
        }
    }

    private static void readDsa(Values in, DsaTerms dsa) {
        boolean outer = in.beginPart();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.DSAREQUIRED, Field.REQUIRED -> dsa.addRequirement(in.natural(0));
                case Field.PUBRENDER -> dsa.publisherRendering = in.integer(DsaTerms.UNSTATED);
                default -> in.skip();
            }
        }
        dsa.unreadable |= !in.endPart(outer);
    }
}
