package org.tamberlane.auction.privacy;

/** Reads lists of vendors out of {@link Bits}. Each method reads a whole list, and says whether it has the vendor. */
final class VendorLists {
    /** How a list is written. In each, a flag chooses between a bit for every vendor and ranges of them. */
    enum Coding {
        /** The highest id, the flag, and ranges of 16-bit ids. The TCF's, which the IAB's encoders write for Canada too. */
        FIXED,
        /** The flag, and then Fibonacci ranges, or a length and bits. The GPP specification's {@code OptimizedRange}. */
        FIBONACCI,
        /** The highest id, the flag, and Fibonacci ranges. The IAB's libraries implement {@code OptimizedRange} so. */
        FIBONACCI_AFTER_HIGHEST
    }

    private static final int ID_BITS = 16;
    private static final int UNSTATED = -1;

    private final Bits bits;
    private boolean empty;

    VendorLists(Bits bits) {
        this.bits = bits;
    }

    boolean include(int vendorId) {
        return include(vendorId, Coding.FIXED);
    }

    boolean include(int vendorId, Coding coding) {
        boolean included;
        if (coding == Coding.FIBONACCI) {
            included = bits.flag()
                    ? fibonacciRangesInclude(vendorId, UNSTATED)
                    : bitsInclude(vendorId, bits.read(ID_BITS), true);
        } else {
            int highest = bits.read(ID_BITS);
            if (!bits.flag()) {
                included = bitsInclude(vendorId, highest, coding != Coding.FIXED);
            } else {
                included = coding == Coding.FIXED
                        ? rangesInclude(vendorId, highest)
                        : fibonacciRangesInclude(vendorId, highest);
            }
        }
        return included;
    }

    /** Whether the list last read had room for no vendor. */
    boolean wasEmpty() {
        return empty;
    }

    boolean rangesInclude(int vendorId, int highest) {
        empty = highest == 0;
        boolean included = false;
        for (int ranges = bits.read(12); ranges > 0 && bits.isSound(); ranges--) {
            boolean several = bits.flag();
            int first = bits.read(ID_BITS);
            int last = several ? bits.read(ID_BITS) : first;
            bits.require(first >= 1 && first <= last && last <= highest);
            included |= vendorId >= first && vendorId <= last;
        }
        return included;
    }

    /** Each number is the distance from the one before. */
    private boolean fibonacciRangesInclude(int vendorId, int highest) {
        boolean included = false;
        int last = 0;
        for (int ranges = bits.read(12); ranges > 0 && bits.isSound(); ranges--) {
            boolean several = bits.flag();
            int first = last + bits.fibonacci();
            last = several ? first + bits.fibonacci() : first;
            bits.require(last < 1 << ID_BITS);
            included |= vendorId >= first && vendorId <= last;
        }
        bits.require(highest == UNSTATED || last == highest);
        empty = last == 0;
        return included;
    }

    /** Where the coding is in doubt, a list must end with its last vendor, which a misreading seldom does. */
    private boolean bitsInclude(int vendorId, int highest, boolean endsWithVendor) {
        empty = highest == 0;
        boolean included = vendorId >= 1 && vendorId <= highest && bits.flagAhead(vendorId - 1);
        bits.require(!endsWithVendor || empty || bits.flagAhead(highest - 1));
        bits.skip(highest);
        return included;
    }
}
