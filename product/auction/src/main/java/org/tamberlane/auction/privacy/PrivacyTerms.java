package org.tamberlane.auction.privacy;

import java.util.List;

/**
 * The settings that bear on an exchange's privacy signals.
 *
 * @param tcfVendorId the vendor whose consent is looked for, or 0, to which no TC string gives consent
 * @param statesGdpr whether the exchange sends {@code gdpr: 1} wherever the GDPR applies, so that its absence means 0
 * @param eidSources the sources in {@code user.eids} whose ids are used, in lower case, the preferred first
 * @param userIdScope the key that keeps the exchange's {@code user.id} apart from other exchanges', or 0 if it is not used
 */
public record PrivacyTerms(int tcfVendorId, boolean statesGdpr, List<String> eidSources, long userIdScope) {
    public static final PrivacyTerms DEFAULT = new PrivacyTerms(0, false);

    public PrivacyTerms(int tcfVendorId, boolean statesGdpr) {
        this(tcfVendorId, statesGdpr, List.of(), 0);
    }
}
