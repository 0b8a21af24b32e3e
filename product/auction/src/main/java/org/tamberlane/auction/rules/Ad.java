package org.tamberlane.auction.rules;

import java.util.BitSet;
import java.util.List;
import org.tamberlane.auction.key.Apps;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.CreativeLimits;
import org.tamberlane.auction.request.Floor;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.request.MediaSlot;
import org.tamberlane.auction.request.Slot;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.meaning.BannerMarkup;
import org.tamberlane.campaign.meaning.Categories;
import org.tamberlane.campaign.meaning.Category;
import org.tamberlane.campaign.meaning.Declarations;
import org.tamberlane.campaign.meaning.Durations;
import org.tamberlane.campaign.meaning.Entries;
import org.tamberlane.campaign.meaning.HttpLoads;
import org.tamberlane.campaign.meaning.PropertyNames;
import org.tamberlane.campaign.meaning.Reading;
import org.tamberlane.campaign.meaning.RegisteredDomains;
import org.tamberlane.campaign.meaning.TrackerPlaces;

/**
 * The rules for one creative, as one of the {@link Clauses}. Its code is the format and its operand the duration in
 * seconds. Its body is a clause of the format's own, and then those that all formats share.
 */
public final class Ad {
    public static final int FORMATS = 4;

    private static final int BANNER = 0;
    private static final int VIDEO = 1;
    private static final int AUDIO = 2;
    private static final int NATIVE = 3;

    private static final int OF_FORMAT = 0;
    static final int INSECURE = 1;
    private static final int ATTRIBUTES = 2;
    private static final int APIS = 3;
    static final int APP = 4;

    /** The advertiser's domain and its parents. The operand is the place of the registered one among them. */
    static final int DOMAINS = 5;

    /**
     * For each category: its key, its parent's or its own again, and its number or {@link #NOT_PUBLIC}. The operand is the
     * taxonomy.
     */
    static final int CATEGORIES = 6;

    static final int WORDS_PER_CATEGORY = 3;
    static final int NOT_PUBLIC = -1;

    /** Set in a number. IAB7 alone could be anything under it, but beside IAB7-39 it says nothing more to a {@code bcat}. */
    private static final long BESIDE_NARROWER = 1L << Integer.SIZE;

    /** One key, or none if the language is unstated. */
    static final int LANGUAGE = 7;

    /** Its categories can't be held against any {@code bcat}. */
    static final int UNCLEAR_CATEGORY = 8;

    /** The versions of a framework that its markup needs, where it declares none of them. */
    private static final int ANY_API = 9;

    private static final int SERVING = 10;

    /** Its markup has no billing macro, and no place for a tracker. */
    private static final int UNTRACKABLE = 11;

    /** Of its VAST's media files and wrapped documents. */
    static final int MEDIA_URLS = 12;

    private Ad() {}

    static void write(Creative creative, String crid, Clauses out) {
        Declarations declared = Declarations.of(creative);
        int ad = switch (creative.format()) {
            case Creative.Banner _ -> out.open(BANNER, 0);
            case Creative.Video video -> out.open(VIDEO, seconds(video.media(), declared));
            case Creative.Audio audio -> out.open(AUDIO, seconds(audio.media(), declared));
            case Creative.Native _ -> out.open(NATIVE, 0);
        };
        int ofFormat = out.open(OF_FORMAT, 0);
        switch (creative.format()) {
            case Creative.Banner banner -> BannerAd.write(banner, out);
            case Creative.Video video -> MediaAd.write(video, declared, out);
            case Creative.Audio audio -> MediaAd.write(audio.media(), declared, out);
            case Creative.Native parts -> NativeAssets.write(parts, out);
        }
        out.close(ofFormat);
        ServingRules.write(SERVING, creative.serving(), crid, out);
        writeShared(creative, declared, out);
        out.close(ad);
    }

