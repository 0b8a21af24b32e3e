package org.tamberlane.auction.request;

import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.json.Text;
import org.tamberlane.auction.key.Apps;
import org.tamberlane.auction.key.CategoryList;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.key.ParsedAddresses;
import org.tamberlane.campaign.meaning.Categories;
import org.tamberlane.campaign.meaning.Category;

/** What a request demands of the creatives for all its imps. */
public final class CreativeLimits {
    // The two lists of categories, as codes and as what those stand for.
    public final KeySet blockedCodes = new KeySet();
    public final KeySet allowedCodes = new KeySet();
    public final CategoryList blockedCategories = new CategoryList(Category::isBlockedAd);
    public final CategoryList allowedCategories = new CategoryList(Category::isWithin);

    /** Of {@code badv} and {@code bapp}, since either may name a site or an app. */
    public final KeySet blockedAdvertisers = new KeySet();

    public final KeySet allowedLanguages = new KeySet();
    public int categoryTaxonomy;

    private final ParsedAddresses sites = new ParsedAddresses(Kind.PROPERTY::addUntidy);
    private final ParsedAddresses apps = new ParsedAddresses(Apps::addBlocked);

    void clear() {

        blockedCategories.clear();
        blockedCodes.clear();
        allowedCodes.clear();
        allowedCategories.clear();
        blockedAdvertisers.clear();
        allowedLanguages.clear();
        categoryTaxonomy = Categories.FIRST_TAXONOMY;
    }

    void finish() {
        blockedCategories.setTaxonomy(0, blockedCategories.size(), categoryTaxonomy);
        allowedCategories.setTaxonomy(0, allowedCategories.size(), categoryTaxonomy);
    }

    /** False if {@code bcat} has a public code that we don't know. */
    public boolean canBeJudged() {
        return categoryTaxonomy == Categories.FIRST_TAXONOMY || !blockedCategories.hasUnknownNumber();
    }

    void read(int field, JsonValues in) {
        switch (field) {
            case Field.BCAT -> readList(in, Kind.CATEGORY, blockedCodes, blockedCategories, null);
            case Field.ACAT -> readList(in, Kind.CATEGORY, allowedCodes, allowedCategories, null);
            case Field.CATTAX -> categoryTaxonomy = Math.max(in.integer(0), Categories.FIRST_TAXONOMY);
            case Field.BADV -> readList(in, Kind.PROPERTY, blockedAdvertisers, null, sites);
            case Field.BAPP -> readList(in, Kind.PROPERTY, blockedAdvertisers, null, apps);
            case Field.WLANG, Field.WLANGB -> CommonValues.readKeys(in, Kind.LANGUAGE, allowedLanguages);
            default -> in.skip();
        }
    }

    private static void readList(
            JsonValues in,
            Kind kind,
            KeySet keys,
            @Nullable CategoryList categories,
            @Nullable ParsedAddresses addresses) {
        boolean loneValue = in.atScalar();
        for (boolean more = in.firstItem(); more; more = in.nextItem()) {
            Text entry = in.text();
            if (categories != null) {
                categories.add(entry, in.effort);
            }
            if (kind.addPlain(entry, keys)) {
                continue;
            }
            in.effort.spendOnParsing(entry, Integer.MAX_VALUE);
            if (!(addresses != null ? addresses.add(entry, keys, in.effort) : kind.addUntidy(entry, keys))
                    || (loneValue && entry.find(',', 0) < entry.length())) {
                in.raiseDoubt();
            }
        }
    }
}
