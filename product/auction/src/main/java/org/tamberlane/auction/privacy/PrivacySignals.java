package org.tamberlane.auction.privacy;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.json.Text;

/** What a request says about privacy. Encoded strings are only copied here, and {@link PrivacyPolicy} decodes them. */
public final class PrivacySignals {
    private static final int DSA_REQUIRED = 2;
    private static final int TRACKING_RESTRICTED = 1;
    private static final int TRACKING_DENIED = 2;

    /** The Digital Services Act extension requires bids to say who paid, which ours don't. */
    public boolean demandsDisclosure;

    /** By a plain signal, or by one that can't be read. */
    boolean forbidden;

    boolean gdprAffirmed;
    boolean gdprDenied;
    boolean hasUsPrivacy;
    final Text consent = new Text();
    final Text gpp = new Text();

    /** The sections that {@code gpp_sid} says apply, if it is stated. */
    long gppSections;

    boolean gppSectionsStated;

    public void clear() {
        demandsDisclosure = false;
        forbidden = false;
        gdprAffirmed = false;
        gdprDenied = false;
        hasUsPrivacy = false;
        consent.clear();
        gpp.clear();
        gppSections = 0;
        gppSectionsStated = false;
    }

    public void readRegs(JsonValues in) {
        boolean outer = in.beginPart();
        readSignals(in, false);
        forbidden |= !in.endPart(outer);
    }

    /** For a part of the request that could hold a signal, and can't be read. */
    public void forbid() {
        forbidden = true;
    }

    public void readOptOutFlag(JsonValues in) {
        forbidden |= in.flag();
    }

    /** Reads {@code atts}, the answer to Apple's tracking prompt. */
    public void readTrackingStatus(JsonValues in) {
        boolean outer = in.beginPart();
        int status = in.integer(0);
        forbidden |= !in.endPart(outer) || status == TRACKING_RESTRICTED || status == TRACKING_DENIED;
    }

    public void readUserExt(JsonValues in) {
        forbidden |= in.atMisshapenObject();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.CONSENT) {
                readConsent(in);
            } else {
                in.skip();
            }
        }
    }

    public void readConsent(JsonValues in) {
        readString(in, consent);
    }

    /** A string may stand in two places. If they differ, we can't tell which holds. */
    private void readString(JsonValues in, Text kept) {
        forbidden |= !in.atScalar();
        Text text = in.text();
        in.effort.spend(text.length() / 2); // for decoding it later
        if (kept.isEmpty()) {
            kept.copy(text);
        } else {
            forbidden |= !text.isEmpty() && !text.sameAs(kept);
        }
    }

    /** Before OpenRTB 2.6, most signals stood in {@code regs.ext}. */
    private void readSignals(JsonValues in, boolean inExt) {
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.COPPA, Field.GPC -> readOptOutFlag(in);
                case Field.GDPR -> {
                    int applies = in.flagOrOther(-1);
                    gdprAffirmed |= applies > 0;
                    gdprDenied |= applies == 0;
                }
                case Field.US_PRIVACY -> {
                    Text text = in.text();
                    hasUsPrivacy |= !text.isEmpty();
                    forbidden |= !text.isEmpty() && !UsSections.usPrivacyAllows(text);
                }
                case Field.GPP -> readString(in, gpp);
                case Field.GPP_SID -> readGppSections(in);
                case Field.DSA -> readDsa(in);
                default -> {
                    if (field == Field.EXT && !inExt) {
                        readSignals(in, true);
                    } else {
                        in.skip();
                    }
                }
            }
        }
    }

    /** -1 says that no section applies, and 0 that it is not yet known. The header and its checksum say nothing. */
    private void readGppSections(JsonValues in) {
        for (boolean more = in.firstItem(); more; more = in.nextItem()) {
            int id = in.integer(0);
            if (id != 0 && id != GppString.HEADER && id != GppString.SIGNAL_INTEGRITY) {
                gppSectionsStated = true;
                gppSections |= id > 0 ? GppString.bit(id) : 0;
            }
        }
    }

    private void readDsa(JsonValues in) {
        boolean outer = in.beginPart();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.DSAREQUIRED || field == Field.REQUIRED) {
                demandsDisclosure |= in.integer(0) >= DSA_REQUIRED;
            } else {
                in.skip();
            }
        }
        demandsDisclosure |= !in.endPart(outer);
    }
}
