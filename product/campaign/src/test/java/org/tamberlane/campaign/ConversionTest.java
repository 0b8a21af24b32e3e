package org.tamberlane.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConversionTest {
    private static final int EUR = Currencies.of("EUR");
    private static final int JPY = Currencies.of("jpy");

    private final SplittableRandom random = new SplittableRandom(1);

    private long upToBits(int bits) {
        return 1 + (random.nextLong() >>> random.nextInt(Long.SIZE - bits, Long.SIZE));
    }

    private static BigInteger product(long one, long other) {
        return BigInteger.valueOf(one).multiply(BigInteger.valueOf(other));
    }

    @Test
    void scalingIsExact() {
        BigInteger largest = BigInteger.valueOf(Rates.LARGEST);
        for (int i = 0; i < 300_000; i++) {
            long amount = upToBits(62);
            long times = upToBits(62);
            long over = i % 4 == 0 ? times : upToBits(61);
            BigInteger[] exact = product(amount, times).divideAndRemainder(BigInteger.valueOf(over));
            assertThat(Rates.scaleDown(amount, times, over))
                    .isEqualTo(exact[0].min(largest).longValue());
            assertThat(Rates.scaleUp(amount, times, over))
                    .isEqualTo(exact[0].add(BigInteger.valueOf(exact[1].signum()))
                            .min(largest)
                            .longValue());
        }
    }

    @Test
    void aConvertedFloorIsTheLeastPriceWhoseBidMeetsIt() {
        var conversion = new Conversion();
        for (int i = 0; i < 100_000; i++) {
            long bidRate = 1_000_000 + upToBits(43);
            long floorRate = 1_000_000 + upToBits(43);
            conversion.start(new Rates(Map.of(EUR, bidRate, JPY, floorRate)), EUR);
            long floor = upToBits(36);
            long least = conversion.floorNanoUsd(floor, JPY);
            long bid = conversion.bidNanos(least);
            assertThat(product(bid, bidRate)).isBetween(product(floor, floorRate), product(least, Rates.OF_DOLLAR));
            assertThat(product(conversion.bidNanos(least - 1), bidRate)).isLessThan(product(floor, floorRate));
            assertThat(conversion.bidNanos(conversion.floorNanoUsd(bid, EUR)))
                    .as("an agreed price")
                    .isEqualTo(bid);
        }
    }

    @Test
    void codesComeBack() {
        assertThat(Stream.of(Currencies.USD, EUR, JPY).map(Currencies::code)).containsExactly("USD", "EUR", "JPY");
        assertThat(Stream.of("US", "U$D", "ÉUR", "@UR").map(Currencies::of)).containsOnly(Currencies.UNKNOWN);
    }
}
