package org.tamberlane.books.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log commits so many notices a second, after a fixed trip, and the leader always has more. */
class LogWindowTest {
    private static final long QUEUE_MILLIS = 250;

    private final LogWindow window = new LogWindow();

    @ParameterizedTest
    @ValueSource(ints = {200, 2_000, 20_000, 2_000_000})
    void itFindsWhatKeepsTheLogBusyWithAShortQueue(int perSecond) {
        window.committed(0, 0, 150_000_000);
        run(perSecond, 150);
        assertThat(window.size()).isCloseTo((int) (perSecond * (150 + QUEUE_MILLIS) / 1_000), withinPercentage(5));
    }

    @Test
    void aLongerTripIsNotTakenForAQueueForLong() {
        run(20_000, 100);
        int least = run(20_000, 600);

        assertThat(least).isGreaterThan(20_000 * 100 / 1_000 / 2);
        assertThat(window.size()).isGreaterThan(20_000 * 600 / 1_000);
    }

    /** An entry waits for the sync that is under way, and then for its own. */
    @ParameterizedTest
    @ValueSource(longs = {400, 550, 700})
    void slowSyncsAreNoQueue(long syncMillis) {
        run(20_000, 100);
        var random = new SplittableRandom(1);
        for (int entry = 0; entry < 3_000; entry++) {
            int underWay = Math.min(window.size(), 1_000);
            long tookMillis = 80 + syncMillis + random.nextLong(syncMillis);
            window.committed(Math.ceilDiv(underWay, 10), underWay, tookMillis * 1_000_000);
            if (entry >= 1_000) {
                assertThat(window.size()).isGreaterThan(500);
            }
        }
    }

    /** Returns the least size on the way. */
    private int run(int perSecond, long tripMillis) {
        int least = window.size();
        for (int round = 0; round < 40; round++) {
            int underWay = window.size();
            long tookMillis = Math.max(tripMillis, 1_000L * underWay / perSecond);
            for (int batch = 0; batch < 10; batch++) {
                window.committed(underWay / 10, underWay, tookMillis * 1_000_000);
            }
            least = Math.min(least, window.size());
        }
        return least;
    }
}
