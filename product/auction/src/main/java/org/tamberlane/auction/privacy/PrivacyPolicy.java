package org.tamberlane.auction.privacy;

import static org.tamberlane.auction.privacy.GppString.TCF_CANADA;
import static org.tamberlane.auction.privacy.GppString.TCF_EUROPE;
import static org.tamberlane.auction.privacy.GppString.US_PRIVACY;
import static org.tamberlane.auction.privacy.GppString.bit;

import org.tamberlane.auction.text.Text;

/**
 * Decides whether a request's personal data may be used: only if every signal that applies can be read, and allows it.
 * It allocates nothing. Reused by one thread.
 */
public final class PrivacyPolicy {
    private final PrivacySignals signals;
    private final GppString gpp;
    private final TcString tcf = new TcString();
    private final CanadaSection canada = new CanadaSection();
    private final UsSections us = new UsSections();

    public PrivacyPolicy(PrivacySignals signals) {
        this.signals = signals;
        gpp = new GppString(signals.gpp);
    }

    /** For the signals as they now stand, and the keys of the device's country and the user's. */
    public boolean allows(PrivacyTerms terms, long deviceCountry, long homeCountry) {
        if (signals.forbidden) {
            return false;
        }
        int vendorId = terms.tcfVendorId();
        boolean gppApplies = !signals.gppSectionsStated || signals.gppSections != 0;
        if (gppApplies && !gpp.split()) {
            return false;
        }
        long present = gppApplies ? gpp.sections() : 0;
        long applying = signals.gppSectionsStated ? signals.gppSections : present;
        for (long rest = applying & ~bit(TCF_EUROPE); rest != 0; rest &= rest - 1) {
            if (!sectionAllows(Long.numberOfTrailingZeros(rest), vendorId)) {
                return false;
            }
        }
        boolean inEurope = GdprCountries.include(deviceCountry) || GdprCountries.include(homeCountry);
        boolean inConsent = !signals.consent.isEmpty();
        boolean inGpp = (present & bit(TCF_EUROPE)) != 0;
        boolean denied = signals.gdprDenied || (terms.statesGdpr() && !inConsent);
        // Some exchanges send gdpr: 0 when they don't know, so two signs to the contrary outweigh it.
        boolean gdprApplies = signals.gdprAffirmed
                || (applying & bit(TCF_EUROPE)) != 0
                || (denied ? inEurope && (inConsent || inGpp) : inEurope || inConsent);
        return !gdprApplies
                || ((inConsent || inGpp)
                        && (!inConsent || tcf.allows(signals.consent, vendorId, signals.makesProfile))
                        && (!inGpp || tcf.allows(gpp.section(TCF_EUROPE), vendorId, signals.makesProfile)));
    }

    private boolean sectionAllows(int id, int vendorId) {
        Text section = gpp.section(id);
        return switch (id) {
            case GppString.HEADER, GppString.SIGNAL_INTEGRITY -> true;
            case TCF_CANADA ->
                canada.allows(section, vendorId, TcString.PERSONALISED_ADS)
                        && (!signals.makesProfile || canada.allows(section, vendorId, TcString.PROFILES_FOR_ADS));
            case US_PRIVACY -> section.isEmpty() ? signals.hasUsPrivacy : UsSections.usPrivacyAllows(section);
            default -> us.allows(id, section);
        };
    }
}
