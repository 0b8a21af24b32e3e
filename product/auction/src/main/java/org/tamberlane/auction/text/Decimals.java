package org.tamberlane.auction.text;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads decimal numbers exactly, as whole counts of a small unit. */
public final class Decimals {
    public static final long NOT_A_NUMBER = Long.MIN_VALUE;

    /** Larger magnitudes read as this. */
    public static final long MAX = 1_000_000_000_000_000_000L;

    private static final Pattern SHORT_NUMBER = Pattern.compile("[0-9.]{1,60}(?:[eE][+-]?0*[0-9]{1,2})?");
    private static final int MAX_DIGITS = 18;
    private static final int MAX_TEXT_LENGTH = 400;

    private static final int MAX_SHORT_DECIMALS = 9;
    private static final long[] POWERS_OF_TEN = LongStream.iterate(1, power -> power * 10)
            .limit(MAX_SHORT_DECIMALS + 1)
            .toArray();

    private Decimals() {}

    /** The number times ten to the power of {@code decimals}, rounded up or down. */
    public static long scaled(Text text, int decimals, boolean roundUp) {
        int length = text.length();
        if (length > 0 && length <= Long.BYTES && decimals <= MAX_SHORT_DECIMALS) {
            long word = text.word(0);
            int whole = Words.leadingDigits(word);
            if (whole == length) {
                return Words.decimal(word, length) * POWERS_OF_TEN[decimals];
            }
            int places = length - whole - 1;
            long beforePoint = (1L << (Byte.SIZE * whole)) - 1;
            long digits = (word & beforePoint) | (word >>> Byte.SIZE & ~beforePoint);
            if (whole > 0 && text.at(whole) == '.' && places <= decimals && Words.leadingDigits(digits) == length - 1) {
                return Words.decimal(digits, length - 1) * POWERS_OF_TEN[decimals - places];
            }
        }
        return scaledDigitByDigit(text, decimals, roundUp);
    }

    /** As {@link #scaled} does for the double's shortest spelling, so that 0.1, which is a little more, does not round up. */
    public static long scaledUp(double value, int decimals) {
        double scale = (double) POWERS_OF_TEN[decimals];
        long nearest = Math.clamp(Math.round(value * scale), -MAX, MAX - 1);
        return nearest / scale < value ? nearest + 1 : nearest;
    }

    private static long scaledDigitByDigit(Text text, int decimals, boolean roundUp) {
        int first = !text.isEmpty() && text.at(0) == '-' ? 1 : 0;
        int point = text.find('.', 0);
        if (point == first || point + decimals > MAX_DIGITS) {
            return scaledInAnyNotation(text, decimals, roundUp);
        }
        long value = 0;
        boolean inexact = false;
        for (int i = first; i < Math.max(text.length(), point + decimals + 1); i++) {
            if (i == point) {
                continue;
            }
            int digit = i < text.length() ? text.at(i) - '0' : 0;
            if (digit < 0 || digit > 9) {
                return scaledInAnyNotation(text, decimals, roundUp);
            } else if (i <= point + decimals) {
                value = value * 10 + digit;
            } else {
                inexact |= digit != 0;
            }
        }
        return first == 0 ? value + (inexact && roundUp ? 1 : 0) : -value - (inexact && !roundUp ? 1 : 0);
    }

    /** For a JSON number. */
    public static boolean hasPointOrExponent(Text number) {
        for (int i = 0; i < number.length(); i++) {
            if (number.at(i) < '0' || number.at(i) > '9') {
                return true;
            }
        }
        return false;
    }

    /** Null unless a JSON number is whole, and as short as an id. */
    public static @Nullable String digitsIfWhole(Text number) {
        String written = number.toString();
        if (!SHORT_NUMBER.matcher(written).matches()) {
            return null;
        }
        BigDecimal value = new BigDecimal(written).stripTrailingZeros();
        return value.scale() <= 0 ? value.toPlainString() : null;
    }

    /** Allocates, so it is kept for plus signs, exponents and spaces. */
    private static long scaledInAnyNotation(Text text, int decimals, boolean roundUp) {
        if (text.length() > MAX_TEXT_LENGTH) {
            return NOT_A_NUMBER;
        }
        BigDecimal number;
        try {
            number = new BigDecimal(text.toString().strip());
        } catch (NumberFormatException e) {
            return NOT_A_NUMBER;
        }
        // Rescaling takes time in proportion to the exponent, so extremes are settled first.
        long wholeDigits = (long) number.precision() - number.scale() + decimals;
        if (number.signum() == 0 || wholeDigits > MAX_DIGITS) {
            return number.signum() * MAX;
        }
        BigDecimal scaled = wholeDigits < 0 ? BigDecimal.valueOf(number.signum(), 1) : number.movePointRight(decimals);
        return scaled.setScale(0, roundUp ? RoundingMode.CEILING : RoundingMode.FLOOR)
                .longValueExact();
    }
}
