package org.tamberlane.auction.privacy;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.stream.Stream;
import org.tamberlane.auction.key.Countries;
import org.tamberlane.auction.key.Kind;

/** Where the GDPR, or a law like it that the TCF serves, applies. */
final class GdprCountries {
    private static final String EUROPEAN_UNION =
            "AT BE BG HR CY CZ DK EE FI FR DE GR HU IE IT LV LT LU MT NL PL PT RO SK SI ES SE";

    /** Parts of the Union with codes of their own. */
    private static final String OTHER_UNION_CODES = "AX GF GP MF MQ RE YT";

    private static final String BEYOND_THE_UNION = "IS LI NO CH GB GG GI IM JE";

    private static final LongOpenHashSet KEYS =
            LongOpenHashSet.toSet(Stream.of(EUROPEAN_UNION, OTHER_UNION_CODES, BEYOND_THE_UNION)
                    .flatMap(codes -> Stream.of(codes.split(" ")))
                    .mapToLong(Kind.COUNTRY::key));

    private GdprCountries() {}

    /** A country that we can't tell may be one of them. */
    static boolean include(long countryKey) {
        return countryKey != Kind.NO_KEY && (KEYS.contains(countryKey) || Countries.isUnclear(countryKey));
    }
}
