package org.tamberlane.campaign;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Pattern;

/** A number from 0 to 1 by which a price is multiplied. */
public record Factor(int millionths) {
    public static final Factor ONE = new Factor(1_000_000);

    private static final int DECIMALS = 6;
    private static final Pattern NUMBER = Pattern.compile("(\\d{1,9}(\\.\\d{0,60})?|\\.\\d{1,60})([eE][+-]?\\d{1,3})?");

    /**
     * Reads a decimal number, to the nearest millionth.
     *
     * @throws IllegalArgumentException if it is no number from 0 to 1
     */
    public static Factor parse(String text) {
        BigDecimal number = NUMBER.matcher(text).matches() ? new BigDecimal(text) : BigDecimal.TWO;
        if (number.compareTo(BigDecimal.ONE) > 0) {
            throw new IllegalArgumentException("must be a number from 0 to 1, such as 0.5");
        }
        return new Factor(number.setScale(DECIMALS, RoundingMode.HALF_EVEN)
                .unscaledValue()
                .intValueExact());
    }

    @Override
    public String toString() {
        return BigDecimal.valueOf(millionths, DECIMALS).stripTrailingZeros().toPlainString();
    }
}
