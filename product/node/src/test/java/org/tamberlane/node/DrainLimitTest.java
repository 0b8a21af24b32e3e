package org.tamberlane.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrainLimitTest {
    private final List<Throwable> crashes = new ArrayList<>();
    private int second;

    @ParameterizedTest(name = "spared for {0} s, it ends at {1} s")
    @CsvSource({"0, 25", "5, 25", "40, 55", "3600, 3615"})
    void aDrainThatHangsIsEndedOnlyOnceItHasNothingToLose(int sparedSeconds, int endSeconds) {
        var limit = new DrainLimit(crashes::add);
        limit.spareWhile(() -> second <= sparedSeconds);

        while (crashes.isEmpty()) {
            limit.look(Duration.ofSeconds(++second));
        }

        assertThat(crashes.getFirst()).hasMessage("still draining after " + endSeconds + " s");
    }
}
