package org.tamberlane.ledger.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadPatienceTest {
    @ParameterizedTest(name = "a replica that applies for {0} s is given up in second {1}")
    @CsvSource({"0, 11", "2, 11", "8, 19", "100, 31"})
    void aReadWaitsLongerForAReplicaThatIsApplying(int applyingSeconds, int givenUpSecond) {
        var patience = new ReadPatience(0, 0);
        int second = 0;
        while (!patience.hasRunOut(TimeUnit.SECONDS.toNanos(second))) {
            second++;
            patience.note(Math.min(second, applyingSeconds), TimeUnit.SECONDS.toNanos(second));
        }

        assertThat(second).isEqualTo(givenUpSecond);
    }
}
