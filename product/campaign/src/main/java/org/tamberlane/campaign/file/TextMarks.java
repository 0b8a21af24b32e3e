package org.tamberlane.campaign.file;

import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.json.InvalidFieldException;

/** Takes off what tells a spreadsheet that a value is text: an apostrophe, as in {@code '007}, or a formula, as in {@code ="007"}. */
public final class TextMarks {
    /** No valid entry is as long. */
    private static final int MAX_LENGTH = 2048;

    private static final Pattern MARKED =
            Pattern.compile("(?s)[\\h\\p{Cf}]*+((['‘’\"“=])(?:.*[^\\h\\p{Cf}])?)[\\h\\p{Cf}]*+");
    private static final Pattern DIGITS = Pattern.compile("\\d+");

    /** A place may start with an apostrophe, as 's-Hertogenbosch does, and a property is matched without its quotes. */
    private static final Set<String> LISTS_WITH_QUOTES =
            Set.of("cities", "regions", "properties", "blocked_properties");

    private TextMarks() {}

    /** The text of a formula that is nothing but text. Anything else stays as it is. */
    static String withoutFormula(String cell) {
        if (cell.length() < 3 || !cell.startsWith("=\"") || !cell.endsWith("\"")) {
            return cell;
        }
        String quoted = cell.substring(2, cell.length() - 1);
        return quoted.replace("\"\"", "").contains("\"") ? cell : quoted.replace("\"\"", "\"");
    }

    /** Whether {@link #remove} could change or refuse it. */
    static boolean mayHaveMark(String entry) {
        return marked(entry) != null;
    }

    /** An apostrophe is surely a mark only before what a spreadsheet would rewrite. */
    public static boolean hasApostrophe(String text) {
        return text.length() > 1
                && "'‘’".indexOf(text.charAt(0)) >= 0
                && (DIGITS.matcher(text.substring(1)).matches() || CampaignCells.isRewritten(text.substring(1)));
    }

    /** An entry of a list without its mark. */
    static String remove(String entry, Column column) {
        Matcher marked = marked(entry);
        if (marked == null) {
            return entry;
        }
        String text = withoutFormula(marked.group(1));
        if (!text.equals(marked.group(1))) {
            return text.strip();
        }
        if (hasApostrophe(text)) {
            return text.substring(1);
        }
        if (LISTS_WITH_QUOTES.contains(column.field())) {
            return entry;
        }
        throw new InvalidFieldException(
                column.path(),
                "has the entry " + entry + ", whose " + marked.group(2) + " could be a spreadsheet's mark for text; "
                        + "leave it out, or write the list as JSON if it is meant as it stands");
    }

    private static @Nullable Matcher marked(String entry) {
        if (entry.isEmpty() || entry.length() > MAX_LENGTH || Character.isLetterOrDigit(entry.charAt(0))) {
            return null;
        }
        Matcher marked = MARKED.matcher(entry);
        return marked.matches() ? marked : null;
    }
}
