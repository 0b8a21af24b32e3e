package org.tamberlane.auction.key;

import org.tamberlane.auction.json.Text;

/**
 * Remembers the key that a URL in a request's block list stood for, since a publisher sends the same list with every
 * request. Each URL has one place, and takes it from whichever was there. Belongs to one thread.
 */
public final class ParsedAddresses {
    private static final int PLACES = 1 << 13;

    /** Two words a place: a hash of the entry as it was written, and its key. */
    private final long[] table = new long[2 * PLACES];

    private final KeySet parsed = new KeySet();

    /** As {@link Kind#addUntidy} for a property. */
    public boolean add(Text entry, KeySet keys) {
        long hash = Kind.DEAL.hash(entry, 0, entry.length()); // which folds no letters
        int place = 2 * ((int) hash & (PLACES - 1));
        if (table[place] == hash) {
            keys.add(table[place + 1]);
            return true;
        }
        parsed.clear();
        boolean understood = Kind.PROPERTY.addUntidy(entry, parsed, null);
        if (understood && parsed.size() == 1) {
            table[place] = hash;
            table[place + 1] = parsed.get(0);
        }
        keys.addAll(parsed);
        return understood;
    }
}
