package org.tamberlane.auction.privacy;

import java.time.Instant;
import org.tamberlane.auction.text.Text;

/**
 * Reads the strings of the IAB's Transparency and Consent Framework, and says whether one lets a vendor choose ads by a
 * user's profile. A string that is invalid or cut short anywhere does not. Reused by one thread.
 */
final class TcString {
    static final int PURPOSES = 24;
    private static final int DEVICE_ACCESS = 1;
    static final int PROFILES_FOR_ADS = 3;
    static final int PERSONALISED_ADS = 4;
    private static final int REQUIRE_CONSENT = 1;
    private static final int LEAST_CMP_ID = 2;
    static final int ANY_VENDOR = 0xFFFF;

    private static final int DISCLOSED_VENDORS = 1;
    private static final int ALLOWED_VENDORS = 2;
    private static final int PUBLISHER_PURPOSES = 3;

    /** Strings written since TCF 2.2 became binding are invalid under an older policy. */
    private static final long POLICY_4_DECISECONDS =
            Instant.parse("2023-10-01T00:00:00Z").toEpochMilli() / 100;

    /** Those written since TCF 2.3 became binding are invalid without a list of disclosed vendors. */
    private static final long DISCLOSURE_DECISECONDS =
            Instant.parse("2026-03-01T00:00:00Z").toEpochMilli() / 100;

    private final Bits bits = new Bits();
    private final VendorLists vendors = new VendorLists(bits);
    private boolean lacksDisclosure;

    /** For version 2: the purposes and the vendor have consent, and the publisher does not restrict them. */
    boolean allows(Text text, int vendorId, boolean makesProfile) {
        int end = text.find('.', 0);
        bits.open(text, 0, end);
        boolean allowed = coreAllows(vendorId, makesProfile) && bits.isSound();
        while (allowed && end < text.length()) {
            int from = end + 1;
            end = text.find('.', from);
            bits.open(text, from, end);
            allowed = segmentAllows(vendorId) && bits.isSound();
        }
        return allowed && !lacksDisclosure;
    }

    private boolean coreAllows(int vendorId, boolean makesProfile) {
        bits.require(bits.read(6) == 2);
        long created = bits.readLong(36);
        lacksDisclosure = Math.max(created, bits.readLong(36)) >= DISCLOSURE_DECISECONDS; // or last updated
        bits.require(bits.read(12) >= LEAST_CMP_ID);
        bits.skip(12 + 6 + 12 + 12); // CMP version, screen, language, vendor list version
        bits.require(bits.read(6) >= 4 || created < POLICY_4_DECISECONDS);
        bits.require(bits.flag()); // Only service-specific strings are still valid.
        bits.skip(1 + 12); // non-standard texts, special features
        int purposes = bits.read(PURPOSES);
        bits.skip(PURPOSES + 1 + 12); // legitimate interests, purpose one treatment, the publisher's country
        int needed = bit(DEVICE_ACCESS) | bit(PERSONALISED_ADS) | (makesProfile ? bit(PROFILES_FOR_ADS) : 0);
        if ((purposes & needed) != needed || !vendors.include(vendorId)) {
            return false;
        }
        vendors.include(vendorId); // Legitimate interest is no basis for these purposes.
        for (int restrictions = bits.read(12); restrictions > 0 && bits.isSound(); restrictions--) {
            int purpose = bits.read(6);
            int type = bits.read(2);
            if (vendors.rangesInclude(vendorId, ANY_VENDOR) && type != REQUIRE_CONSENT && has(needed, purpose)) {
                return false;
            }
        }
        return true;
    }

    /** A segment after the core gives no consent, but may show that the user was never told of the vendor. */
    private boolean segmentAllows(int vendorId) {
        switch (bits.read(3)) {
            case DISCLOSED_VENDORS -> {
                boolean disclosed = vendors.include(vendorId);
                lacksDisclosure &= !disclosed;
                return disclosed || vendors.wasEmpty();
            }
            case ALLOWED_VENDORS -> vendors.include(vendorId);
            case PUBLISHER_PURPOSES -> {
                bits.skip(2 * PURPOSES);
                bits.skip(2 * bits.read(6));
            }
            default -> bits.require(false);
        }
        return true;
    }

    static boolean has(int purposes, int purpose) {
        return purpose <= PURPOSES && (purposes & bit(purpose)) != 0;
    }

    private static int bit(int purpose) {
        return 1 << (PURPOSES - purpose);
    }
}
