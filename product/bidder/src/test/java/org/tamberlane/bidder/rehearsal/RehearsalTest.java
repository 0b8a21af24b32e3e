package org.tamberlane.bidder.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class RehearsalTest {
    @Test
    void exercisesBothBidsAndNoBids() throws IOException {
        assertThat(Rehearsal.run(1_000, () -> false, true)).isBetween(10, 900);
    }
}
