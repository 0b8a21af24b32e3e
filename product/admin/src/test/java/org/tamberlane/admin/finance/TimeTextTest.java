package org.tamberlane.admin.finance;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class TimeTextTest {
    @Property(seed = "1")
    void spellsEveryTimeAsInstantDoes(
            @ForAll long start, @ForAll List<@IntRange(max = 200_000_000) Integer> laterMillis) {
        var times = new TimeText();
        for (int later : laterMillis) {
            assertThat(times.of(start + later))
                    .isEqualTo(Instant.ofEpochMilli(start + later).toString());
        }
    }
}
