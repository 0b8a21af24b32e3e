package org.tamberlane.admin.cli;

import java.util.Currency;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tamberlane.campaign.file.FileText;
import org.tamberlane.campaign.file.Numbers;
import org.tamberlane.campaign.meaning.Damage;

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

    private static final Pattern STARTS_AS_NUMBER = Pattern.compile("[\\P{L}&&\\D]*+\\d");

    private Remarks() {}

    static boolean mayHoldCharge(List<String> cells) {
        return cells.stream()
                .flatMap(cell -> Stream.of(SEPARATOR.split(withoutDates(cell))))
                .anyMatch(text ->
                        FIGURE.matcher(text).matches() || MONEY.matcher(text).find());
    }

    /** For a cell in the column of costs, where a misspelt number or a formula's error stands for an amount too. */
    static boolean mayBeCost(String cell) {
        return STARTS_AS_NUMBER.matcher(withoutDates(cell)).lookingAt()
                || Numbers.isAmount(cell)
                || Damage.ofId(cell) != null;
    }

    private static String withoutDates(String cell) {
        return DATE_OR_TIME.matcher(cell).replaceAll("date");
    }
}
