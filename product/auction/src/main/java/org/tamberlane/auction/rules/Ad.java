package org.tamberlane.auction.rules;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.tamberlane.auction.json.Text;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.CreativeLimits;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.request.Slot;
import org.tamberlane.campaign.Creative;

/** The rules for one creative. Each format adds its own to those that all share. Immutable. */
abstract sealed class Ad permits BannerAd, MediaAd, NativeAd {
    /** The advertiser's domain and its parents. */
    private final long[] domains;

    /** With their parents. */
    private final long[] categories;

    /** For each category, its key and its parent's. */
    private final long[][] categoryLines;

    private final int categoryTaxonomy;
    private final long[] attributes;
    private final long[] apis;
    private final long language;
    private final long appBundle;
    private final boolean secure;

    Ad(Creative creative) {
        domains = withParents(Kind.PROPERTY, List.of(creative.domain()));
        categories = withParents(Kind.CATEGORY, creative.categories());
        categoryLines = new long[creative.categories().size()][];
        Arrays.setAll(
                categoryLines,
                i -> withParents(Kind.CATEGORY, creative.categories().subList(i, i + 1)));
        categoryTaxonomy = creative.categoryTaxonomy();
        attributes = KeySet.codes(Declarations.attributes(creative));
        apis = KeySet.codes(Declarations.apis(creative));
        language = Kind.LANGUAGE.key(Objects.requireNonNullElse(creative.language(), ""));
        appBundle = Kind.PROPERTY.key(Objects.requireNonNullElse(creative.appBundle(), ""));
        secure = creative.secure();
    }

    static Ad of(Creative creative) {
        return switch (creative.format()) {
            case Creative.Banner banner -> new BannerAd(creative, banner);
            case Creative.Video video -> new MediaAd(creative, video.media(), video);
            case Creative.Audio audio -> new MediaAd(creative, audio.media(), null);
            case Creative.Native parts -> new NativeAd(creative, parts);
        };
    }

    abstract Slot slot(Imp imp);

    /** Whether it meets the rules of its format, given that the imp offers that format. Sets the fit's size. */
    abstract boolean fitsSlot(Imp imp, Fit fit);

    int durationSeconds() {
        return 0;
    }

    long openFloorCpmNanos(Imp imp) {
        return imp.floor.flatCpmNanos;
    }

    final boolean fits(Opportunity opportunity, Fit fit) {
        Imp imp = opportunity.imp;
        Slot slot = slot(imp);
        CreativeLimits limits = opportunity.request.creativeLimits;
        return slot.offered
                && fitsSlot(imp, fit)
                && (secure || !imp.secure)
                && !slot.blockedAttributes.containsAny(attributes)
                && slot.apis.containsAll(apis)
                && hasAllowedCategories(limits)
                && !limits.blockedAdvertisers.containsAny(domains)
                && !limits.blockedApps.contains(appBundle)
                && limits.allowedLanguages.allows(language);
    }

    final boolean isAmong(KeySet allowedAdvertisers) {
        return allowedAdvertisers.isEmpty() || allowedAdvertisers.containsAny(domains);
    }

    private boolean hasAllowedCategories(CreativeLimits limits) {
        if (limits.blockedCategories.isEmpty() && limits.allowedCategories.isEmpty()) {
            return true;
        }
        if (limits.categoryTaxonomy != categoryTaxonomy || limits.blockedCategories.containsAny(categories)) {
            return false;
        }
        if (limits.allowedCategories.isEmpty()) {
            return true;
        }
        for (long[] line : categoryLines) {
            if (!limits.allowedCategories.containsAny(line)) {
                return false;
            }
        }
        return categoryLines.length > 0;
    }

    private static long[] withParents(Kind kind, List<String> values) {
        KeySet keys = new KeySet();
        values.forEach(value -> kind.addWithParents(Text.of(value), keys));
        return keys.toSortedArray();
    }
}
