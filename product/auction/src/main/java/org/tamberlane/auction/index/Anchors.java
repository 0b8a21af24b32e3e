package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.tamberlane.auction.rules.Audience;
import org.tamberlane.auction.rules.CampaignRules;
import org.tamberlane.auction.rules.Clauses;

/**
 * The keys under which a campaign is filed: those of its list that is likely to be narrowest, or its pairs of property and
 * segment. Reused by one thread.
 */
final class Anchors {
    // Sorts of anchor, besides the Audience's lists.
    static final int NO_LIST = Audience.EXCHANGES + 1;
    static final int PAIRS = NO_LIST + 1;

    /** The anchor of campaigns that have no list to be filed under. */
    static final long EVERYTHING = 0x9E3779B97F4A7C15L;

    /** A campaign with more combinations of property and segment than this is filed under its properties alone. */
    private static final int MAX_PAIRS = 64;

    private static final int NONE = -1;

    /** Where each of the campaign's lists starts. */
    private final int[] lists = new int[NO_LIST];

    private long[] words = {};
    private int sort;

    /** The key of a segment seen on a property. */
    static long pair(long property, long segment) {
        return property * 31 + segment;
    }

    /** Starts on a campaign, and returns the sort of its anchors. */
    int read(long[] page, int row) {
        words = page;
        sort = NO_LIST;
        for (int list = NO_LIST - 1; list >= 0; list--) {
            lists[list] = NONE;
        }
        int end = CampaignRules.firstAd(page, row);
        for (int clause = CampaignRules.audience(row); clause < end; clause = Clauses.end(page, clause)) {
            int code = Clauses.code(page[clause]);
            if (code < NO_LIST) {
                lists[code] = clause;
                sort = Math.min(sort, code);
            }
        }
        if (sort == Audience.PROPERTIES
                && lists[Audience.SEGMENTS] != NONE
                && (long) length(Audience.PROPERTIES) * length(Audience.SEGMENTS) <= MAX_PAIRS) {
            sort = PAIRS;
        }
        return sort;
    }

    int count() {
        return switch (sort) {
            case NO_LIST -> 1;
            case PAIRS -> length(Audience.PROPERTIES) * length(Audience.SEGMENTS);
            default -> length(sort);
        };
    }

    void addTo(LongArrayList keys) {
        switch (sort) {
            case NO_LIST -> keys.add(EVERYTHING);
            case PAIRS -> {
                for (int p = 1; p <= length(Audience.PROPERTIES); p++) {
                    for (int s = 1; s <= length(Audience.SEGMENTS); s++) {
                        keys.add(pair(words[lists[Audience.PROPERTIES] + p], words[lists[Audience.SEGMENTS] + s]));
                    }
                }
            }
            default -> keys.addElements(keys.size(), words, lists[sort] + 1, length(sort));
        }
    }

    /** Of the narrowest other list that is short enough. Countries are in the {@link Signature} already, and audiences would make every request work out its user. */
    long fingerprints() {
        for (int list = (sort == PAIRS ? Audience.SEGMENTS : sort) + 1; list < NO_LIST; list++) {
            if (list != Audience.COUNTRIES
                    && list != Audience.AUDIENCES
                    && lists[list] != NONE
                    && length(list) <= Fingerprints.PER_WORD) {
                return Fingerprints.of(words, lists[list] + 1, length(list));
            }
        }
        return Fingerprints.ANY;
    }

    private int length(int list) {
        return Clauses.end(words, lists[list]) - lists[list] - 1;
    }
}
