package org.tamberlane.auction.privacy;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.Text;

/** What a request says about privacy. Encoded strings are only copied here, and {@link PrivacyPolicy} decodes them. */
public final class PrivacySignals {
    private static final int TRACKING_RESTRICTED = 1;
    private static final int TRACKING_DENIED = 2;
    private static final int MOST_US_PRIVACY_BYTES = 16;
    private static final int MOST_GPP_SECTIONS = 32;

    public final DsaTerms dsa = new DsaTerms();

    /** By a plain signal, or by one that can't be read. */
    boolean forbidden;

    /** The caller's own word, that it would add to the user's profile and not only use it. */
    public boolean makesProfile;

    public boolean gdprAffirmed;
    public boolean gdprDenied;
    boolean hasUsPrivacy;
    public final Text consent = new Text();
    public final Text gpp = new Text();

    // These two are only for ads' macros.
    public final Text usPrivacy = new Text();
    public final IntArrayList gppSectionIds = new IntArrayList();

    /** The sections that {@code gpp_sid} says apply, if it is stated. */
    long gppSections;

    boolean gppSectionsStated;

    public void clear() {
        dsa.clear();
        forbidden = false;
        makesProfile = false;
        gdprAffirmed = false;
        gdprDenied = false;
        hasUsPrivacy = false;
        consent.clear();
        gpp.clear();
        usPrivacy.clear();
        gppSectionIds.clear();
        gppSections = 0;
        gppSectionsStated = false;
    }

    /** For an opt-out, or a part of the request that could hold one and can't be read. */
    public void forbid() {
        forbidden = true;
    }

    public void forbidIf(boolean condition) {
        forbidden |= condition;
    }

    /** Takes {@code atts}, the answer to Apple's tracking prompt. */
    public void addTrackingStatus(int status) {
        forbidden |= status == TRACKING_RESTRICTED || status == TRACKING_DENIED;
    }

    public void addUsPrivacy(Text text) {
        hasUsPrivacy |= !text.isEmpty();
        boolean forbids = !text.isEmpty() && !UsSections.usPrivacyAllows(text);
        forbidden |= forbids;
        // Of two strings, an ad server must hear the one that opts out.
        if ((usPrivacy.isEmpty() || forbids) && text.length() <= MOST_US_PRIVACY_BYTES) {
            usPrivacy.copy(text);
        }
    }

    public void addConsent(Text text, Effort effort) {
        keep(text, consent, effort);
    }

    public void addGpp(Text text, Effort effort) {
        keep(text, gpp, effort);
    }

    /** -1 says that no section applies, and 0 that it is not yet known. The header and its checksum say nothing. */
    public void addGppSection(int id) {
        if (id != 0 && gppSectionIds.size() < MOST_GPP_SECTIONS && !gppSectionIds.contains(id)) {
            gppSectionIds.add(id);
        }
        if (id != 0 && id != GppString.HEADER && id != GppString.SIGNAL_INTEGRITY) {
            gppSectionsStated = true;
            gppSections |= id > 0 ? GppString.bit(id) : 0;
        }
    }

    /** A string may stand in two places. If they differ, we can't tell which holds. */
    private void keep(Text text, Text kept, Effort effort) {
        effort.spend(text.length() / 2); // for decoding it later
        if (kept.isEmpty()) {
            kept.copy(text);
        } else {
            forbidden |= !text.isEmpty() && !text.sameAs(kept);
        }
    }
}
