package org.tamberlane.auction.key;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import org.tamberlane.auction.json.Text;
import org.tamberlane.campaign.meaning.PageCopies;
import org.tamberlane.campaign.meaning.PropertyNames;

/** The names under which a site may be blocked. */
public final class Sites {
    private static final LongOpenHashSet COPYING_DOMAINS =
            LongOpenHashSet.toSet(PageCopies.DOMAINS.stream().mapToLong(Kind.PROPERTY::key));

    private Sites() {}

    /** Adds a page's host and parent domains, and those of any page that it copies. False if it hides which that is. */
    public static boolean addBlockable(Text page, KeySet keys) {
        int first = keys.size();
        Kind.PROPERTY.addWithParents(page, keys);
        boolean mayCopy = !Kind.PROPERTY.isPlain(page);
        for (int i = first; i < keys.size(); i++) {
            mayCopy |= COPYING_DOMAINS.contains(keys.get(i));
        }
        int host = Kind.PROPERTY.start(page);
        for (int i = 0; i < PageCopies.HOST_STARTS.size(); i++) {
            mayCopy |= page.hasAt(host, PageCopies.HOST_STARTS.get(i));
        }
        boolean named = true;
        if (mayCopy) {
            for (String original : PropertyNames.originals(page.toString())) {
                Kind.PROPERTY.addWithParents(Text.of(original), keys);
                named &= !original.isEmpty();
            }
        }
        return named;
    }
}
