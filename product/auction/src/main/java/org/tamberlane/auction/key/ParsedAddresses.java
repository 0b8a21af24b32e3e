package org.tamberlane.auction.key;

import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.json.Text;

/**
 * Remembers the key that a URL in a request's block list stood for, since a publisher sends the same list with every
 * request. Each URL has one place, and takes it from whichever was there. Belongs to one thread.
 */
public final class ParsedAddresses {
    private static final int PLACES = 1 << 13;

    private static final int MAX_KEPT_BYTES = 256;

    // By place: the entry as it was written, and its key.
    private final @Nullable Text[] entries = new Text[PLACES];
    private final long[] entryKeys = new long[PLACES];

    private final KeySet parsed = new KeySet();

    /** As {@link Kind#addUntidy} for a property. */
    public boolean add(Text entry, KeySet keys) {
        int place = (int) Kind.DEAL.hash(entry, 0, entry.length()) & (PLACES - 1); // which folds no letters
        Text kept = entries[place];
        if (kept != null && kept.sameAs(entry)) {
            keys.add(entryKeys[place]);
            return true;
        }
        parsed.clear();
        boolean understood = Kind.PROPERTY.addUntidy(entry, parsed);
        if (understood && parsed.size() == 1 && entry.length() <= MAX_KEPT_BYTES) {
            kept = kept == null ? new Text() : kept;
            kept.copy(entry);
            entries[place] = kept;
            entryKeys[place] = parsed.get(0);
        }
        keys.addAll(parsed);
        return understood;
    }
}
