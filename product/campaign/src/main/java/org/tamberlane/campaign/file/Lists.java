package org.tamberlane.campaign.file;

import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.campaign.meaning.Damage;

/** Splits a cell into a list's entries. One that may be a number in a spreadsheet's format is refused. */
final class Lists {
    static final Pattern SEPARATOR = Pattern.compile("[|,;\\r\\n]");

    private static final int MAX_ENTRIES = 100_000;

    private static final Set<String> LISTS_OF_IDS = Set.of("deals", "segments", "blocked_segments");

    /** As in 33,00 and 1,2E+11. */
    private static final String DECIMALS = "\\d{1,18},0{1,2}|\\d,\\d{1,18}E\\+\\d{1,3}";

    /** What is not seen around an entry: any space, or a spreadsheet's mark for text. */
    private static final String PADDING = "\\s\\h\\p{Cf}'";

    private static final Pattern DECIMAL_COMMA = entry(DECIMALS);
    private static final Pattern ANY_COMMA = entry(DECIMALS + "|" + grouped(",") + "(?:\\.0{1,2})?");

    /** As in 12.345, 12 345 and 12345.0. A spreadsheet formats only whole cells. */
    private static final Pattern FORMATTED = Pattern.compile(
            "[%1$s]*+(?:%2$s(?:[.,]0{1,2})?|\\d{1,18}\\.0{1,2})[%1$s]*+".formatted(PADDING, grouped("[.'’\\h]")));

    /** The start of an object, or of a list of texts, numbers or objects, or a bracket that a separator has cut from its end. */
    private static final Pattern JSON_PIECE =
            Pattern.compile("[%1$s]*+(?:\\{\\s*+(?:[\"'“]|\\w++\\s*+:)|\\[\\s*+(?:[\"'“{]|\\d++\\s*+]?$)|[{(][^})]*+$)"
                    .formatted(PADDING));

    private Lists() {}

    /** Whether {@link #split} would give it back as one entry, unchanged. */
    static boolean isPlain(String entry) {
        return !SEPARATOR.matcher(entry).find()
                && !TextMarks.mayHaveMark(entry)
                && !JSON_PIECE.matcher(entry).lookingAt();
    }

    static List<String> split(String cell, Column column) {
        // No hour has a thousands mark.
        boolean hours = column.kind() == Column.Kind.NUMBER_LIST;
        if (cell.contains(",")) {
            Matcher number = (hours ? DECIMAL_COMMA : ANY_COMMA).matcher(cell);
            if (number.find()) {
                throw new InvalidFieldException(
                        column.path(),
                        "'" + number.group() + "' could be one number or several entries; "
                                + "write a number with only its digits, and put bars between entries");
            }
        }
        if (!hours && FORMATTED.matcher(cell).matches()) {
            throw new InvalidFieldException(
                    column.path(),
                    "'" + cell + "' could be a number that a spreadsheet has formatted; write only its digits, or [\""
                            + cell + "\"] if it is meant as it stands");
        }
        String damage = LISTS_OF_IDS.contains(column.field()) ? Damage.ofId(cell) : null;
        if (damage != null) {
            throw new InvalidFieldException(
                    column.path(),
                    "'" + cell + "' " + damage + ", or write [\"" + cell + "\"] if it is meant as it stands");
        }
        List<String> entries = SEPARATOR
                .splitAsStream(cell)
                .map(String::strip)
                .filter(entry -> !entry.isEmpty())
                .limit(MAX_ENTRIES + 1)
                .map(entry -> refuseJson(TextMarks.remove(entry, column), column))
                .filter(entry -> !entry.isEmpty())
                .toList();
        if (entries.size() > MAX_ENTRIES) {
            throw new InvalidFieldException(column.path(), "has more than " + MAX_ENTRIES + " entries");
        }
        return entries;
    }

    private static String refuseJson(String entry, Column column) {
        if (JSON_PIECE.matcher(entry).lookingAt()) {
            throw new InvalidFieldException(
                    column.path(),
                    "has the entry " + entry + ", which could be a piece of JSON; "
                            + "write the whole cell as one JSON list, in square brackets");
        }
        return entry;
    }

    /** Digits in groups of three, or as in India: 1,23,456. */
    private static String grouped(String mark) {
        return "(?:[1-9]\\d{0,2}(?:%1$s\\d{3}){1,6}|[1-9]\\d?(?:%1$s\\d{2}){1,8}%1$s\\d{3})".formatted(mark);
    }

    /** Finds it between separators other than a bare comma. */
    private static Pattern entry(String form) {
        return Pattern.compile("(?<![^|;%1$s])(?:%2$s)(?=,?(?:$|[|;%1$s]))".formatted(PADDING, form));
    }
}
