package org.tamberlane.bidder.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RehearsalTest {
    @Test
    void exercisesBothBidsAndNoBids() throws IOException {
        assertThat(Rehearsal.run(1_000, Duration.ofMinutes(1), true)).isBetween(10, 900);
    }
}
