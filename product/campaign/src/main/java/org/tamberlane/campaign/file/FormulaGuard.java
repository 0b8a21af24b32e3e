package org.tamberlane.campaign.file;

/**
 * Keeps a spreadsheet from running a cell as a formula, by putting an apostrophe first. Text that already looks guarded
 * gets one too, so removing the guard always gives back the text.
 */
public final class FormulaGuard {
    private static final String FORMULA_STARTS = "=+-@\t\r\n＝＋－＠";

    private FormulaGuard() {}

    public static String add(String text) {
        return needsGuard(text) ? "'" + text : text;
    }

    /** A formula with no guard is a real one, and stands for its text if it is no more than that. */
    public static String remove(String cell) {
        return cell.startsWith("'") && needsGuard(cell) ? cell.substring(1) : TextMarks.withoutFormula(cell);
    }

    public static String mark(String text) {
        return "=\"" + text.replace("\"", "\"\"") + "\"";
    }

    /** Whether it is written as in {@code ="007"}, which says that the text is meant as it stands. */
    public static boolean isMarked(String cell) {
        return !TextMarks.withoutFormula(cell).equals(cell);
    }

    private static boolean needsGuard(String text) {
        int first = 0;
        while (first < text.length() && (text.charAt(first) == '\'' || text.charAt(first) == ' ')) {
            first++;
        }
        return first < text.length() && FORMULA_STARTS.indexOf(text.charAt(first)) >= 0;
    }
}
