package org.tamberlane.auction.index;

import java.util.Arrays;
import org.tamberlane.auction.response.AdText;
import org.tamberlane.auction.rules.Audience;
import org.tamberlane.auction.rules.CampaignRules;
import org.tamberlane.campaign.Offer;

/** A campaign, prepared once for matching and for writing bids. Immutable. */
public final class IndexedCampaign<T> {
    /** The key of campaigns that have no list to be filed under. */
    static final long EVERYTHING = 1;

    private static final long[] ONLY_EVERYTHING = {EVERYTHING};

    public final T attachment;
    public final CampaignRules rules;
    final long rank;
    final long signature;
    private final AdText[] texts;

    IndexedCampaign(int slot, T attachment, Offer offer) {
        this.attachment = attachment;
        rules = new CampaignRules(offer);
        rank = Postings.rank(rules.cpmNanos, slot);
        signature = Signature.of(offer, rules.audience);
        texts = new AdText[offer.creatives().size()];
        Arrays.setAll(texts, i -> new AdText(offer.id(), offer.creatives().get(i)));
    }

    public AdText text(int creativeIndex) {
        return texts[creativeIndex];
    }

    /** The keys that it is filed under: those of its list that is likely to be narrowest. An imp must have one of them. */
    long[] anchors() {
        Audience audience = rules.audience;
        for (long[] keys : new long[][] {
            rules.deals,
            audience.properties,
            audience.segments,
            audience.cities,
            audience.regions,
            audience.categories,
            audience.countries,
            audience.operatingSystems
        }) {
            if (keys.length > 0) {
                return keys;
            }
        }
        return ONLY_EVERYTHING;
    }
}
