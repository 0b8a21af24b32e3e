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

    /** A campaign with more combinations of property and segment than this is filed under its properties alone. */
    private static final int MAX_PAIRS = 64;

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
        anchors = required.isEmpty() ? ONLY_EVERYTHING : required.removeFirst();
        rank = Postings.rank(rules.cpmNanos, slot);
        signature = Signature.of(offer, rules.audience);
        fingerprints = Fingerprints.of(required);
        texts = new AdText[offer.creatives().size()];
        Arrays.setAll(texts, i -> new AdText(offer.id(), offer.creatives().get(i)));
    }

    /** The key of a segment seen on a property. */
    static long pair(long property, long segment) {
        return property * 31 + segment;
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
        long pairCount = (long) audience.properties.length * audience.segments.length;
        if (rules.deals.length == 0 && pairCount > 0 && pairCount <= MAX_PAIRS) {
            lists.set(lists.indexOf(audience.properties), pairs(audience.properties, audience.segments));
            lists.remove(audience.segments);
        }
        lists.removeIf(keys -> keys.length == 0);
        return lists;
    }

    private static long[] pairs(long[] properties, long[] segments) {
        long[] pairs = new long[properties.length * segments.length];
        Arrays.setAll(pairs, i -> pair(properties[i / segments.length], segments[i % segments.length]));
        Arrays.sort(pairs);
        return pairs;
    }
}
