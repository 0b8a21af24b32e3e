package org.tamberlane.campaign.file;

import com.ibm.icu.util.Currency;
import com.ibm.icu.util.ULocale;
import java.text.Normalizer;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Knows what may stand beside an amount in each currency: its code, or a sign such as {@code €}, {@code $} or {@code US$}. */
public final class CurrencyMarks {
    private static final Map<String, Set<String>> SIGNS_BY_CODE = new ConcurrentHashMap<>();

    private CurrencyMarks() {}

    /** An amount with no mark may be in any. */
    public static boolean fits(String mark, String code) {
        return mark.isEmpty()
                || mark.equalsIgnoreCase(code)
                || SIGNS_BY_CODE.computeIfAbsent(code, CurrencyMarks::signs).contains(folded(mark));
    }

    private static Set<String> signs(String code) {
        Currency currency = Currency.getInstance(code);
        // A currency's code starts with that of its country.
        ULocale home = ULocale.addLikelySubtags(new ULocale("und_" + code.substring(0, 2)));
        return Stream.of(ULocale.ROOT, home)
                .flatMap(locale -> Stream.of(Currency.SYMBOL_NAME, Currency.NARROW_SYMBOL_NAME)
                        .map(style -> folded(currency.getName(locale, style, null))))
                .collect(Collectors.toUnmodifiableSet());
    }

    private static String folded(String mark) {
        return Normalizer.normalize(mark, Normalizer.Form.NFKC).replace(".", "").toLowerCase(Locale.ROOT);
    }
}
