package org.tamberlane.admin.finance;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TimeTextTest {
    private final TimeText text = new TimeText();

    private void check(long millis) {
        assertThat(text.of(millis)).isEqualTo(Instant.ofEpochMilli(millis).toString());
    }

    @Test
    void agreesWithTheJdk() {
        var random = new SplittableRandom(1);
        long newYear = Instant.parse("2028-01-01T00:00:00Z").toEpochMilli();

        LongStream.of(0, 1, -1, Long.MIN_VALUE, Long.MAX_VALUE).forEach(this::check);
        LongStream.range(newYear - 2_000, newYear + 2_000).forEach(this::check);
        random.longs(20_000, newYear - 7_200_000, newYear + 7_200_000).forEach(this::check);
        random.longs(1_000).forEach(this::check);
    }
}
