package org.tamberlane.auction.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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

    /** The keys that it is filed under: those of its list that is likely to be narrowest. */
    final long[] anchors;

    final long rank;
    final long signature;
    final long fingerprints;
    private final AdText[] texts;

    IndexedCampaign(int slot, T attachment, Offer offer) {
        this.attachment = attachment;
        rules = new CampaignRules(offer);
        List<long[]> required = requiredKeys(rules);
        anchors = required.isEmpty() ? ONLY_EVERYTHING : required.getFirst();
        rank = Postings.rank(rules.cpmNanos, slot);
        signature = Signature.of(offer, rules.audience);
        fingerprints = Fingerprints.of(required.subList(Math.min(1, required.size()), required.size()));
        texts = new AdText[offer.creatives().size()];
        Arrays.setAll(texts, i -> new AdText(offer.id(), offer.creatives().get(i)));
    }

    public AdText text(int creativeIndex) {
        return texts[creativeIndex];
    }

    /** The lists from each of which an imp must have a key, the likely narrowest first. */
    private static List<long[]> requiredKeys(CampaignRules rules) {
        Audience audience = rules.audience;
        List<long[]> lists = new ArrayList<>(List.of(
                rules.deals,
                audience.properties,
                audience.segments,
                audience.cities,
                audience.regions,
                audience.categories,
                audience.countries,
                audience.operatingSystems));
        lists.removeIf(keys -> keys.length == 0);
        return lists;
    }
}
