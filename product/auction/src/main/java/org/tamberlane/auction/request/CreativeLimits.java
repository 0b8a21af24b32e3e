package org.tamberlane.auction.request;

import org.tamberlane.auction.key.Apps;
import org.tamberlane.auction.key.CategoryList;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.key.ParsedAddresses;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.Text;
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

    /** The lists whose entries may be spelt loosely. */
    public enum Listing {
        BCAT,
        ACAT,
        BADV,
        BAPP
    }

    /** Adds an entry of one of the lists. False if it has a wildcard that can't be matched. */
    public boolean add(Listing list, Text entry, Effort effort) {
        if (list == Listing.BADV || list == Listing.BAPP) {
            if (Kind.PROPERTY.addPlain(entry, blockedAdvertisers)) {
                return true;
            }
            effort.spendOnParsing(entry, Integer.MAX_VALUE);
            return (list == Listing.BADV ? sites : apps).add(entry, blockedAdvertisers, effort);
        }
        KeySet codes = list == Listing.BCAT ? blockedCodes : allowedCodes;
        CategoryList categories = list == Listing.BCAT ? blockedCategories : allowedCategories;
        long usual = categories.addUsual(entry);
        if (usual != Kind.NO_KEY) {
            codes.add(usual);
            return true;
        }
        categories.add(entry, effort);
        if (Kind.CATEGORY.addPlain(entry, codes)) {
            return true;
        }
        effort.spendOnParsing(entry, Integer.MAX_VALUE);
        return Kind.CATEGORY.addUntidy(entry, codes);
    }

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
}
