package org.tamberlane.auction.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DecimalsTest {
    private static final String CHARACTERS = "01234567890123456789...:/";

    @Test
    void agreesWithBigDecimal() {
        var random = new Random(1);
        for (int i = 0; i < 50_000; i++) {
            var text = new StringBuilder();
            random.ints(1 + random.nextInt(9), 0, CHARACTERS.length()).forEach(c -> text.append(CHARACTERS.charAt(c)));
            int decimals = random.nextInt(10);
            RoundingMode mode = random.nextBoolean() ? RoundingMode.CEILING : RoundingMode.FLOOR;

            assertThat(Decimals.scaled(Text.of(text.toString()), decimals, mode == RoundingMode.CEILING))
                    .as("%s to %d places", text, decimals)
                    .isEqualTo(byBigDecimal(text.toString(), decimals, mode));
        }
    }

    private static long byBigDecimal(String text, int decimals, RoundingMode mode) {
        try {
            return new BigDecimal(text)
                    .movePointRight(decimals)
                    .setScale(0, mode)
                    .longValueExact();
        } catch (NumberFormatException e) {
            return Decimals.NOT_A_NUMBER;
        }
    }
}
