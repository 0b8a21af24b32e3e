package org.tamberlane.auction.rules;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.key.Apps;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.CreativeLimits;
import org.tamberlane.auction.request.Floor;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.request.MediaSlot;
import org.tamberlane.auction.request.Slot;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.meaning.Categories;
import org.tamberlane.campaign.meaning.Category;
import org.tamberlane.campaign.meaning.Durations;
import org.tamberlane.campaign.meaning.Entries;
import org.tamberlane.campaign.meaning.HttpLoads;
import org.tamberlane.campaign.meaning.PropertyNames;
import org.tamberlane.campaign.meaning.Vast;

/**
 * The rules for one creative, as one of the {@link Clauses}. Its code is the format and its operand the duration in
 * seconds. Its body is a clause of the format's own, and then those that all formats share.
 */
final class Ad {
    private static final int BANNER = 0;
    private static final int VIDEO = 1;
    private static final int AUDIO = 2;
    private static final int NATIVE = 3;

    private static final int OF_FORMAT = 0;
    static final int INSECURE = 1;
    private static final int ATTRIBUTES = 2;
    private static final int APIS = 3;
    static final int APP = 4;

    /** The advertiser's domain and its parents. */
    static final int DOMAINS = 5;

    /**
     * For each category: its key, its parent's or its own again, and its number or {@link #NOT_PUBLIC}. The operand is the
     * taxonomy.
     */
    static final int CATEGORIES = 6;

    static final int WORDS_PER_CATEGORY = 3;
    private static final int NOT_PUBLIC = -1;

    /** Set in a number. IAB7 alone could be anything under it, but beside IAB7-39 it says nothing more to a {@code bcat}. */
    private static final long BESIDE_NARROWER = 1L << Integer.SIZE;

    /** One key, or none if the language is unstated. */
    static final int LANGUAGE = 7;

    /** Its categories can't be held against any {@code bcat}. */
    static final int UNCLEAR_CATEGORY = 8;

    private Ad() {}

    static void write(Creative creative, Clauses out) {
        switch (creative.format()) {
            case Creative.Banner banner -> write(BANNER, 0, () -> BannerAd.write(banner, out), creative, out);
            case Creative.Video video -> writeMedia(video.media(), video, creative, out);
            case Creative.Audio audio -> writeMedia(audio.media(), null, creative, out);
            case Creative.Native parts -> write(NATIVE, 0, () -> NativeAssets.write(parts, out), creative, out);
        }
    }

    private static void writeMedia(
            Creative.Media media, Creative.@Nullable Video video, Creative creative, Clauses out) {
        Vast vast = Vast.of(media);
        int seconds = Durations.of(media, vast).longestSeconds();
        write(video == null ? AUDIO : VIDEO, seconds, () -> MediaAd.write(media, vast, video, out), creative, out);
    }

    private static void write(int format, int seconds, Runnable formatsClauses, Creative creative, Clauses out) {
        int ad = out.open(format, seconds);
        int ofFormat = out.open(OF_FORMAT, 0);
        formatsClauses.run();
        out.close(ofFormat);
        writeShared(creative, out);
        out.close(ad);
    }

    /** Whether the imp takes the creative, price aside. Sets the fit's size. */
    static boolean fits(long[] words, int ad, Opportunity opportunity, Fit fit) {
        Imp imp = opportunity.imp;
        int format = Clauses.code(words[ad]);
        Slot slot = slot(format, imp);
        if (!slot.offered) {
            return false;
        }
        fit.width = 0;
        fit.height = 0;
        int from = ad + 2;
        int to = Clauses.end(words, ad + 1);
        boolean fitsFormat = switch (format) {
            case BANNER -> BannerAd.fits(words, from, to, imp.banner, fit);
            case VIDEO -> MediaAd.fits(words, from, to, imp.video, fit);
            case AUDIO -> MediaAd.fits(words, from, to, imp.audio, fit);
            default -> NativeAssets.fill(words, ad, imp.nativeSlot);
        };
        return fitsFormat && meetsShared(words, to, Clauses.end(words, ad), slot, opportunity);
    }

    static int durationSeconds(long[] words, int ad) {
        return Clauses.operand(words[ad]);
    }

    /** A floor for a video's or audio spot's duration takes the place of the imp's. Those of the format and the {@code ext} hold beside either. */
    static long openFloorCpmNanoUsd(long[] words, int ad, Imp imp, Fit fit) {
        int format = Clauses.code(words[ad]);
        long byDuration = slot(format, imp) instanceof MediaSlot media
                ? media.floor.cpmNanoUsd(durationSeconds(words, ad))
                : Floor.UNSTATED;
        long ofFormat = format == BANNER
                ? imp.banner.floorCpmNanoUsd(fit.width, fit.height)
                : slot(format, imp).ownFloor.flatCpmNanoUsd;
        return Math.max(
                ofFormat,
                byDuration != Floor.UNSTATED ? Math.max(byDuration, imp.extFloorCpmNanoUsd) : imp.floor.flatCpmNanoUsd);
    }

