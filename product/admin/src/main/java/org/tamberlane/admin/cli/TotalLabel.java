package org.tamberlane.admin.cli;

import java.time.Month;
import java.util.Currency;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells a bill's totals from its charges by their labels. Every word, number and sign must be a known one, because a charge such as
 * {@code Total fees} can equal the sum of the bids, and would then be passed over.
 */
final class TotalLabel {
    /** A word, a number or a sign. */
    private static final Pattern WORD = Pattern.compile("\\p{L}+|\\d+|[^\\h\\p{Sc}.,:：()/–—-]");

    /** The only numbers that a total's label may have: a count of its bids, a date, or a month's day or year. */
    private static final Pattern PLAIN_NUMBER = Pattern.compile("(?i)\\b(?:\\d[\\d,.]*+\\h(?:bids|wins)|" + Remarks.DATE
            + "|20\\d\\d(?:[-/][01]\\d)?|[01]\\d[-/.]20\\d\\d|(?<=[a-z]{3}\\h)[0-3]?\\d(?=,?\\h20\\d\\d)"
            + "|[0-3]?\\d(?=\\h[a-z]{3,9}\\h20\\d\\d))\\b");

    private static final Pattern TOTAL = Pattern.compile(
            "(sub|grand|zwischen)?(totaa?l[se]?|summ?[ae]?)|somme|gesamt(summe|betrag|kosten)?|итого|合計|合计");

    /** These may stand beside a word for a total, since they name nothing that could be billed apart from the bids. */
    private static final Set<String> QUALIFIERS = Stream.of(
                    Stream.of("sub", "sous", "grand", "general", "général", "geral", "net", "invoice", "bill"),
                    Stream.of(
                            "amount", "cost", "costs", "spend", "due", "billed", "bids", "wins", "for", "of", "in",
                            "to", "all"),
                    Stream.of(Month.values())
                            .flatMap(month ->
                                    Stream.of(month.name(), month.name().substring(0, 3))),
                    Currency.availableCurrencies().map(Currency::getCurrencyCode))
            .flatMap(words -> words)
            .map(word -> word.toLowerCase(Locale.ROOT))
            .collect(Collectors.toUnmodifiableSet());

    private TotalLabel() {}

    static boolean namesTotal(String cell) {
        return words(cell).anyMatch(TOTAL.asMatchPredicate()) && !mayNameCharge(cell);
    }

    static boolean mayNameCharge(String cell) {
        return words(cell).anyMatch(word -> !TOTAL.matcher(word).matches() && !QUALIFIERS.contains(word));
    }

    private static Stream<String> words(String cell) {
        return WORD.matcher(PLAIN_NUMBER.matcher(cell).replaceAll(" ").toLowerCase(Locale.ROOT))
                .results()
                .map(MatchResult::group);
    }
}
