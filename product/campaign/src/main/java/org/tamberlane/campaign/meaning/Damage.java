package org.tamberlane.campaign.meaning;

import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Knows text that a spreadsheet or a wrong encoding has damaged. Each answer reads on from a field's name. */
public final class Damage {
    /** The word before the code of a LibreOffice error, in each of its languages, or as an encoding that lacked it left it. */
    private static final String ERROR_WORD =
            "(?iu:err\\p{L}*|eroare|fehler|fout|fel|fejl|feil|villa|virhe|viga|klaida|kļūda|hiba"
                    + "|chyba|błąd|blad|greška|napaka|hata|galat|ralat|lỗi|ошибка|помилка|памылка|грешка|σφάλμα|エラー|错误|錯誤|오류|שגיאה|خطأ"
                    + "|\\p{L}*\\?[\\p{L}?]*)";

    /** As in #N/A, #NV, #BEZUG!, #Name?, ##### and Err:502. Each language has its own. */
    private static final Pattern ERROR_VALUE = Pattern.compile(
            "#[¡¿]?[\\p{Lu}?][\\p{Lu}/0_. ?]*!?|#N/A\\b.*|#(?:Error|Fehler|Erreur|Deleted|Name\\?|(?:Num|Type|Size|Div/0)!)|#{2,}|"
                    + ERROR_WORD + "\\h?[:：]\\h?\\d{3}");

    /** Ids are often put in lower case before they are sent, and none is a hashtag or a bare word for an error. */
    private static final Pattern ERROR_FOR_ID =
            Pattern.compile(ERROR_VALUE + "|err(?:or)?|loading\\.{3}", Pattern.CASE_INSENSITIVE);

    /** In place of a character that an encoding lacked. In a URL it may start the query. */
    private static final Pattern QUESTION_MARK = Pattern.compile("[^/=?]*+\\?[^=]*+");

    private static final Pattern ROUNDED_NUMBER = Pattern.compile("\\d(?:[.,]\\d+)?E\\+\\d+");
    /** How a program prints a whole number that it has read as a float. */
    private static final Pattern FLOAT = Pattern.compile("(?i)-?(?:\\d+\\.0+|\\d\\.\\d+E\\d+|" + ROUNDED_NUMBER + ")");

    private static final Set<String> PLACEHOLDERS = Set.of(
            "n/a",
            "n.a.",
            "na",
            "nan",
            "null",
            "(null)",
            "nil",
            "none",
            "undefined",
            "true",
            "false",
            "0",
            "-",
            "--",
            "–",
            "—",
            "?",
            "tbd",
            "todo",
            "loading",
            "pending",
            "error",
            "(blank)",
            "(empty)");

    private static final int LONGEST_PLACEHOLDER = "undefined".length();

    /** Spelt just so, these are also places or ids. */
    private static final Set<String> REAL_NAMES = Set.of("NA", "Nan", "None", "0", "true", "false");

    private static final String ERROR = "is a spreadsheet's error value; mend the formula";
    private static final String ROUNDED =
            "is a number that a spreadsheet has rounded; format the cell as text and enter it again";
    private static final String GARBLED =
            "is garbled, as UTF-8 is when read in another encoding; open the file as UTF-8";
    private static final String MISSING = "stands for a missing value; to give none, leave it empty";

    private Damage() {}

    /** For an id that must match exactly, in any kind of file. Since a real one could look so, its reader offers a way out. */
    public static @Nullable String ofId(String id) {
        // A list has millions, so few of them may reach a pattern.
        boolean mayBeError =
                id.startsWith("#") || id.indexOf(':') > 0 || id.endsWith(".") || id.length() <= "error".length();
        if (mayBeError && ERROR_FOR_ID.matcher(id).matches()) {
            return ERROR;
        }
        return (id.indexOf('.') > 0 || id.indexOf('+') > 0) && FLOAT.matcher(id).matches() ? ROUNDED : null;
    }

    /** For a model's key, which is an id and must also be what a campaign's list can hold. */
    public static @Nullable String ofKey(String key) {
        String damage = ofId(key);
        return damage != null ? damage : ofEntry(key);
    }

    /** For an entry of a list, or another value that fills a cell. */
    static @Nullable String ofCell(String text) {
        if ((text.startsWith("#") || text.indexOf(':') > 0 || text.indexOf('：') > 0)
                && ERROR_VALUE.matcher(text).matches()) {
            return ERROR;
        }
        if (text.indexOf('+') > 0 && ROUNDED_NUMBER.matcher(text).matches()) {
            return ROUNDED;
        }
        if (text.endsWith("...") || text.endsWith("…")) {
            return "ends in dots, as a cell does that is still loading or was cut short";
        }
        return Misreading.showsInName(text) ? GARBLED : null;
    }

    /** For an entry of any list. */
    static @Nullable String ofEntry(String text) {
        String damage = ofCell(text);
        if (damage != null) {
            return damage;
        }
        if (isPlaceholder(text) && !REAL_NAMES.contains(text)) {
            return MISSING;
        }
        return text.indexOf('?') >= 0 && QUESTION_MARK.matcher(text).matches()
                ? "has a question mark, as where a character was lost; save the file as UTF-8"
                : null;
    }

    /** For a list whose values are never such words. */
    static @Nullable String ofPlaceholder(String text) {
        return isPlaceholder(text) ? MISSING : null;
    }

    private static boolean isPlaceholder(String text) {
        return text.length() <= LONGEST_PLACEHOLDER && PLACEHOLDERS.contains(text.toLowerCase(Locale.ROOT));
    }

    static @Nullable String ofText(String text) {
        return Misreading.shows(text) ? GARBLED : null;
    }
}
