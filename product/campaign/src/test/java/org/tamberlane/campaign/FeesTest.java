package org.tamberlane.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FeesTest {
    @Test
    void theGrossIsExactAndRoundedDownOnceAndCanBeUndone() {
        var random = new Random(1);
        for (int i = 0; i < 50_000; i++) {
            var fees = new Fees(
                    random.nextInt(Fees.MOST_BASIS_POINTS + 1) >> random.nextInt(17),
                    random.nextInt(Fees.MOST_CPM_STEPS + 1) >> random.nextInt(25));
            long media = random.nextLong() >>> random.nextInt(4, 64);
            long millionths = i % 2 == 0 ? Fees.ONE_IMPRESSION : random.nextLong() >>> random.nextInt(16, 64);
            long exact = BigDecimal.valueOf(media)
                    .multiply(BigDecimal.ONE.add(BigDecimal.valueOf(fees.basisPoints(), 4)))
                    .add(BigDecimal.valueOf(100L * fees.cpmSteps()).multiply(BigDecimal.valueOf(millionths, 6)))
                    .setScale(0, RoundingMode.FLOOR)
                    .longValueExact();
            long packed = fees.packed();

            assertThat(Fees.of(packed)).isEqualTo(fees);
            assertThat(Fees.grossNanoUsd(packed, media, millionths)).isEqualTo(exact);
            assertThat(Fees.mediaWithinNanoUsd(packed, exact, millionths)).isEqualTo(media);
            assertThat(Fees.mediaWithinNanoUsd(packed, exact - 1, millionths)).isEqualTo(media - 1);
        }
    }

    @Test
    void aGrossThatNoNumberHoldsIsTheLargest() {
        long most = new Fees(Fees.MOST_BASIS_POINTS, Fees.MOST_CPM_STEPS).packed();
        for (long media : new long[] {Rates.LARGEST, Long.MAX_VALUE / 6, Long.MAX_VALUE / 3 + 1, Long.MAX_VALUE}) {
            assertThat(Fees.grossNanoUsd(most, media, Long.MAX_VALUE)).isEqualTo(Long.MAX_VALUE);
        }
    }
}
