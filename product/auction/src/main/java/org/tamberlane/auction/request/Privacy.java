package org.tamberlane.auction.request;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.json.Text;

/** Decides whether a user's segments may be used. When a signal restricts it, or can't be read, they may not. */
final class Privacy {
    private static final String BASE64_URL = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
    private static final int BITS_PER_CHARACTER = 6;
    private static final int TCF_FIXED_PART_BITS = 213;
    private static final int TCF_PURPOSE_CONSENTS_BIT = 152;
    private static final int PURPOSE_DEVICE_ACCESS = 1;
    private static final int PURPOSE_PERSONALISED_ADS = 4;
    private static final int DSA_REQUIRED = 2;

    /** The Digital Services Act extension requires bids to say who paid, which ours don't. */
    boolean demandsDisclosure;

    private boolean optedOut;
    private boolean gdprApplies;
    private boolean consented;
    private boolean hasGppString;
    private boolean hasGppSections;

    void clear() {
        demandsDisclosure = false;
        optedOut = false;
        gdprApplies = false;
        consented = false;
        hasGppString = false;
        hasGppSections = false;
    }

    boolean allowsSegments() {
        return !optedOut && (!gdprApplies || consented) && (!hasGppString || hasGppSections);
    }

    void readRegs(JsonValues in) {
        boolean outer = in.beginPart();
        readSignals(in, false);
        optedOut |= !in.endPart(outer);
    }

    void readOptOutFlag(JsonValues in) {
        optedOut |= in.flag();
    }

    void readUserExt(JsonValues in) {
        for (Field field = in.firstField(); field != null; field = in.nextField()) {
            if (field == Field.CONSENT) {
                readConsent(in);
            } else {
                in.skip();
            }
        }
    }

    /** Reads a consent string of the Transparency and Consent Framework, version 2. */
    void readConsent(JsonValues in) {
        Text tcf = in.text();
        consented |= tcf.length() * BITS_PER_CHARACTER >= TCF_FIXED_PART_BITS
                && tcf.at(0) == BASE64_URL.charAt(2)
                && consentsTo(PURPOSE_DEVICE_ACCESS, tcf)
                && consentsTo(PURPOSE_PERSONALISED_ADS, tcf);
    }

    private static boolean consentsTo(int purpose, Text tcf) {
        int bit = TCF_PURPOSE_CONSENTS_BIT + purpose - 1;
        int sixBits = BASE64_URL.indexOf(tcf.at(bit / BITS_PER_CHARACTER));
        return sixBits >= 0 && (sixBits >> (BITS_PER_CHARACTER - 1 - bit % BITS_PER_CHARACTER) & 1) == 1;
    }

    /** Before OpenRTB 2.6, most signals stood in {@code regs.ext}. */
    private void readSignals(JsonValues in, boolean inExt) {
        for (Field field = in.firstField(); field != null; field = in.nextField()) {
            switch (field) {
                case COPPA, GPC -> readOptOutFlag(in);
                case GDPR -> gdprApplies |= in.flag();
                case US_PRIVACY -> optedOut |= !allowsSale(in.text());
                case GPP -> hasGppString |= !in.text().isEmpty();
                case GPP_SID -> readGppSections(in);
                case DSA -> readDsa(in);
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

    /** The string is a version, then whether notice was given, the user opted out, and an agreement covers it. */
    private static boolean allowsSale(Text usPrivacy) {
        return usPrivacy.isEmpty() || (usPrivacy.length() == 4 && (usPrivacy.hasAt(2, "n") || usPrivacy.hasAt(2, "-")));
    }

    /** We decode no section of the Global Privacy Platform, so any that applies may hold an opt-out. */
    private void readGppSections(JsonValues in) {
        for (boolean more = in.firstItem(); more; more = in.nextItem()) {
            hasGppSections = true;
            optedOut |= in.integer(0) > 0;
        }
    }

    private void readDsa(JsonValues in) {
        for (Field field = in.firstField(); field != null; field = in.nextField()) {
            if (field == Field.DSAREQUIRED) {
                demandsDisclosure = in.integer(0) >= DSA_REQUIRED;
            } else {
                in.skip();
            }
        }
    }
}
