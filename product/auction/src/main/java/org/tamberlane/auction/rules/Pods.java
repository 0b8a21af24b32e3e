package org.tamberlane.auction.rules;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.request.MediaSlot;

/**
 * Keeps the ads of one break apart. Of the imps that share a {@code podid}, an advertiser's domain takes at most one, and so
 * does a category if {@code poddedupe} asks for that. Reused by one thread.
 */
public final class Pods {
    private static final long BY_CATEGORY = KeySet.code(2);
    private static final long NOT_AT_ALL = KeySet.code(5);

    /** Of the imps that state {@code poddedupe} and no {@code podid}. */
    private static final long UNNAMED = 1;

    // Added to a key, to say what it stands for in a bid.
    private static final long OWN_DOMAIN = 0;
    private static final long ANY_DOMAIN = 1;
    private static final long CATEGORY = 2;

    /** For each bid in a pod: its imp's place, its pod, the number of its keys, and those. */
    private final LongArrayList bids = new LongArrayList();

    /** The keys of the bids on earlier imps of the selected one's pod. */
    private final KeySet taken = new KeySet();

    private int place;
    private long pod;
    private boolean byCategory;

    void clear() {
        bids.clear();
    }

    /** Returns how many keys are taken, as a measure of the work. */
    int select(int impPlace, Imp imp) {
        MediaSlot slot = imp.video.offered ? imp.video : imp.audio;
        place = impPlace;
        taken.clear();
        pod = slot.offered ? podOf(slot) : Kind.NO_KEY;
        if (pod == Kind.NO_KEY) {
            return 0;
        }
        byCategory = slot.podSeparations.contains(BY_CATEGORY);
        for (int bid = 0, end; bid < bids.size() && bids.getLong(bid) < place; bid = end) {
            end = bid + 3 + (int) bids.getLong(bid + 2);
            for (int at = bid + 3; at < end && bids.getLong(bid + 1) == pod; at++) {
                taken.add(bids.getLong(at));
            }
        }
        return bids.size();
    }

    private static long podOf(MediaSlot slot) {
        return slot.pod != Kind.NO_KEY || slot.podSeparations.allows(NOT_AT_ALL) ? slot.pod : UNNAMED;
    }

    /** Whether the {@link Ad} may go in the selected imp. A domain and its subdomains are one advertiser's. */
    boolean admit(long[] words, int ad) {
        if (taken.isEmpty()) {
            return true;
        }
        int domains = Ad.find(Ad.DOMAINS, words, ad);
        int own = domains + 1 + Clauses.operand(words[domains]);
        for (int at = domains + 1; at < Clauses.end(words, domains); at++) {
            if (taken.contains(words[at] + (at == own ? ANY_DOMAIN : OWN_DOMAIN))) {
                return false;
            }
        }
        int categories = Ad.find(Ad.CATEGORIES, words, ad);
        for (int at = categories + 1; byCategory && at < Clauses.end(words, categories); at += Ad.WORDS_PER_CATEGORY) {
            if (taken.contains(words[at] + CATEGORY)) {
                return false;
            }
        }
        return true;
    }

    /** Notes that the {@link Ad} is bid on the selected imp. */
    public void take(long[] words, int ad) {
        if (pod == Kind.NO_KEY) {
            return;
        }
        int bid = bids.size();
        bids.add(place);
        bids.add(pod);
        bids.add(0);
        int domains = Ad.find(Ad.DOMAINS, words, ad);
        int own = domains + 1 + Clauses.operand(words[domains]);
        for (int at = domains + 1; at < Clauses.end(words, domains); at++) {
            bids.add(words[at] + ANY_DOMAIN);
            if (at == own) {
                bids.add(words[at] + OWN_DOMAIN);
            }
        }
        int categories = Ad.find(Ad.CATEGORIES, words, ad);
        for (int at = categories + 1; at < Clauses.end(words, categories); at += Ad.WORDS_PER_CATEGORY) {
            bids.add(words[at] + CATEGORY);
        }
        bids.set(bid + 2, bids.size() - bid - 3);
    }
}
