package org.tamberlane.auction.key;

import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.Text;
import org.tamberlane.campaign.meaning.PropertyNames;
import org.tamberlane.campaign.meaning.Reading;

/** The names of a request's app, which may be given as its page in a store. */
public final class Apps {
    /** Stands in a request's block list for a store's page that does not say which app it shows. */
    public static final long UNNAMED = Kind.PROPERTY.key("an unnamed app");

    private Apps() {}

    /** The key by which it is targeted. */
    public static long key(Text bundle, Effort effort) {
        long key = Kind.PROPERTY.keyIfPlain(bundle);
        return key != Kind.NO_KEY || bundle.isEmpty() ? key : parsedKey(bundle, effort);
    }

    private static long parsedKey(Text bundle, Effort effort) {
        effort.spendOnParsing(bundle, Kind.MAX_UNTIDY_BYTES);
        Reading reading = PropertyNames.ofApp(Kind.untidyStart(bundle));
        return reading.fault() == null && reading.values().size() == 1
                ? Kind.PROPERTY.key(reading.values().getFirst())
                : Kind.PROPERTY.key(bundle);
    }

    /** Adds the names under which it may be blocked. False if it is a page that hides the bundle. */
    public static boolean addBlockable(Text name, KeySet keys) {
        if (Kind.PROPERTY.addPlain(name, keys)) {
            return true;
        }
        Reading reading = PropertyNames.ofApp(Kind.untidyStart(name));
        reading.values().forEach(each -> keys.add(Kind.PROPERTY.key(each)));
        return !PropertyNames.HIDES_BUNDLE.equals(reading.fault());
    }

    /** As {@link Kind#addUntidy}, for an entry of {@code bapp}. A store's page there blocks no ads of the store. */
    public static boolean addBlocked(Text entry, KeySet keys) {
        String text = entry.toString();
        return Kind.PROPERTY.addUntidy(text, PropertyNames.ofApp(text), keys);
    }

    /** Adds the app that a {@code storeurl} shows, or else its site, unless that is a store which hides the app. */
    public static void addStoreUrl(Text url, Sites sites, KeySet keys) {
        String text = Kind.untidyStart(url);
        String app = PropertyNames.appOfPage(text);
        if (!app.isEmpty()) {
            keys.add(Kind.PROPERTY.key(app));
        } else if (!PropertyNames.HIDES_BUNDLE.equals(PropertyNames.ofApp(text).fault())) {
            sites.addBlockable(url, keys);
        }
    }
}
