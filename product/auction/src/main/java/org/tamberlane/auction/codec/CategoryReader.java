package org.tamberlane.auction.codec;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.request.PageCategories;
import org.tamberlane.auction.text.Values;

/** Reads the categories of a site, an app or a screen, and of its content. */
final class CategoryReader {
    private CategoryReader() {}

    static void read(Values in, PageCategories categories) {
        boolean outer = in.beginPart();
        int first = categories.list.size();
        int taxonomy = 0;
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.CAT, Field.SECTIONCAT, Field.PAGECAT -> readList(in, categories);
                case Field.CATTAX -> taxonomy = readTaxonomy(in);
                case Field.CONTENT -> readContent(in, categories);
                default -> in.skip();
            }
        }
        categories.list.setTaxonomy(first, categories.list.size(), taxonomy);
        categories.unreadable |= !in.endPart(outer);
    }

    private static void readList(Values in, PageCategories categories) {
        for (boolean more = in.firstItem(); more; more = in.nextItem()) {
            categories.add(in.text(), in.effort);
        }
    }

    private static void readContent(Values in, PageCategories categories) {
        int first = categories.list.size();
        int taxonomy = 0;
        int genreTaxonomy = PageCategories.DEFAULT_GENRE_TAXONOMY;
        int firstGenre = 0;
        int genresEnd = 0;
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.CAT -> readList(in, categories);
                case Field.CATTAX -> taxonomy = readTaxonomy(in);
                case Field.GTAX -> genreTaxonomy = readTaxonomy(in);
                case Field.GENRES -> {
                    firstGenre = categories.list.size();
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        categories.list.addId(in.text(), in.effort);
                    }
                    genresEnd = categories.list.size();
                }
                case Field.DATA -> {
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        readData(in, categories);
                    }
                }
                default -> in.skip();
            }
        }
        categories.list.setTaxonomy(firstGenre, genresEnd, PageCategories.ofIds(genreTaxonomy));
        categories.list.setTaxonomy(first, categories.list.size(), taxonomy);
    }

    private static int readTaxonomy(Values in) {
        return Math.max(0, in.integer(0));
    }

    private static void readData(Values in, PageCategories categories) {
        int first = categories.list.size();
        int taxonomy = 0;
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.SEGMENT -> {
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        readSegment(in, categories);
                    }
                }
                case Field.SEGTAX -> taxonomy = readTaxonomy(in);
                case Field.EXT -> taxonomy = Math.max(taxonomy, readSegmentTaxonomy(in));
                default -> in.skip();
            }
        }
        categories.list.setTaxonomy(first, categories.list.size(), PageCategories.ofIds(taxonomy));
    }

    private static void readSegment(Values in, PageCategories categories) {
        int first = categories.list.size();
        int taxonomy = 0;
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.ID -> categories.list.addId(in.text(), in.effort);
                case Field.EXT -> taxonomy = readSegmentTaxonomy(in);
                default -> in.skip();
            }
        }
        categories.list.setTaxonomy(first, categories.list.size(), taxonomy == 0 ? 0 : PageCategories.ofIds(taxonomy));
    }

    private static int readSegmentTaxonomy(Values in) {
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
}
