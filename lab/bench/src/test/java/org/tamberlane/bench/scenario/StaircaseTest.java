package org.tamberlane.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaircaseTest {
    @ParameterizedTest
    @ValueSource(doubles = {150, 999, 1000, 2500, 4000, 7999, 8000, 1e6})
    void findsTheStepJustUnderTheLimitFromAboveOrBelow(double limit) throws Exception {
        assertThat(highest(rate -> rate <= limit)).isLessThanOrEqualTo(limit).isGreaterThan(limit / 2);
    }

    @Test
    void looksPastAStall() throws Exception {
        assertThat(highest(rate -> rate != 2000 && rate < 20_000)).isEqualTo(16_000);
    }

    @Test
    void givesUpIfNothingIsCarried() {
        assertThatThrownBy(() -> highest(_ -> false)).hasMessageContaining("no rate was carried");
    }

    private static double highest(Predicate<Double> carries) throws Exception {
        return new Staircase(3, 2, 1)
                .highestCarried(
                        1000, (rates, _) -> rates.stream().map(carries::test).toList());
    }
}