    private static Slot slot(int format, Imp imp) {
        return switch (format) {
            case BANNER -> imp.banner;
            case VIDEO -> imp.video;
            case AUDIO -> imp.audio;
            default -> imp.nativeSlot;
        };
    }

    static boolean isAmong(long[] words, int ad, KeySet allowedAdvertisers) {
        if (allowedAdvertisers.isEmpty()) {
            return true;
        }
        int domains = Clauses.find(DOMAINS, words, ad + 1, Clauses.end(words, ad));
        return allowedAdvertisers.containsAny(words, domains + 1, Clauses.end(words, domains));
    }

    private static void writeShared(Creative creative, Clauses out) {
        if (!creative.secure() || HttpLoads.first(creative).isPresent()) {
            out.open(INSECURE, 0);
        }
        out.codes(ATTRIBUTES, Declarations.attributes(creative));
        out.codes(APIS, Declarations.apis(creative));
        if (creative.appBundle() != null) {
            out.keys(APP, Kind.PROPERTY, List.of(creative.appBundle()), PropertyNames::blocked);
        }
        int domains = out.open(DOMAINS, 0);
        out.addWithParents(Kind.PROPERTY, creative.domain());
        out.closeSorted(domains);
        writeCategories(creative, out);
        if (!Categories.areClear(creative)) {
            out.open(UNCLEAR_CATEGORY, 0);
        }
        int language = out.open(LANGUAGE, 0);
        if (creative.language() != null) {
            out.add(out.key(Kind.LANGUAGE, creative.language()));
        }
        out.close(language);
    }

    private static boolean meetsShared(long[] words, int start, int end, Slot slot, Opportunity opportunity) {
        CreativeLimits limits = opportunity.request.creativeLimits;
        for (int clause = start, to; clause < end; clause = to) {
            int from = clause + 1;
            to = Clauses.end(words, clause);
            boolean holds = switch (Clauses.code(words[clause])) {
                case INSECURE -> !opportunity.imp.secure;
                case ATTRIBUTES -> !slot.blockedAttributes.containsAny(words, from, to);
                case APIS -> slot.apis.containsAll(words, from, to);
                case APP ->
                    !limits.blockedAdvertisers.containsAny(words, from, to)
                            && !limits.blockedAdvertisers.contains(Apps.UNNAMED);
                case DOMAINS -> !limits.blockedAdvertisers.containsAny(words, from, to);
                case CATEGORIES -> hasAllowedCategories(words, clause, opportunity);
                case UNCLEAR_CATEGORY -> limits.blockedCategories.categories().isEmpty();
                case LANGUAGE ->
                    limits.allowedLanguages.isEmpty() || limits.allowedLanguages.containsAny(words, from, to);
                default -> throw new IllegalStateException("not a creative's clause");
            };
            if (!holds) {
                return false;
            }
        }
        return true;
    }

    private static void writeCategories(Creative creative, Clauses out) {
        int clause = out.open(CATEGORIES, creative.categoryTaxonomy());
        List<String> codes = Entries.categoriesOf(creative);
        List<List<Category>> meanings =
                codes.stream().map(code -> Categories.of(code, creative)).toList();
        var haveNarrower = new BitSet();
        for (List<Category> meant : meanings) {
            if (meant.size() == 1) {
                meant.getFirst().addAncestorsTo(haveNarrower);
            }
        }
        for (int i = 0; i < codes.size(); i++) {
            if (meanings.get(i).isEmpty()) {
                writeCategory(codes.get(i), NOT_PUBLIC, out);
            }
            for (Category category : meanings.get(i)) {
                writeCategory(
                        codes.get(i), category.number | (haveNarrower.get(category.number) ? BESIDE_NARROWER : 0), out);
            }
        }
        out.close(clause);
    }

    private static void writeCategory(String code, long number, Clauses out) {
        int dash = code.indexOf('-');
        out.add(out.key(Kind.CATEGORY, code));
        out.add(out.key(Kind.CATEGORY, dash > 0 ? code.substring(0, dash) : code));
        out.add(number);
    }

    private static boolean hasAllowedCategories(long[] words, int clause, Opportunity opportunity) {
        CreativeLimits limits = opportunity.request.creativeLimits;
        KeySet blocked = limits.blockedCodes;
        KeySet allowed = limits.allowedCodes;
        if (blocked.isEmpty() && allowed.isEmpty()) {
            return true;
        }
        int end = Clauses.end(words, clause);
        for (int at = clause + 1; at < end; at += WORDS_PER_CATEGORY) {
            long number = words[at + 2];
            if (blocked.contains(words[at])
                    || blocked.contains(words[at + 1])
                    || (number != NOT_PUBLIC
                            && (number & BESIDE_NARROWER) == 0
                            && opportunity.relates(limits.blockedCategories, number))
                    || !(allowed.allows(words[at])
                            || allowed.contains(words[at + 1])
                            || (number != NOT_PUBLIC && opportunity.relates(limits.allowedCategories, number)))) {
                return false;
            }
        }
        // An ad that states no category could be in any.
        return allowed.isEmpty() || (limits.categoryTaxonomy == Clauses.operand(words[clause]) && end > clause + 1);
    }
}
