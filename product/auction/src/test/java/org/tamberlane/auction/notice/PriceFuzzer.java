package org.tamberlane.auction.notice;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Set;

/** A Jazzer target for the text that exchanges put in a notice's macros. */
public final class PriceFuzzer {
    static final PriceCipher GOOGLE_EXAMPLE_KEYS = new PriceCipher(
            "skU7Ax_NL5pPAFyKdkfZjZz2-VhIN8bjj1rVFOaJ_5o=", "arO23ykdNqUQ5LEoQ0FVmPkBd7xB5CO89PDZlSjpFxo=");

    private static final PriceFormat ENCRYPTED =
            new PriceFormat("%%WINNING_PRICE%%", PriceUnit.IMPRESSION_MICROS, GOOGLE_EXAMPLE_KEYS);
    private static final Set<Long> SIGNED_CPM_NANO_USD = Set.of(100_000_000L, 1_900_000_000L, 2_700_000_000L);

    private PriceFuzzer() {}

    public static void fuzzerTestOneInput(byte[] input) {
        String text = MacroText.decode(input, 0, input.length);
        for (PriceUnit unit : PriceUnit.values()) {
            long price = new PriceFormat("${AUCTION_PRICE}", unit, null).read(input, 0, input.length);
            require(Math.max(price, -1) == expected(text, unit), "a price was misread");
        }
        long decrypted = ENCRYPTED.read(input, 0, input.length);
        require(decrypted < 0 || SIGNED_CPM_NANO_USD.contains(decrypted), "a price that was never signed was accepted");
        require(
                LossReason.meansLost(input, 0, input.length) == text.matches("0{0,8}[1-9][0-9]{0,8}"),
                "a loss was misread");
    }

    /** -1 for anything but a price. */
    private static long expected(String text, PriceUnit unit) {
        if (!text.matches("\\+?([0-9]+\\.?[0-9]*|\\.[0-9]+)([eE][+-]?0*[0-9]{1,3})?")) {
            return -1;
        }
        BigDecimal price =
                new BigDecimal(text).movePointRight(unit.decimalsToCpmNanoUsd).setScale(0, RoundingMode.HALF_UP);
        return price.compareTo(BigDecimal.valueOf(PriceFormat.MAX_CPM_NANO_USD)) > 0 ? -1 : price.longValueExact();
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw new AssertionError(problem);
        }
    }
}
