package org.tamberlane.auction.privacy;

import org.tamberlane.auction.privacy.VendorLists.Coding;
import org.tamberlane.auction.text.Text;

/**
 * Reads version 1 of Canada's section of a GPP string, where consent is express or implied. Reused by one thread.
 *
 * <p>Nothing in it says which {@link Coding} its lists have. So it is read in each, and gives consent only if some
 * reading accounts for all of it, and every such reading gives consent.
 */
final class CanadaSection {
    private static final Coding[] CODINGS = Coding.values();
    private static final int DISCLOSED_VENDORS = 1;
    private static final int REQUIRE_EXPRESS = 1;
    private static final int REQUIRE_IMPLIED = 2;

    private static final int RESTRICTION_COUNT_BITS = 12;
    private static final int MAX_PADDING_BITS = 24;

    private final Bits bits = new Bits();
    private final VendorLists vendors = new VendorLists(bits);

    /** For one purpose. */
    boolean allows(Text text, int vendorId, int needed) {
        // The first strings end before the count of restrictions. A reading that has it is the likelier.
        for (int countBits = RESTRICTION_COUNT_BITS; countBits >= 0; countBits -= RESTRICTION_COUNT_BITS) {
            boolean whole = false;
            for (Coding coding : CODINGS) {
                boolean consent = consents(text, vendorId, needed, coding, countBits);
                if (bits.isSound() && !consent) {
                    return false;
                }
                whole |= bits.isSound();
            }
            if (whole) {
                return true;
            }
        }
        return false;
    }

    private boolean consents(Text text, int vendorId, int needed, Coding coding, int countBits) {
        int end = text.find('.', 0);
        bits.open(text, 0, end);
        boolean consent = coreConsents(vendorId, needed, coding, countBits);
        bits.require(bits.remaining() <= MAX_PADDING_BITS && bits.read(bits.remaining()) == 0);
        while (end < text.length() && bits.isSound()) {
            int from = end + 1;
            end = text.find('.', from);
            bits.open(text, from, end);
            consent &= bits.read(3) != DISCLOSED_VENDORS || vendors.include(vendorId, coding) || vendors.wasEmpty();
        }
        return consent;
    }

    private boolean coreConsents(int vendorId, int needed, Coding coding, int countBits) {
        bits.require(bits.read(6) == 1);
        bits.skip(36 + 36 + 12 + 12 + 6 + 12 + 12 + 6 + 1 + 12); // from the time created to the special features
        boolean express = TcString.has(bits.read(TcString.PURPOSES), needed);
        boolean implied = TcString.has(bits.read(TcString.PURPOSES), needed);
        express &= vendors.include(vendorId, coding);
        implied &= vendors.include(vendorId, coding);
        for (int restrictions = bits.read(countBits); restrictions > 0 && bits.isSound(); restrictions--) {
            int purpose = bits.read(6);
            int type = bits.read(2);
            bits.require(purpose >= 1 && purpose <= TcString.PURPOSES);
            boolean restricted = coding == Coding.FIXED
                    ? vendors.rangesInclude(vendorId, TcString.ANY_VENDOR)
                    : vendors.include(vendorId, coding);
            if (restricted && purpose == needed) {
                express &= type == REQUIRE_EXPRESS;
                implied &= type == REQUIRE_IMPLIED;
            }
        }
        return express || implied;
    }
}
