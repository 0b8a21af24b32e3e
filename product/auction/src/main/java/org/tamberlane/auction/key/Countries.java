package org.tamberlane.auction.key;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Locale;
import org.tamberlane.auction.json.Text;

/** Links the two- and three-letter codes of ISO 3166-1. */
public final class Countries {
    private static final Long2LongOpenHashMap THREE_LETTER_KEYS = new Long2LongOpenHashMap();
    private static final Long2ObjectOpenHashMap<String> TWO_LETTER_CODES = new Long2ObjectOpenHashMap<>();

    static {
        for (String code : Locale.getISOCountries()) {
            long key = Kind.COUNTRY.key(Locale.of("", code).getISO3Country());
            THREE_LETTER_KEYS.put(Kind.COUNTRY.hash(Text.of(code), 0, 2), key);
            TWO_LETTER_CODES.put(key, code);
        }
        THREE_LETTER_KEYS.put(Kind.COUNTRY.hash(Text.of("UK"), 0, 2), Kind.COUNTRY.key("GBR"));
    }

    private Countries() {}

    /** Empty for an unknown country. */
    public static String twoLetterCode(long countryKey) {
        return TWO_LETTER_CODES.getOrDefault(countryKey, "");
    }

    static long threeLetterKey(long twoLetterKey) {
        return THREE_LETTER_KEYS.getOrDefault(twoLetterKey, twoLetterKey);
    }
}
