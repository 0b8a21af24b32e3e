package org.tamberlane.campaign.file;

import java.text.Normalizer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.json.InvalidFieldException;

/**
 * Reads dollars as spreadsheets write them: {@code $1,234.50}, {@code 1.234,50} or {@code 1 234,5}. An amount such as
 * {@code 1,234} reads either way, so it follows the file's other amounts, or is refused.
 *
 * <p>A spreadsheet leaves as text what is no number in its locale, so one file can hold our points and its commas.
 */
public final class Amounts {
    private static final int MAX_LENGTH = 64;
    private static final String COST = "cost";
    private static final Pattern EXPORTED_TEXT = Pattern.compile("'\\d{1,10}\\.\\d{3,9}");
    private static final Pattern CURRENCY = Pattern.compile("(?i)^'|^(?:US\\$|USD|\\$) *| *(?:USD|\\$)$");
    private static final Pattern WITH_POINT = form("\\.", ",");
    private static final Pattern WITH_COMMA = form(",", ".");
    private static final Pattern THREE_DECIMALS = Pattern.compile("\\.\\d{3}");
    private static final Pattern GROUPING = Pattern.compile("[., '’]");

    private final boolean pointIsUsual;
    private boolean sawPoint;
    private boolean sawComma;

    /** Only this shows that a budget of 1.500 is not thousands. Other points may be an export's, which a spreadsheet left as text. */
    private boolean sawBudgetWithThreeDecimals;

    public Amounts(char separator) {
        // Spreadsheets separate with semicolons where the comma is the decimal mark.
        pointIsUsual = separator != ';';
    }

    /** A number has one kind of thousands mark, and none before an exponent. */
    private static Pattern form(String decimalMark, String thousandsMark) {
        String decimals = "(?:" + decimalMark + "\\d+)?";
        return Pattern.compile("\\d*" + decimals + "(?:[eE][+-]?\\d+)?|[1-9]\\d{0,2}([" + thousandsMark
                + " '’])\\d{3}(?:\\1\\d{3})*" + decimals);
    }

    static boolean isAmount(String cell) {
        return read(bare(cell), WITH_POINT, '.') != null || read(bare(cell), WITH_COMMA, ',') != null;
    }

    /** A point before three or more digits is a thousands mark to many spreadsheets, so such an amount goes out as text. */
    static String export(String amount) {
        return amount.indexOf('.') >= 0 && amount.length() - amount.indexOf('.') > 3 ? "'" + amount : amount;
    }

    void observe(String cell, String field) {
        if (isPlain(cell)) {
            sawPoint |= cell.contains(".");
            return;
        }
        String bare = bare(cell);
        boolean point = read(bare, WITH_POINT, '.') != null;
        boolean comma = read(bare, WITH_COMMA, ',') != null;
        sawPoint |= point && !comma;
        sawComma |= comma && !point;
        sawBudgetWithThreeDecimals |= point
                && !comma
                && !isPrice(field)
                && !cell.startsWith("'")
                && THREE_DECIMALS.matcher(bare).find();
    }

    /** The amount as a plain decimal, or the cell as it is if it is no amount. */
    String plain(String cell, String field) {
        if (EXPORTED_TEXT.matcher(cell).matches()) {
            return cell.substring(1);
        }
        if (isPlain(cell)) {
            return cell;
        }
        String bare = bare(cell);
        String byPoint = read(bare, WITH_POINT, '.');
        String byComma = read(bare, WITH_COMMA, ',');
        if (byPoint == null) {
            return byComma == null ? cell : byComma;
        }
        if (byComma == null || byComma.equals(byPoint)) {
            return byPoint;
        }
        // Prices often have three decimals and are seldom thousands, so no other cell can show that one is.
        boolean price = isPrice(field);
        if (sawComma && !sawPoint && (bare.contains(",") || !price)) {
            return byComma;
        }
        boolean pointIsShown = bare.contains(".")
                ? (price ? pointIsUsual || sawPoint : sawBudgetWithThreeDecimals)
                : pointIsUsual && sawPoint && !price;
        if (pointIsShown && !sawComma) {
            return byPoint;
        }
        throw new InvalidFieldException(
                field,
                "'" + cell + "' could mean " + byPoint + " or " + byComma
                        + "; write thousands with no separator, or three decimals after an apostrophe, as in '1.234");
    }

    /** For a file that is read in one pass, of amounts that are seldom thousands and may be negative. Earlier cells are the guide. */
    public String nextCost(String cell) {
        String sign = cell.startsWith("-") ? "-" : "";
        String amount = cell.substring(sign.length());
        observe(amount, COST);
        return sign + plain(amount, COST);
    }

    private static boolean isPrice(String field) {
        return field.equals(COST) || field.endsWith("_cpm");
    }

    /** Most amounts are digits with perhaps a point that can't be a thousands separator, and need no patterns. */
    private static boolean isPlain(String cell) {
        int point = cell.indexOf('.');
        for (int i = 0; i < cell.length(); i++) {
            if (i != point && (cell.charAt(i) < '0' || cell.charAt(i) > '9')) {
                return false;
            }
        }
        int decimals = cell.length() - point - 1;
        return cell.length() <= MAX_LENGTH && (point < 0 || (decimals != 0 && decimals != 3));
    }

    private static String bare(String cell) {
        return cell.length() > MAX_LENGTH
                ? ""
                : CURRENCY.matcher(Normalizer.normalize(cell, Normalizer.Form.NFKC))
                        .replaceAll("");
    }

    private static @Nullable String read(String bare, Pattern form, char decimalMark) {
        if (bare.isEmpty() || !form.matcher(bare).matches()) {
            return null;
        }
        return GROUPING.matcher(bare).replaceAll(mark -> mark.group().charAt(0) == decimalMark ? "." : "");
    }
}
