package org.tamberlane.auction.request;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.json.Text;
import org.tamberlane.auction.key.CategoryList;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.campaign.meaning.Categories;

/** The categories of the site or app, and of its content. */
public final class PageCategories {
    /** Each is held against each that a campaign blocks, so a page with more is not judged. */
    private static final int MAX_JUDGED = 512;

    private static final int DEFAULT_GENRE_TAXONOMY = 9;

    /** What campaigns target: the codes as they stand, with the parents that they show. */
    public final KeySet codes = new KeySet();

    /** What blocks are held against, which includes the content's genres and segments. */
    public final CategoryList list = new CategoryList((blocked, ofPage) -> ofPage.isBlockedPage(blocked));

    private int codeCount;
    private boolean unreadable;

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

    /** Those of a site, an app or a screen. */
    void read(JsonValues in) {
        boolean outer = in.beginPart();
        int first = list.size();
        int taxonomy = 0;
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.CAT, Field.SECTIONCAT, Field.PAGECAT -> readList(in);
                case Field.CATTAX -> taxonomy = readTaxonomy(in);
                case Field.CONTENT -> readContent(in);
                default -> in.skip();
            }
        }
        list.setTaxonomy(first, list.size(), taxonomy);
        unreadable |= !in.endPart(outer);
    }

    private void readList(JsonValues in) {
        for (boolean more = in.firstItem(); more; more = in.nextItem()) {
            int before = codes.size();
            Text category = in.text();
            list.add(category, in.effort);
            if (!Kind.CATEGORY.addPlainWithParents(category, codes)) {
                in.effort.spendOnParsing(category, Kind.MAX_UNTIDY_BYTES);
                Kind.CATEGORY.addWithParents(category, codes);
            }
            codeCount += Math.max(1, codes.size() - before);
            Limits.checkTargetedValues(codeCount);
        }
    }

    private void readContent(JsonValues in) {
        int first = list.size();
        int taxonomy = 0;
        int genreTaxonomy = DEFAULT_GENRE_TAXONOMY;
        int firstGenre = 0;
        int genresEnd = 0;
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.CAT -> readList(in);
                case Field.CATTAX -> taxonomy = readTaxonomy(in);
                case Field.GTAX -> genreTaxonomy = readTaxonomy(in);
                case Field.GENRES -> {
                    firstGenre = list.size();
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        list.addId(in.text(), in.effort);
                    }
                    genresEnd = list.size();
                }
                case Field.DATA -> {
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        readData(in);
                    }
                }
                default -> in.skip();
            }
        }
        list.setTaxonomy(firstGenre, genresEnd, ofIds(genreTaxonomy));
        list.setTaxonomy(first, list.size(), taxonomy);
    }

    private static int readTaxonomy(JsonValues in) {
        return Math.max(0, in.integer(0));
    }

    private void readData(JsonValues in) {
        int first = list.size();
        int taxonomy = 0;
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.SEGMENT -> {
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        readSegment(in);
                    }
                }
                case Field.SEGTAX -> taxonomy = readTaxonomy(in);
                case Field.EXT -> taxonomy = Math.max(taxonomy, readSegmentTaxonomy(in));
                default -> in.skip();
            }
        }
        list.setTaxonomy(first, list.size(), ofIds(taxonomy));
    }

    private void readSegment(JsonValues in) {
        int first = list.size();
        int taxonomy = 0;
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.ID -> list.addId(in.text(), in.effort);
                case Field.EXT -> taxonomy = readSegmentTaxonomy(in);
                default -> in.skip();
            }
        }
        list.setTaxonomy(first, list.size(), taxonomy == 0 ? 0 : ofIds(taxonomy));
    }

    private static int readSegmentTaxonomy(JsonValues in) {
        int taxonomy = 0;
        for (int field = in.firstFieldIfObject(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.SEGTAX) {
                taxonomy = readTaxonomy(in);
            } else {
                in.skip();
            }
        }
        return taxonomy;
    }

    /** A vendor's ids are no categories. */
    private static int ofIds(int taxonomy) {
        return taxonomy > 0 && taxonomy < Categories.FIRST_OWN_TAXONOMY ? taxonomy : CategoryList.NO_TAXONOMY;
    }
}
