package org.tamberlane.campaign.meaning;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Knows UTF-8 that was read in another encoding, and then saved as UTF-8 again. */
final class Misreading {
    /** How Windows-1252 shows the bytes 80 to BF, which continue a character in UTF-8. */
    private static final String TAIL = "[\\x{80}-\\x{bf}€‚ƒ„…†‡ˆ‰Š‹ŒŽ‘’“”•–—˜™š›œžŸ]";

    private static final Pattern MISREAD_CHARACTER = Pattern.compile(
            "[ÂÃÄÅÆÈÎÏÐÑÒÕÖ×ØÙÚÛ]" + TAIL + "|[à-ï](?!(?<=[A-Za-z].)[®™©]{2})" + TAIL + "{2}|ð" + TAIL + "{3}");

    /** A lost character, a Latin letter misread in any text, or one misread as Mac Roman. */
    private static final Pattern SURELY_MISREAD =
            Pattern.compile("\\ufffd|ï¿½|\\p{Ll}[ÃĂ]|[a-z]Г|â€" + TAIL + "|\\p{L}√[º§∂ü©®†°≠≥∫±ß£]");

    /** The usual encodings of Windows, its console and the Mac, in which real text is hardly ever valid UTF-8 too. */
    private static final List<Charset> ALPHABETS =
            charsets("IBM437", "IBM850", "IBM852", "x-MacRoman", "windows-1250", "windows-1251");

    /** In these it often is, so they count only where a character stands inside a Latin word. */
    private static final List<Charset> EAST_ASIAN = charsets("GBK", "Shift_JIS", "EUC-KR", "Big5");

    private static final Pattern INSIDE_WORD = Pattern.compile("[A-Za-z]\\P{ASCII}++[a-z]");

    /** What real text becomes if it is valid UTF-8 by chance: another script joined to a Latin word. */
    private static final Pattern MIXED_WORD =
            Pattern.compile("[A-Za-z][^\\p{IsLatin}\\p{IsCommon}]|[^\\p{IsLatin}\\p{IsCommon}][A-Za-z]");

    /** What people write: a Latin letter, a sign, a Chinese character or a run of others. Chance gives lone rare ones. */
    private static final Pattern LIKELY_TEXT =
            Pattern.compile("[\\x{a0}-\\x{24f}\\x{1e00}-\\x{2bff}\\p{IsHan}\\p{IsEmoji}&&\\P{ASCII}]|\\P{ASCII}{2}");

    /** What a console makes of any accented letter: a piece of a box, or a symbol inside a word. */
    private static final Pattern STRAY_SYMBOL =
            Pattern.compile("[\\u2500-\\u2593]|[a-z][\\p{Sm}\\p{No}ⁿ&&\\P{ASCII}]++[a-z]");

    private Misreading() {}

    static boolean shows(String text) {
        if (Entries.isAscii(text)) {
            return false;
        }
        // A real text can hold such a run by chance, but then has other letters outside ASCII too.
        return Entries.isAscii(MISREAD_CHARACTER.matcher(text).replaceAll(""))
                || SURELY_MISREAD.matcher(text).find()
                || ALPHABETS.stream().anyMatch(charset -> isUtf8In(charset, text));
    }

    /** As {@link #shows}, for a name, which has no use for symbols as prose has. */
    static boolean showsInName(String name) {
        return !Entries.isAscii(name)
                && (shows(name)
                        || STRAY_SYMBOL.matcher(name).find()
                        || (INSIDE_WORD.matcher(name).find()
                                && EAST_ASIAN.stream().anyMatch(charset -> isUtf8In(charset, name))));
    }

    private static boolean isUtf8In(Charset charset, String text) {
        if (!charset.newEncoder().canEncode(text)) {
            return false;
        }
        String meant = new String(text.getBytes(charset), UTF_8);
        return meant.indexOf('\ufffd') < 0
                && LIKELY_TEXT.matcher(meant).find()
                && !MIXED_WORD.matcher(meant).find();
    }

    private static List<Charset> charsets(String... names) {
        return Stream.of(names).map(Charset::forName).toList();
    }
}
