package org.tamberlane.auction.request;

import org.tamberlane.auction.key.CategoryList;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.Text;
import org.tamberlane.campaign.meaning.Categories;

/** The categories of the site or app, and of its content. */
public final class PageCategories {
    /** Each is held against each that a campaign blocks, so a page with more is not judged. */
    private static final int MAX_JUDGED = 512;

    public static final int DEFAULT_GENRE_TAXONOMY = 9;

    /** What campaigns target: the codes as they stand, with the parents that they show. */
    public final KeySet codes = new KeySet();

    /** What blocks are held against, which includes the content's genres and segments. */
    public final CategoryList list = new CategoryList((blocked, ofPage) -> ofPage.isBlockedPage(blocked));

    private int codeCount;
    public boolean unreadable;

    /** False if the page could be in any category, although it states some. */
    public boolean canBeJudged() {
        return !unreadable && !list.isOnlyUnknown() && list.categories().size() <= MAX_JUDGED;
    }

    public boolean anyStated() {
        return !codes.isEmpty() || !canBeJudged() || !list.categories().isEmpty();
    }

    void clear() {
        codes.clear();
        list.clear();
        codeCount = 0;
        unreadable = false;
    }

    /** Adds an entry of a list such as {@code cat}. Its taxonomy is set on the {@link #list} afterwards. */
    public void add(Text category, Effort effort) {
        int before = codes.size();
        list.add(category, effort);
        if (!Kind.CATEGORY.addPlainWithParents(category, codes)) {
            effort.spendOnParsing(category, Kind.MAX_UNTIDY_BYTES);
            Kind.CATEGORY.addWithParents(category, codes);
        }
        codeCount += Math.max(1, codes.size() - before);
        Limits.checkTargetedValues(codeCount);
    }

    /** A vendor's ids are no categories. */
    public static int ofIds(int taxonomy) {
        return taxonomy > 0 && taxonomy < Categories.FIRST_OWN_TAXONOMY ? taxonomy : CategoryList.NO_TAXONOMY;
    }
}
