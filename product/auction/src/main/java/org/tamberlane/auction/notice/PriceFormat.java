package org.tamberlane.auction.notice;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Base64;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How an exchange tells us the clearing price. Safe to share between threads.
 *
 * @param macro the text that the exchange replaces in a notice URL
 * @param cipher the keys of an exchange that encrypts prices as Google does, or null for plain numbers
 * @param verificationMacro the text that the exchange replaces to tell its scanner's call from a real one, or null
 */
public record PriceFormat(
        String macro,
        PriceUnit unit,
        @Nullable PriceCipher cipher,
        @Nullable String verificationMacro) {
    /** No real price reaches $1 M per thousand, and refusing more keeps sums of prices far from overflow. */
    public static final long MAX_CPM_NANO_USD = 1_000_000_000_000_000L;

    /** A test rendering, which neither charges nor uses up the bid. */
    public static final long AUDIT = -1;

    // Real wins, at a price that we don't know.
    public static final long EMPTY = -2;
    public static final long UNEXPANDED = -3;
    public static final long UNREADABLE = -4;

    private static final Pattern MACRO = Pattern.compile("[!-~&&[^\"\\\\&<>#]]{1,64}");
    private static final Pattern DECIMAL = Pattern.compile("\\+?([0-9.]+)(?:[eE]([+-]?0*[0-9]{1,3}))?");

    /** Digits and points in base64. */
    private static final Pattern BASE64 = Pattern.compile("[L-O][A-Za-z0-9]+={0,2}");
    /** OpenRTB's other macros, its encodings but base64, and Google's encrypted price. */
    private static final Pattern NO_PLAIN_PRICE = Pattern.compile(
            "(?i)\\$\\{AUCTION_(PRICE:(?!B64}).*|(BID_|IMP_|SEAT_|AD_)?ID|CURRENCY|MBR|LOSS|MIN_TO_WIN|MULTIPLIER|IMP_TS)}"
                    + "|%%WINNING_PRICE(_ESC)?%%");
    /** Anything else is a real call, since taking one for a scan would lose a win. */
    private static final Pattern SCAN = Pattern.compile("(?i)-?1|true|yes|audit");

    // The bits of the terms.
    private static final int STATED = 1;
    private static final int ENCRYPTED = 2;
    private static final int MARKS_SCANS = 4;
    private static final int UNIT_SHIFT = 3;

    public static final PriceFormat STANDARD = new PriceFormat("${AUCTION_PRICE}", PriceUnit.CPM, null);

    public PriceFormat {
        if (!MACRO.matcher(macro).matches()) {
            throw new IllegalArgumentException(
                    "a price macro is 1 to 64 printable ASCII characters, without spaces or any of \" \\ & < > #");
        }
        if (cipher == null && NO_PLAIN_PRICE.matcher(macro).matches()) {
            throw new IllegalArgumentException("price_macro " + macro
                    + " gives no price that can be read, so every win would be charged at its bid;"
                    + " name the exchange's plain macro, or set price_encryption if it uses Google's scheme");
        }
        if (verificationMacro != null && !MACRO.matcher(verificationMacro).matches()) {
            throw new IllegalArgumentException("a verification macro takes the same characters as a price macro");
        }
    }

    public PriceFormat(String macro, PriceUnit unit, @Nullable PriceCipher cipher) {
        this(macro, unit, cipher, null);
    }

    /** All that says how a notice is read, but for the keys, as a number above zero for a token to carry. */
    public int terms() {
        return unit.ordinal() << UNIT_SHIFT
                | (verificationMacro == null ? 0 : MARKS_SCANS)
                | (cipher == null ? 0 : ENCRYPTED)
                | STATED;
    }

    /** The format of a bid that was made under those {@link #terms}, with this one's keys. */
    public PriceFormat under(int terms) {
        return terms == terms()
                ? this
                : new PriceFormat(
                        cipher == null ? macro : STANDARD.macro,
                        PriceUnit.values()[terms >> UNIT_SHIFT],
                        (terms & ENCRYPTED) == 0 ? null : Objects.requireNonNullElse(cipher, PriceCipher.KEYLESS),
                        (terms & MARKS_SCANS) == 0 ? null : macro);
    }

    /** Whether the text in the verification macro's place says that a scanner made the call. */
    public boolean marksScan(byte[] url, int from, int to) {
        return verificationMacro != null
                && from < to
                && SCAN.matcher(MacroText.decode(url, from, to)).matches();
    }

    /**
     * Reads the text that stands in the macro's place, as it came in the URL. Returns the clearing price in nano-dollars
     * per thousand impressions, or one of the negative constants.
     */
    public long read(byte[] url, int from, int to) {
        if (cipher == null && from < to && MacroText.isPlain(url, from, to)) {
            return cpmNanoUsd(url, from, to, 0);
        }
        String text = MacroText.decode(url, from, to);
        if (text.isEmpty()) {
            return EMPTY;
        }
        if (text.equalsIgnoreCase("AUDIT")) {
            return AUDIT;
        }
        if (text.equals(macro) || text.startsWith("${")) {
            return UNEXPANDED;
        }
        Matcher decimal = DECIMAL.matcher(cipher == null ? withoutBase64(text) : Long.toString(cipher.decrypt(text)));
        if (!decimal.matches()) {
            return UNREADABLE;
        }
        byte[] digits = decimal.group(1).getBytes(US_ASCII);
        return cpmNanoUsd(digits, 0, digits.length, decimal.start(2) < 0 ? 0 : Integer.parseInt(decimal.group(2)));
    }

    /** Undoes the encoding of {@code ${AUCTION_PRICE:B64}}. A short price without its padding looks like a word, such as NA, so the macro must ask for it. */
    private String withoutBase64(String text) {
        try {
            return (text.length() >= 4 || macro.toUpperCase(Locale.ROOT).contains("B64"))
                            && BASE64.matcher(text).matches()
                    ? new String(Base64.getDecoder().decode(text), US_ASCII)
                    : text;
        } catch (IllegalArgumentException _) {
            return text;
        }
    }

    /** Of digits and points, times a power of ten. A half is rounded up. */
    private long cpmNanoUsd(byte[] text, int from, int to, int exponent) {
        int point = to;
        for (int at = from; at < to; at++) {
            if (text[at] == '.') {
                if (point < to || to - from == 1) {
                    return UNREADABLE;
                }
                point = at;
            }
        }
        long tenths = 0;
        int at = from;
        for (int left = point - from + exponent + unit.decimalsToCpmNanoUsd; left >= 0; left--, at++) {
            at += at == point ? 1 : 0;
            tenths = Math.min(10 * tenths + (at < to ? text[at] - '0' : 0), 100 * MAX_CPM_NANO_USD);
        }
        long price = (tenths + 5) / 10;
        return price > MAX_CPM_NANO_USD ? UNREADABLE : price;
    }
}
