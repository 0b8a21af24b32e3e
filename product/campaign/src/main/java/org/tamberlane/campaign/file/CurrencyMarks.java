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

/** Knows what may stand beside an amount in each currency: its code, its English name, or a sign such as {@code €}, {@code $} or {@code US$}. */
public final class CurrencyMarks {
    private static final Map<String, Set<String>> SIGNS_BY_CODE = new ConcurrentHashMap<>();

    /** Loaded only for a file that needs them. */
    private static final class Names {
        static final Set<String> ALL = java.util.Currency.availableCurrencies()
                .flatMap(currency -> names(currency.getCurrencyCode()))
                .map(CurrencyMarks::folded)
                .collect(Collectors.toUnmodifiableSet());
    }

    private CurrencyMarks() {}

    public static boolean isName(String text) {
        return !text.isEmpty() && Names.ALL.contains(folded(text));
    }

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
        Stream<String> signs = Stream.of(ULocale.ROOT, home)
                .flatMap(locale -> Stream.of(Currency.SYMBOL_NAME, Currency.NARROW_SYMBOL_NAME)
                        .map(style -> currency.getName(locale, style, null)));
        return Stream.concat(signs, names(code)).map(CurrencyMarks::folded).collect(Collectors.toUnmodifiableSet());
    }

    private static Stream<String> names(String code) {
        String name = Currency.getInstance(code).getDisplayName(Locale.ENGLISH);
        return Stream.of(name, name + "s");
    }

    private static String folded(String mark) {
        return Normalizer.normalize(mark, Normalizer.Form.NFKC).replace(".", "").toLowerCase(Locale.ROOT);
    }
}
