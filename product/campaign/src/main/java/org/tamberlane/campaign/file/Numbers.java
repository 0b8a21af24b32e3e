package org.tamberlane.campaign.file;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.text.Normalizer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.json.InvalidFieldException;

/**
 * Reads the numbers of any imported file as spreadsheets and programs write them: {@code $1,234.50}, {@code 1.234,50} or {@code 1 234,5}. An amount such as
 * {@code 1,234} reads either way, so it follows the file's other amounts, or is refused.
 *
 * <p>A spreadsheet leaves as text what is no number in its locale, so one file can hold our points and its commas.
 */
public final class Numbers {
    /**
     * An amount of money.
     *
     * @param number a plain decimal, or the cell as it is if it is no amount
     * @param mark what stands for its currency, or is empty
     */
    public record Amount(String number, String mark) {}

    private static final int MAX_LENGTH = 64;
    private static final String COST = "cost";
    private static final String DOLLARS = "USD";
    private static final Pattern EXPORTED_TEXT = Pattern.compile("'\\d{1,10}\\.\\d{3,9}");
    private static final String MARK = "([\\p{L}\\p{Sc}]{1,4}+(?:\\.(?!\\d))?)";
    private static final Pattern MARKED = Pattern.compile("'?(?:%1$s *+)?(.*?\\d)(?: *+%1$s)?".formatted(MARK));

    /** As in -$1, $-1, 1- and ($1), with what stands around the sign as the groups. */
    private static final Pattern NEGATIVE = Pattern.compile("([^\\d(]*?)[-−]\\h?(.+)|\\((.+)\\)|(.+)-");

    /** Three zeros could be thousands. */
    private static final Pattern WHOLE = Pattern.compile("(\\d{1,18})(?:[.,](?:0{1,2}|0{4,}))?");

    private static final Pattern ZERO_DECIMALS = Pattern.compile("(?<=^\\d{1,18})\\.0+$");

    /** A double holds no more, so further digits are the noise of its arithmetic. */
    private static final MathContext TRUE_DIGITS = new MathContext(15);

    /** Money has as many, so none of them is taken for noise. */
    private static final int EXACT_DECIMALS = 9;

    private static final Pattern CURRENCY_CODE = Pattern.compile("[A-Za-z]{3}");
    private static final Pattern WITH_POINT = form("\\.", ",");
    private static final Pattern WITH_COMMA = form(",", ".");
    private static final Pattern THREE_DECIMALS = Pattern.compile("\\.\\d{3}");
    private static final Pattern GROUPING = Pattern.compile("[., '’]");

    private final boolean pointIsUsual;
    private boolean sawPoint;
    private boolean sawComma;

    /** Only this shows that a budget of 1.500 is not thousands. Other points may be an export's, which a spreadsheet left as text. */
    private boolean sawBudgetWithThreeDecimals;

    public Numbers(char separator) {
        // Spreadsheets separate with semicolons where the comma is the decimal mark.
        pointIsUsual = separator != ';';
    }

    /** A number has one kind of thousands mark, and none before an exponent. */
    private static Pattern form(String decimalMark, String thousandsMark) {
        String decimals = "(?:" + decimalMark + "\\d+)?";
        return Pattern.compile("\\d*" + decimals + "(?:[eE][+-]?\\d+)?|[1-9]\\d{0,2}([" + thousandsMark
                + " '’])\\d{3}(?:\\1\\d{3})*" + decimals);
    }

    /** In any currency. */
    public static boolean isAmount(String cell) {
        String bare = split(cell).number;
        return read(bare, WITH_POINT, '.') != null || read(bare, WITH_COMMA, ',') != null;
    }

    static boolean isDollars(String cell) {
        return isAmount(cell) && CurrencyMarks.fits(split(cell).mark, DOLLARS);
    }

    /** For a number under a thousand, in which a comma can only be the decimal mark. It stays text if it is no number. */
    public static String small(String cell) {
        String number =
                withoutNoise(Normalizer.normalize(cell, Normalizer.Form.NFKC).replace(',', '.'));
        return number.endsWith("0") ? ZERO_DECIMALS.matcher(number).replaceFirst("") : number;
    }

    /** Anything else stays text, which validation then refuses by name. */
    public static JsonNode whole(String cell) {
        Matcher number = WHOLE.matcher(cell);
        return number.matches() ? LongNode.valueOf(Long.parseLong(number.group(1))) : TextNode.valueOf(cell);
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
        String bare = split(cell).number;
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

    /** The amount as a plain decimal, or the cell as it is if it is no amount of dollars. */
    String dollars(String cell, String field) {
        Amount amount = amount(cell, field);
        return CurrencyMarks.fits(amount.mark, DOLLARS) ? amount.number : cell;
    }

    private Amount amount(String cell, String field) {
        if (EXPORTED_TEXT.matcher(cell).matches()) {
            return new Amount(cell.substring(1), "");
        }
        if (isPlain(cell)) {
            return new Amount(withoutNoise(cell), "");
        }
        Amount marked = split(cell);
        String number = plain(marked.number, cell, field);
        return number == null ? new Amount(cell, "") : new Amount(withoutNoise(number), marked.mark);
    }

    private @Nullable String plain(String bare, String cell, String field) {
        String byPoint = read(bare, WITH_POINT, '.');
        String byComma = read(bare, WITH_COMMA, ',');
        if (byPoint == null) {
            return byComma;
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
    public Amount nextCost(String cell) {
        String unsigned = withoutMinus(cell);
        observe(unsigned, COST);
        Amount amount = amount(unsigned, COST);
        return unsigned.equals(cell)
                ? amount
                : new Amount(isAmount(unsigned) ? "-" + amount.number : cell, amount.mark);
    }

    public static String withoutMinus(String cell) {
        return isPlain(cell)
                        || cell.length() > MAX_LENGTH
                        || !NEGATIVE.matcher(cell).matches()
                ? cell
                : NEGATIVE.matcher(cell).replaceFirst("$1$2$3$4");
    }

    private static String withoutNoise(String number) {
        if (number.length() <= TRUE_DIGITS.getPrecision() || number.length() > MAX_LENGTH) {
            return number;
        }
        try {
            var exact = new BigDecimal(number).stripTrailingZeros();
            return exact.scale() > EXACT_DECIMALS && exact.scale() <= MAX_LENGTH
                    ? exact.round(TRUE_DIGITS).stripTrailingZeros().toPlainString()
                    : number;
        } catch (NumberFormatException | ArithmeticException _) {
            return number;
        }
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

    /** Takes the currency's mark off a number whose own marks are yet to be read. */
    private static Amount split(String cell) {
        Matcher marked =
                MARKED.matcher(cell.length() > MAX_LENGTH ? "" : Normalizer.normalize(cell, Normalizer.Form.NFKC));
        if (!marked.matches()) {
            return new Amount("", "");
        }
        String before = marked.group(1);
        String after = marked.group(3);
        if (before == null || after == null) {
            return new Amount(marked.group(2), before != null ? before : after != null ? after : "");
        }
        // As in $1.00 USD.
        boolean agree = CURRENCY_CODE.matcher(after).matches() && CurrencyMarks.fits(before, after);
        return new Amount(agree ? marked.group(2) : "", after);
    }

    private static @Nullable String read(String bare, Pattern form, char decimalMark) {
        if (bare.isEmpty() || !form.matcher(bare).matches()) {
            return null;
        }
        return GROUPING.matcher(bare).replaceAll(mark -> mark.group().charAt(0) == decimalMark ? "." : "");
    }
}
