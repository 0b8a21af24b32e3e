package org.tamberlane.admin.cli;

import java.time.Month;
import java.util.Currency;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tamberlane.campaign.file.FileText;

/** Tells the text around a bill's table, such as titles and footers, from rows that may bill something. */
final class Remarks {
    static final String DATE = "\\d{4}[-/.]\\d\\d?[-/.]\\d\\d?|\\d\\d?[-/.]\\d\\d?[-/.](?:\\d{4}|\\d\\d)";

    private static final Pattern DATE_OR_TIME =
            Pattern.compile("(?<!\\d)(?:" + DATE + "|\\d{4}[-/][01]\\d|\\d\\d?:\\d\\d(?::\\d\\d(?:\\.\\d+)?)?)(?!\\d)");

    /** A row may have been pasted from a file with another. */
    private static final Pattern SEPARATOR = Pattern.compile("\"?\\h*+[;|\\t]\\h*+\"?");

    /** An amount that fills a cell, but for signs. A word before a number more often makes a title, as in "Page 1". */
    private static final Pattern FIGURE =
            Pattern.compile("[\\P{L}&&\\D]{0,4}\\d[\\d.,'’\\h]*+(?:[eE][-+]?\\d++)?[\\P{L}&&\\D]{0,4}");

    private static final String CURRENCY = Currency.availableCurrencies()
            .map(Currency::getCurrencyCode)
            .collect(Collectors.joining("|", "(?:\\p{Sc}|(?<!\\p{L})(?:", ")(?!\\p{L}))"));

    /** In a sentence, a number is money if it has cents or a currency. Another encoding's sign for one can't be read. */
    private static final Pattern MONEY = Pattern.compile(
            "\\d[.,]\\d\\d(?!\\d)|\\b0[.,]\\d|%1$s\\h?-?\\d|\\d\\h?(?:%1$s|(?i:dollars?|euros?)\\b|%2$c(?!\\p{L}))"
                    .formatted(CURRENCY, FileText.UNREADABLE));

    private static final String MONTH = Stream.of(Month.values())
            .map(month -> month + "|" + month.name().substring(0, 3))
            .collect(Collectors.joining("|", "\\b(?:", ")\\b\\.?"));

    /** Besides dates and times in figures, the numbers of a footer that are surely no money. */
    private static final Pattern NO_MONEY = Pattern.compile("(?i)(?:"
            + String.join(
                    "|",
                    "(?:copyright|©|\\(c\\))\\h*(?:19|20)\\d\\d(?:\\h?[-–]\\h?20\\d\\d)?",
                    "(?:\\b[0-3]?\\d\\h)?" + MONTH + "\\h(?:[0-3]?\\d,?\\h)?20\\d\\d",
                    "\\bpage\\h\\d+(?:\\h?(?:of|/)\\h?\\d+)?",
                    "\\b(?:UTC|GMT)[-+]\\d\\d?",
                    "(?<![\\d.,])\\d[\\d,]*+\\h(?:rows|records|bids|wins)")
            + ")(?![.,]?\\d)");

    private static final Pattern DIGIT = Pattern.compile("\\p{Nd}");

    private Remarks() {}

    /** For a row above the header, where titles often have the number of an invoice or an account. */
    static boolean mayHoldCharge(List<String> cells) {
        return cells.stream()
                .flatMap(cell -> Stream.of(SEPARATOR.split(withoutDates(cell))))
                .anyMatch(text ->
                        FIGURE.matcher(text).matches() || MONEY.matcher(text).find());
    }

    /** Under a table, where fees are added, any number may be one unless it is known to be something else. */
    static boolean isFooter(List<String> cells) {
        return cells.stream()
                .map(cell -> NO_MONEY.matcher(withoutDates(cell)).replaceAll(""))
                .noneMatch(DIGIT.asPredicate());
    }

    private static String withoutDates(String cell) {
        return DATE_OR_TIME.matcher(cell).replaceAll("date");
    }
}
