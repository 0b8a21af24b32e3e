package org.tamberlane.auction.rules;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.request.MediaSlot;
import org.tamberlane.campaign.meaning.Categories;
import org.tamberlane.campaign.meaning.Category;

/**
 * Keeps the ads of one break apart. Of the imps that share a {@code podid}, an advertiser's domain takes at most one, and so
 * does a category if {@code poddedupe} asks for that. Reused by one thread.
 */
public final class Pods {
    private static final long BY_CATEGORY = KeySet.code(2);
    private static final long BY_MEDIA_URL = KeySet.code(4);
    private static final long NOT_AT_ALL = KeySet.code(5);

    /** Of the imps that state {@code poddedupe} and no {@code podid}. */
    private static final long UNNAMED = 1;

    // Added to a key, to say what it stands for in a bid.
    private static final long OWN_DOMAIN = 0;
    private static final long ANY_DOMAIN = 1;

    /** Keys of the request's bids in pods. */
    private final class Notes {
        /** Those of the bids on earlier imps of the selected one's pod. */
        final KeySet taken = new KeySet();

        /** For each: its imp's place, its pod and itself. */
        final LongArrayList all = new LongArrayList();

        void add(long key) {
            all.add(place);
            all.add(pod);
            all.add(key);
        }

        /** Returns how many it had to look at. */
        int select() {
            taken.clear();
            int at = 0;
            for (; pod != Kind.NO_KEY && at < all.size() && all.getLong(at) < place; at += 3) {
                if (all.getLong(at + 1) == pod) {
                    taken.add(all.getLong(at + 2));
                }
            }
            return at / 3;
        }
    }

    private final Notes names = new Notes();
    private final Notes publicCategories = new Notes();
    private final Notes separations = new Notes();
    private final Work work;

    private int place;
    private long pod;
    private boolean byCategory;
    private boolean byMediaUrl;

    Pods(Work work) {
        this.work = work;
    }

    void clear() {
        names.all.clear();
        publicCategories.all.clear();
        separations.all.clear();
    }

    /** Returns how many keys are taken, as a measure of the work. */
    int select(int impPlace, Imp imp) {
        MediaSlot slot = imp.video.offered ? imp.video : imp.audio;
        place = impPlace;
        pod = slot.offered ? podOf(slot) : Kind.NO_KEY;
        int keys = names.select() + publicCategories.select() + separations.select();
        byCategory = isAsked(BY_CATEGORY, slot);
        byMediaUrl = isAsked(BY_MEDIA_URL, slot);
        return keys;
    }

    private boolean isAsked(long separation, MediaSlot slot) {
        return slot.podSeparations.contains(separation) || separations.taken.contains(separation);
    }

    private static long podOf(MediaSlot slot) {
        return slot.pod != Kind.NO_KEY || slot.podSeparations.allows(NOT_AT_ALL) ? slot.pod : UNNAMED;
    }

    /** Whether the {@link Ad} may go in the selected imp. */
    boolean admit(long[] words, int ad) {
        return names.taken.isEmpty()
                || !(sharesDomain(words, ad)
                        || (byCategory && sharesCategory(words, ad))
                        || (byMediaUrl && sharesMediaUrl(words, ad)));
    }

    /** A registered domain and its subdomains are one advertiser's. */
    private boolean sharesDomain(long[] words, int ad) {
        int domains = Ad.find(Ad.DOMAINS, words, ad);
        int own = domains + 1 + Clauses.operand(words[domains]);
        for (int at = domains + 1; at < Clauses.end(words, domains); at++) {
            if (names.taken.contains(words[at] + (at == own ? ANY_DOMAIN : OWN_DOMAIN))) {
                return true;
            }
        }
        return false;
    }

    private boolean sharesMediaUrl(long[] words, int ad) {
        int urls = Ad.find(Ad.MEDIA_URLS, words, ad);
        return urls >= 0 && names.taken.containsAny(words, urls + 1, Clauses.end(words, urls));
    }

    private boolean sharesCategory(long[] words, int ad) {
        int categories = Ad.find(Ad.CATEGORIES, words, ad);
        for (int at = categories + 1; at < Clauses.end(words, categories); at += Ad.WORDS_PER_CATEGORY) {
            int number = (int) words[at + 2];
            if (number == Ad.NOT_PUBLIC ? names.taken.contains(words[at]) : mayBeTaken(Categories.get(number))) {
                return true;
            }
        }
        return false;
    }

    /** As a {@code bcat} of the taken ones would judge it. */
    private boolean mayBeTaken(Category category) {
        KeySet taken = publicCategories.taken;
        work.add(taken.size() / 2);
        for (int i = 0; i < taken.size(); i++) {
            if (category.isBlockedAd(Categories.get((int) taken.get(i)))) {
                return true;
            }
        }
        return work.isOutOfTime();
    }

    /** Notes that the {@link Ad} is bid on the selected imp. */
    public void take(long[] words, int ad) {
        if (pod == Kind.NO_KEY) {
            return;
        }
        if (byCategory) {
            separations.add(BY_CATEGORY);
        }
        if (byMediaUrl) {
            separations.add(BY_MEDIA_URL);
        }
        int urls = Ad.find(Ad.MEDIA_URLS, words, ad);
        for (int at = urls + 1; urls >= 0 && at < Clauses.end(words, urls); at++) {
            names.add(words[at]);
        }
        int domains = Ad.find(Ad.DOMAINS, words, ad);
        int own = domains + 1 + Clauses.operand(words[domains]);
        for (int at = domains + 1; at < Clauses.end(words, domains); at++) {
            names.add(words[at] + ANY_DOMAIN);
            if (at == own) {
                names.add(words[at] + OWN_DOMAIN);
            }
        }
        int categories = Ad.find(Ad.CATEGORIES, words, ad);
        for (int at = categories + 1; at < Clauses.end(words, categories); at += Ad.WORDS_PER_CATEGORY) {
            int number = (int) words[at + 2];
            if (number == Ad.NOT_PUBLIC) {
                names.add(words[at]);
            } else {
                publicCategories.add(KeySet.code(number));
            }
        }
    }
}
