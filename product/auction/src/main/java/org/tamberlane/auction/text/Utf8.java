package org.tamberlane.auction.text;

/** Single characters as words of UTF-8, the first byte lowest. The JDK's coders would make garbage of each. */
public final class Utf8 {
    private Utf8() {}

    public static int length(int codePoint) {
        return codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
    }

    public static long encode(int codePoint) {
        int length = length(codePoint);
        long word = 0;
        int rest = codePoint;
        for (int i = 1; i < length; i++, rest >>>= 6) {
            word = word << Byte.SIZE | 0x80 | (rest & 0x3f);
        }
        return length == 1 ? codePoint : word << Byte.SIZE | (0xff00 >> length & 0xff) | rest;
    }

    /** The character that the word starts with, or -1 if it starts with none. */
    public static int decode(long word) {
        int length = Integer.numberOfLeadingZeros(~((int) word << 24));
        int codePoint = (int) word & (0x7f >> length);
        for (int i = 1; i < Math.min(length, 4); i++) {
            codePoint = codePoint << 6 | ((int) (word >>> (Byte.SIZE * i)) & 0x3f);
        }
        boolean valid = codePoint <= Character.MAX_CODE_POINT
                && Character.getType(codePoint) != Character.SURROGATE
                && encode(codePoint) == (word & ~(-1L << (Byte.SIZE * length(codePoint))));
        return valid ? codePoint : -1;
    }
}
