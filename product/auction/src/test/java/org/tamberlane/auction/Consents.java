package org.tamberlane.auction;

import com.iabtcf.encoder.PublisherRestrictionEntry;
import com.iabtcf.encoder.TCStringEncoder;
import com.iabtcf.v2.RestrictionType;
import java.time.Instant;

/** TC strings from the IAB's encoder, and a market that shows what a request's privacy signals allow. */
final class Consents {
    static final int VENDOR = 42;

    private Consents() {}

    /** A valid string that consents to nothing. */
    static TCStringEncoder.Builder refusal() {
        Instant time = Instant.parse("2027-01-01T00:00:00Z");
        return TCStringEncoder.newBuilder()
                .version(2)
                .created(time)
                .lastUpdated(time)
                .cmpId(7)
                .vendorListVersion(150)
                .tcfPolicyVersion(5)
                .isServiceSpecific(true)
                .consentLanguage("DE")
                .publisherCC("DE");
    }

    static TCStringEncoder.Builder consent() {
        return undisclosed().addDisclosedVendors(VENDOR);
    }

    /** Consent, but with no list of the vendors that the user was told of. */
    static TCStringEncoder.Builder undisclosed() {
        return refusal().addPurposesConsent(1).addPurposesConsent(4).addVendorConsent(VENDOR);
    }

    static PublisherRestrictionEntry restriction(int purpose, RestrictionType type, int... vendors) {
        return PublisherRestrictionEntry.newBuilder()
                .purposeId(purpose)
                .restrictionType(type)
                .addVendor(vendors)
                .build();
    }

    /** Campaign "c" targets segment a, and "contextual" takes the rest. */
    static Market market(int vendorId) {
        return Market.withTargeting("'segments':['a']")
                .add("contextual", "1", "", Market.BANNER)
                .asVendor(vendorId);
    }

    static boolean segmentsAreUsed(Market market, String regs, String consent) {
        return market.bids(
                Market.BANNER_IMP,
                "'regs':{%s},'user':{'data':[{'segment':[{'id':'a'}]}],'consent':'%s'}".formatted(regs, consent));
    }
}
