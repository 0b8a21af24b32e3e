package org.tamberlane.audit.reference;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CentralCounterTest {
    private final CentralCounter counter = new CentralCounter(new long[] {100});

    @Test
    void holdsABidsPriceUntilItsOutcome() {
        counter.bid(0, 60, 10, 25);

        counter.advanceTo(9);
        assertThat(counter.covers(0, 41)).isFalse();
        counter.advanceTo(10);
        assertThat(counter.covers(0, 75)).isTrue();
        assertThat(counter.covers(0, 76)).isFalse();
        assertThat(counter.chargedToday(0)).isEqualTo(25);
    }

    @Test
    void chargesAWinToTheDayOfItsBid() {
        counter.bid(0, 60, 10, 60);
        counter.startDay(0);
        counter.advanceTo(10);

        assertThat(counter.covers(0, 100)).isTrue();
        assertThat(counter.chargedToday(0)).isZero();
        assertThat(counter.charged(0)).isEqualTo(60);
    }
}
