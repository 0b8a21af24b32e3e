package org.tamberlane.auction.rules;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.tamberlane.auction.key.Countries;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.request.BidRequest;
import org.tamberlane.auction.request.Context;
import org.tamberlane.auction.request.CreativeLimits;

/**
 * The rules that can turn down many campaigns at once, restated as keys: a campaign that shares one with a request can
 * bid on none of its imps. They only save time. A campaign that shares none must still pass all its rules.
 */
public final class ExclusionKeys {
    // Facts about a request.
    private static final long HIDDEN_SITE = HashCommon.murmurHash3(1L);
    private static final long HIDDEN_SEGMENTS = HashCommon.murmurHash3(2L);
    private static final long UNCLEAR_COUNTRY = HashCommon.murmurHash3(3L);
    private static final long UNCLEAR_CATEGORIES = HashCommon.murmurHash3(4L);
    private static final long HAS_CATEGORIES = HashCommon.murmurHash3(5L);
    private static final long HAS_BCAT = HashCommon.murmurHash3(6L);
    private static final long HAS_WLANG = HashCommon.murmurHash3(7L);
    private static final long ALL_SECURE = HashCommon.murmurHash3(8L);

    /** The request has used up its time. */
    public static final long OVERTIME = HashCommon.murmurHash3(9L);

    // Added to the keys of what a request blocks, to tell them from those of where it comes from.
    private static final long IN_BCAT = 1;
    private static final long IN_BADV = 2;

    private ExclusionKeys() {}

    /** Replaces the keys with the request's. */
    public static void ofRequest(BidRequest request, LongArrayList keys) {
        Context context = request.context;
        CreativeLimits limits = request.creativeLimits;
        keys.clear();
        add(context.page.blockableProperties(), 0, keys);
        add(context.page.categories().codes, 0, keys);
        add(context.segments.ids, 0, keys);
        keys.add(context.place().country);
        add(limits.blockedCodes, IN_BCAT, keys);
        add(limits.blockedAdvertisers, IN_BADV, keys);
        addIf(context.page.hidesSite(), HIDDEN_SITE, keys);
        addIf(!context.showsAllSegments(), HIDDEN_SEGMENTS, keys);
        addIf(Countries.isUnclear(context.place().country), UNCLEAR_COUNTRY, keys);
        addIf(!context.page.categories().canBeJudged(), UNCLEAR_CATEGORIES, keys);
        addIf(context.page.categories().anyStated(), HAS_CATEGORIES, keys);
        addIf(!limits.blockedCategories.categories().isEmpty(), HAS_BCAT, keys);
        addIf(!limits.allowedLanguages.isEmpty(), HAS_WLANG, keys);
        boolean allSecure = true;
        for (int i = 0; i < request.imps.size(); i++) {
            allSecure &= request.imps.get(i).secure;
        }
        addIf(allSecure, ALL_SECURE, keys);
    }

    /** Replaces the keys with the campaign's: those of its targeting, and those that all its creatives have. */
    public static void ofCampaign(long[] words, int row, LongArrayList keys) {
        int firstAd = CampaignRules.firstAd(words, row);
        keys.clear();
        for (int ad = firstAd; ad < CampaignRules.texts(words, row); ad = Clauses.end(words, ad)) {
            int shared = keys.size();
            addOfAd(words, ad, keys);
            if (ad > firstAd) {
                keepRepeated(keys, shared);
            }
        }
        addIf(CampaignRules.isCostly(words, row), OVERTIME, keys);
        for (int clause = CampaignRules.audience(row); clause < firstAd; clause = Clauses.end(words, clause)) {
            switch (Clauses.code(words[clause])) {
                case Audience.BLOCKED_PROPERTIES ->
                    addBody(words, clause, 0, keys).add(HIDDEN_SITE);
                case Audience.BLOCKED_CATEGORIES ->
                    addBody(words, clause, 0, keys).add(UNCLEAR_CATEGORIES);
                case Audience.BLOCKED_COUNTRIES ->
                    addBody(words, clause, 0, keys).add(UNCLEAR_COUNTRY);
                case Audience.BLOCKED_SEGMENTS ->
                    addBody(words, clause, 0, keys).add(HIDDEN_SEGMENTS);
                case Audience.BLOCKED_PROVIDERS_SEGMENTS -> keys.add(HIDDEN_SEGMENTS);
                case ProfileRules.CODE -> ProfileRules.addExclusionKeys(words, clause, keys);
                case Audience.NO_CATEGORY -> keys.add(HAS_CATEGORIES);
                default -> {}
            }
        }
    }

    private static void addOfAd(long[] words, int ad, LongArrayList keys) {
        for (int clause = ad + 1; clause < Clauses.end(words, ad); clause = Clauses.end(words, clause)) {
            switch (Clauses.code(words[clause])) {
                case Ad.CATEGORIES -> {
                    for (int at = clause + 1; at < Clauses.end(words, clause); at += Ad.WORDS_PER_CATEGORY) {
                        keys.add(words[at] + IN_BCAT);
                        keys.add(words[at + 1] + IN_BCAT);
                    }
                }
                case Ad.DOMAINS, Ad.APP -> addBody(words, clause, IN_BADV, keys);
                case Ad.UNCLEAR_CATEGORY -> keys.add(HAS_BCAT);
                case Ad.INSECURE -> keys.add(ALL_SECURE);
                case Ad.LANGUAGE -> addIf(Clauses.end(words, clause) == clause + 1, HAS_WLANG, keys);
                default -> {}
            }
        }
    }

    /** Keeps only those of the first {@code count} keys that come again after them. */
    private static void keepRepeated(LongArrayList keys, int count) {
        long[] all = keys.elements();
        Arrays.sort(all, count, keys.size());
        int kept = 0;
        for (int i = 0; i < count; i++) {
            if (Arrays.binarySearch(all, count, keys.size(), all[i]) >= 0) {
                all[kept++] = all[i];
            }
        }
        keys.size(kept);
    }

    private static LongArrayList addBody(long[] words, int clause, long offset, LongArrayList keys) {
        for (int at = clause + 1; at < Clauses.end(words, clause); at++) {
            keys.add(words[at] + offset);
        }
        return keys;
    }

    private static void add(KeySet set, long offset, LongArrayList keys) {
        for (int i = 0; i < set.size(); i++) {
            keys.add(set.get(i) + offset);
        }
    }

    private static void addIf(boolean holds, long fact, LongArrayList keys) {
        if (holds) {
            keys.add(fact);
        }
    }
}
