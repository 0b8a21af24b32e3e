package org.tamberlane.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DurationsTest {
    @ParameterizedTest
    @CsvSource({"0,0", "80ms,80", "1.5s,1500", "300S,300000", "5 m,300000", "1h,3600000", "35d,3024000000"})
    void readsWhatItWrites(String text, long millis) {
        Duration duration = Durations.parse(text);

        assertThat(duration.toMillis()).isEqualTo(millis);
        assertThat(Durations.parse(Durations.format(duration))).isEqualTo(duration);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "300", "-1s", "1w", "0.5ms", "99999999999999999999d"})
    void refusesTheRest(String text) {
        assertThatThrownBy(() -> Durations.parse(text))
                .isInstanceOf(UserError.class)
                .hasMessageContaining(text);
    }
}
