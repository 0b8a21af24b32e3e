package org.tamberlane.bidder.route;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tamberlane.auction.ExchangeSettings;
import org.tamberlane.bidder.settings.Exchange;

class SheddingTest {
    private static final long MILLIS = 1_000_000;
    private static final int REQUESTS = 640;

    private final Shedding shedding = new Shedding();
    private final Exchange good = exchange("good");
    private final Exchange poor = exchange("poor");

    @BeforeEach
    void learnTheShares() {
        for (int i = 0; i < 2_000; i++) {
            shedding.of(good).count(i % 2 == 0);
            shedding.of(poor).count(i % 20 == 0);
        }
    }

    @Test
    void aPassingQueueIsShedOnlyAtTheEndOfTheUsualTime() {
        assertThat(shed(poor, 50, false)).isZero();
        assertThat(shed(good, 51, false)).isEqualTo(REQUESTS);
    }

    @Test
    void aLastingQueueIsShedSoonerAndFromThePoorestExchangeFirst() {
        assertThat(shed(poor, 9, true)).isZero();
        assertThat(shed(poor, 15, true)).as("all but a few samples").isEqualTo(REQUESTS - 10);
        assertThat(shed(good, 15, true)).isZero();
        assertThat(shed(good, 21, true)).isEqualTo(REQUESTS);
    }

    @Test
    void anExchangeThatHasStoppedSendingSetsNoStandard() {
        IntStream.range(0, 5_000).forEach(i -> shedding.of(poor).count(i % 20 == 0));
        assertThat(shed(poor, 15, true)).isZero();
    }

    private long shed(Exchange exchange, int backlogMillis, boolean overloaded) {
        return IntStream.range(0, REQUESTS)
                .filter(_ -> shedding.of(exchange).sheds(exchange, backlogMillis * MILLIS, overloaded))
                .count();
    }

    private static Exchange exchange(String name) {
        return new Exchange(ExchangeSettings.standard(name, false), 10 * MILLIS, "X-Api-Key", List.of(), true);
    }
}
