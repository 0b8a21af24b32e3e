package org.tamberlane.consensus.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FailedTermsTest {
    private final FailedTerms failed = new FailedTerms(5);

    @Test
    void eachTermCountsOnceUntilTheCountIsCleared() {
        assertThat(failed.countUpTo(6)).isEqualTo(1);
        assertThat(failed.countUpTo(6)).isEqualTo(1);
        assertThat(failed.countUpTo(7)).isEqualTo(2);
        assertThat(failed.clear(8)).isZero();
        assertThat(failed.countUpTo(8)).isZero();
    }

    @Test
    void theTermsOfAnOutageCountAsOneForAReplicaThatWasAway() {
        assertThat(failed.countUpTo(25)).isEqualTo(1);
    }
}
