package org.tamberlane.campaign;

/** Three-letter currency codes as numbers, which tokens and win rows store. The dollar's is 0. */
public final class Currencies {
    public static final int USD = 0;

    /** Stands for text that is no code. It never has a rate. */
    public static final int UNKNOWN = -1;

    private static final int LETTER_BITS = 5;
    private static final int LETTER_MASK = (1 << LETTER_BITS) - 1;
    private static final int USD_LETTERS = letters('U', 'S', 'D');

    private Currencies() {}

    /** Of letters in either case. */
    public static int of(int first, int second, int third) {
        return isLetter(first) && isLetter(second) && isLetter(third)
                ? letters(first, second, third) ^ USD_LETTERS
                : UNKNOWN;
    }

    public static int of(String code) {
        return code.length() == 3 ? of(code.charAt(0), code.charAt(1), code.charAt(2)) : UNKNOWN;
    }

    /** Whether it is three capital letters, as settings and rates name a currency. */
    public static boolean isCode(String text) {
        return of(text) != UNKNOWN && code(of(text)).equals(text);
    }

    public static String code(int currency) {
        int letters = currency ^ USD_LETTERS;
        return new String(
                new char[] {letter(letters >> (2 * LETTER_BITS)), letter(letters >> LETTER_BITS), letter(letters)});
    }

    private static boolean isLetter(int character) {
        return (character | 0x20) >= 'a' && (character | 0x20) <= 'z';
    }

    private static int letters(int first, int second, int third) {
        return (first & LETTER_MASK) << (2 * LETTER_BITS)
                | (second & LETTER_MASK) << LETTER_BITS
                | (third & LETTER_MASK);
    }

    private static char letter(int bits) {
        return (char) ('A' - 1 + (bits & LETTER_MASK));
    }
}
