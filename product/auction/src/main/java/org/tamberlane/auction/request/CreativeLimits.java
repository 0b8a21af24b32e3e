package org.tamberlane.auction.request;

import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.json.Text;
import org.tamberlane.auction.key.IabCodes;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.key.ParsedAddresses;

/** What a request demands of the creatives for all its imps. */
public final class CreativeLimits {
    private static final int CONTENT_TAXONOMY_1 = 1;

    public final KeySet blockedCategories = new KeySet();
    public final KeySet parentsOfBlockedCategories = new KeySet();
    public final KeySet allowedCategories = new KeySet();
    public final KeySet blockedAdvertisers = new KeySet();
    public final KeySet blockedApps = new KeySet();
    public final KeySet allowedLanguages = new KeySet();
    public int categoryTaxonomy;

    private final ParsedAddresses addresses = new ParsedAddresses();

    void clear() {

        blockedCategories.clear();
        parentsOfBlockedCategories.clear();
        allowedCategories.clear();
        blockedAdvertisers.clear();
        blockedApps.clear();
        allowedLanguages.clear();
        categoryTaxonomy = CONTENT_TAXONOMY_1;
    }

    /** False if {@code bcat} has anything but {@link IabCodes}. */
    boolean canBeJudged() {
        return blockedCategories.isEmpty()
                || (categoryTaxonomy == CONTENT_TAXONOMY_1 && IabCodes.areAll(blockedCategories));
    }

    void read(Field field, JsonValues in) {
        switch (field) {
            case BCAT -> readList(in, Kind.CATEGORY, blockedCategories, parentsOfBlockedCategories);
            case ACAT -> readList(in, Kind.CATEGORY, allowedCategories, null);
            case CATTAX -> categoryTaxonomy = Math.max(in.integer(0), CONTENT_TAXONOMY_1);
            case BADV -> readList(in, Kind.PROPERTY, blockedAdvertisers, null);
            case BAPP -> readList(in, Kind.PROPERTY, blockedApps, null);
            case WLANG, WLANGB -> CommonValues.readKeys(in, Kind.LANGUAGE, allowedLanguages);
            default -> in.skip();
        }
    }

    /** {@code parents} gets the categories above those listed. */
    private void readList(JsonValues in, Kind kind, KeySet keys, @Nullable KeySet parents) {
        boolean loneValue = in.atScalar();
        for (boolean more = in.firstItem(); more; more = in.nextItem()) {
            Text entry = in.text();
            if (kind.addPlain(entry, keys, parents)) {
                continue;
            }
            in.effort.spendOnParsing(entry, Integer.MAX_VALUE);
            if (!(kind == Kind.PROPERTY ? addresses.add(entry, keys) : kind.addUntidy(entry, keys, parents))
                    || (loneValue && entry.find(',', 0) < entry.length())) {
                in.raiseDoubt();
            }
        }
    }
}
