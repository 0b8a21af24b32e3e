package org.tamberlane.auction.key;

import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.Text;

/**
 * Remembers the keys that the URLs in one field stood for, since a publisher sends the same with every request. Each URL
 * has a few places, and takes one from another URL if none is free. Belongs to one thread.
 */
public final class ParsedAddresses {
    private static final int PLACES = 1 << 13;
    private static final int PLACES_TRIED = 4;
    private static final int MAX_KEPT_BYTES = 256;
    private static final int MAX_KEPT_KEYS = 8;

    /** For each byte of what has to be parsed every time. */
    private static final long UNKEPT_EFFORT = 2;

    /** Adds the keys of an address. False if it is not understood. */
    public interface Parser {
        boolean add(Text address, KeySet keys);
    }

    private record Kept(Text address, KeySet keys) {}

    private final @Nullable Kept[] places = new Kept[PLACES];
    private final KeySet parsed = new KeySet();
    private final Parser parser;
    private int evictions;

    public ParsedAddresses(Parser parser) {
        this.parser = parser;
    }

    /** As its parser does. The caller has allowed for the usual work of parsing. */
    public boolean add(Text address, KeySet keys, Effort effort) {
        int first = (int) Kind.DEAL.hash(address, 0, address.length()); // which folds no letters
        int tried = 0;
        for (Kept kept; tried < PLACES_TRIED && (kept = places[(first + tried) & (PLACES - 1)]) != null; tried++) {
            if (kept.address().sameAs(address)) {
                keys.addAll(kept.keys());
                return true;
            }
        }
        parsed.clear();
        boolean understood = parser.add(address, parsed);
        keys.addAll(parsed);
        if (understood && parsed.size() <= MAX_KEPT_KEYS && address.length() <= MAX_KEPT_BYTES) {
            keep(address, (first + (tried < PLACES_TRIED ? tried : evictions++ & (PLACES_TRIED - 1))) & (PLACES - 1));
        } else {
            effort.spend(UNKEPT_EFFORT * Math.min(address.length(), Kind.MAX_UNTIDY_BYTES));
        }
        return understood;
    }

    private void keep(Text address, int place) {
        Kept kept = places[place];
        if (kept == null) {
            kept = new Kept(new Text(), new KeySet());
            places[place] = kept;
        }
        kept.address().copy(address);
        kept.keys().clear();
        kept.keys().addAll(parsed);
    }
}