    private static int seconds(Creative.Media media, Declarations declared) {
        return Durations.of(media, declared.vast()).longestSeconds();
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
            default -> NativeAssets.fill(words, ad, imp.nativeSlot, opportunity.request.context);
        };
        return fitsFormat && meetsShared(words, to, Clauses.end(words, ad), slot, opportunity);
    }

    /** Where the clause of its sizes starts, for a banner or a video that states some. */
    static int sizes(long[] words, int ad) {
        int code = format(words, ad) == BANNER ? BannerAd.SIZES : MediaAd.SIZES;
        return Clauses.find(code, words, ad + 2, Clauses.end(words, ad + 1));
    }

    /** Whether the imp takes the fit's size in the ad's format. */
    static boolean takesSize(long[] words, int ad, Imp imp, Fit fit) {
        return format(words, ad) == BANNER
                ? imp.banner.takes(fit.width, fit.height)
                : MediaAd.takes(fit.width, fit.height, imp.video);
    }

    /** From 0 to 3: banner, video, audio or native. */
    public static int format(long[] words, int ad) {
        return Clauses.code(words[ad]);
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
                byDuration != Floor.UNSTATED
                        ? Math.max(byDuration, imp.extFloor.flatCpmNanoUsd)
                        : imp.floor.flatCpmNanoUsd);
    }

    public static Slot slot(int format, Imp imp) {
        return switch (format) {
            case BANNER -> imp.banner;
            case VIDEO -> imp.video;
            case AUDIO -> imp.audio;
            default -> imp.nativeSlot;
        };
    }

    /** Where one of the shared clauses starts. */
    static int find(int code, long[] words, int ad) {
        return Clauses.find(code, words, ad + 1, Clauses.end(words, ad));
    }

    static boolean isAmong(long[] words, int ad, KeySet allowedAdvertisers) {
        if (allowedAdvertisers.isEmpty()) {
            return true;
        }
        int domains = find(DOMAINS, words, ad);
        return allowedAdvertisers.containsAny(words, domains + 1, Clauses.end(words, domains));
    }

    private static void writeShared(Creative creative, Declarations declared, Clauses out) {
        if (!creative.secure() || HttpLoads.first(creative).isPresent()) {
            out.open(INSECURE, 0);
        }
        if (!TrackerPlaces.canReportShowing(creative)) {
            out.open(UNTRACKABLE, 0);
        }
        out.codes(ATTRIBUTES, declared.attributes());
        out.codes(APIS, declared.apis());
        if (creative.format() instanceof Creative.Banner banner && BannerMarkup.hidesMraid(banner)) {
            out.codes(ANY_API, BannerMarkup.MRAID_APIS);
        }
        if (creative.appBundle() != null) {
            out.keys(APP, Kind.PROPERTY, List.of(creative.appBundle()), PropertyNames::blocked);
        }
        out.withParents(DOMAINS, Kind.PROPERTY, creative.domain(), RegisteredDomains.of(creative.domain()));
        writeCategories(creative, out);
        if (!Categories.areClear(creative)) {
            out.open(UNCLEAR_CATEGORY, 0);
        }
        int language = out.open(LANGUAGE, 0);
        if (creative.language() != null) {
            out.add(out.key(Kind.LANGUAGE, creative.language()));
        }
        out.close(language);
        out.keys(MEDIA_URLS, Kind.MEDIA_URL, declared.vast().addresses(), Reading::of);
    }

    private static boolean meetsShared(long[] words, int start, int end, Slot slot, Opportunity opportunity) {
        CreativeLimits limits = opportunity.request.creativeLimits;
        for (int clause = start, to; clause < end; clause = to) {
            int from = clause + 1;
            to = Clauses.end(words, clause);
            boolean holds = switch (Clauses.code(words[clause])) {
                case SERVING -> ServingRules.hold(words, clause, opportunity);
                case MEDIA_URLS -> true; // Only pods ask.
                case UNTRACKABLE -> !opportunity.billsByMarkup();
                case INSECURE -> !opportunity.imp.secure;
                case ATTRIBUTES -> !slot.blockedAttributes.containsAny(words, from, to);
                case APIS -> slot.apis.containsAll(words, from, to);
                case ANY_API -> slot.apis.containsAny(words, from, to);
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
