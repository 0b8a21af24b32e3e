package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.tamberlane.auction.response.AdTexts;
import org.tamberlane.auction.rules.Audience;
import org.tamberlane.auction.rules.CampaignRules;
import org.tamberlane.auction.rules.Clauses;
import org.tamberlane.auction.rules.ExclusionKeys;
import org.tamberlane.campaign.Offer;

/**
 * A campaign without its price, prepared once for matching and for writing bids. It is filed under its <em>anchors</em>: the keys of its
 * list that is likely to be narrowest, or its pairs of property and segment. Immutable.
 */
public final class IndexedCampaign<T> {
    /** The anchor of campaigns that have no list to be filed under. */
    static final long EVERYTHING = 0x9E3779B97F4A7C15L;

    /** A campaign with more combinations of property and segment than this is filed under its properties alone. */
    private static final int MAX_PAIRS = 64;

    private static final int NONE = -1;

    public final T attachment;
    public final CampaignRules rules;
    public final AdTexts texts;
    public final int slot;
    final long signature;
    final long fingerprints;
    final int anchorCount;
    final int exclusionCount;

    // Where the lists that make its anchors start in its rules.
    private final int anchorList;
    private final int pairedList;

    IndexedCampaign(int slot, T attachment, Offer offer, Clauses scratch) {
        this.attachment = attachment;
        rules = new CampaignRules(offer, scratch);
        this.slot = slot;
        int narrowest = Audience.DEALS;
        while (narrowest <= Audience.EXCHANGES && rules.find(narrowest) == NONE) {
            narrowest++;
        }
        anchorList = narrowest <= Audience.EXCHANGES ? rules.find(narrowest) : NONE;
        int segments = narrowest == Audience.PROPERTIES ? rules.find(Audience.SEGMENTS) : NONE;
        pairedList = (long) length(anchorList) * length(segments) <= MAX_PAIRS ? segments : NONE;
        anchorCount = length(anchorList) * length(pairedList);
        fingerprints = fingerprints(pairedList == NONE ? narrowest + 1 : Audience.SEGMENTS + 1);
        signature = Signature.of(offer, rules) | (fingerprints == Fingerprints.ANY ? 0 : Signature.HAS_FINGERPRINTS);
        var exclusions = new LongArrayList();
        ExclusionKeys.ofCampaign(rules, exclusions);
        exclusionCount = exclusions.size();
        texts = new AdTexts(offer.id(), offer.creatives());
    }

    /** The key of a segment seen on a property. */
    static long pair(long property, long segment) {
        return property * 31 + segment;
    }

    /** Writes {@link #anchorCount} keys. */
    void copyAnchors(long[] keys, int start) {
        long[] words = rules.words;
        if (anchorList == NONE) {
            keys[start] = EVERYTHING;
        } else if (pairedList == NONE) {
            System.arraycopy(words, anchorList + 1, keys, start, anchorCount);
        } else {
            int at = start;
            for (int p = anchorList + 1; p < Clauses.end(words, anchorList); p++) {
                for (int s = pairedList + 1; s < Clauses.end(words, pairedList); s++) {
                    keys[at++] = pair(words[p], words[s]);
                }
            }
        }
    }

    /** Of the narrowest list, from this one on, that is short enough. */
    private long fingerprints(int firstList) {
        for (int list = firstList; list <= Audience.EXCHANGES; list++) {
            int start = rules.find(list);
            if (start != NONE && length(start) <= Fingerprints.PER_WORD) {
                return Fingerprints.of(rules.words, start + 1, length(start));
            }
        }
        return Fingerprints.ANY;
    }

    /** 1 for no list, which leaves a product as it is. */
    private int length(int list) {
        return list == NONE ? 1 : Clauses.end(rules.words, list) - list - 1;
    }
}
