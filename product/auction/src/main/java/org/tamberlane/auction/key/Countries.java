package org.tamberlane.auction.key;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Locale;
import java.util.Map;
import org.tamberlane.auction.text.Text;

/** Links the two- and three-letter codes of ISO 3166-1. */
public final class Countries {
    private static final Long2LongOpenHashMap THREE_LETTER_KEYS = new Long2LongOpenHashMap();
    private static final Long2ObjectOpenHashMap<String> TWO_LETTER_CODES = new Long2ObjectOpenHashMap<>();

    private static final Long2ObjectOpenHashMap<String> THREE_LETTER_CODES = new Long2ObjectOpenHashMap<>();

    static {
        for (String code : Locale.getISOCountries()) {
            long key = Kind.COUNTRY.key(Locale.of("", code).getISO3Country());
            THREE_LETTER_KEYS.put(Kind.COUNTRY.hash(Text.of(code), 0, 2), key);
            TWO_LETTER_CODES.put(key, code);
            THREE_LETTER_CODES.put(key, Locale.of("", code).getISO3Country());
        }
        // The European Union's codes for two countries, and the usual ones for Kosovo, which has none in the standard.
        Map.of("UK", "GBR", "EL", "GRC", "XK", "XKX")
                .forEach((code, three) ->
                        THREE_LETTER_KEYS.put(Kind.COUNTRY.hash(Text.of(code), 0, 2), Kind.COUNTRY.key(three)));
        TWO_LETTER_CODES.put(Kind.COUNTRY.key("XKX"), "XK");
        THREE_LETTER_CODES.put(Kind.COUNTRY.key("XKX"), "XKX");
    }

    private Countries() {}

    /** Whether a country is stated in a way that could mean any, such as by its name or by a code of another standard. */
    public static boolean isUnclear(long countryKey) {
        return countryKey != Kind.NO_KEY && !TWO_LETTER_CODES.containsKey(countryKey);
    }

    /** Empty for an unknown country. */
    public static String twoLetterCode(long countryKey) {
        return TWO_LETTER_CODES.getOrDefault(countryKey, "");
    }

    /** Empty for an unknown country. */
    public static String threeLetterCode(long countryKey) {
        return THREE_LETTER_CODES.getOrDefault(countryKey, "");
    }

    static long threeLetterKey(long twoLetterKey) {
        return THREE_LETTER_KEYS.getOrDefault(twoLetterKey, twoLetterKey);
    }
}
