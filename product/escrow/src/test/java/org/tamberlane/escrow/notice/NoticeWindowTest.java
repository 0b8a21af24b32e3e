package org.tamberlane.escrow.notice;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The next step answers so many notices a second, after a fixed trip, and the sender always has more. */
class NoticeWindowTest {
    private static final long QUEUE_MILLIS = 250;

    private final NoticeWindow window = new NoticeWindow(new NoticeWindow.Limits(100, 1_000, 200_000, QUEUE_MILLIS));

    @ParameterizedTest
    @ValueSource(ints = {2_000, 20_000, 400_000})
    void itFindsWhatKeepsTheNextStepBusyWithAShortQueue(int perSecond) {
        window.answered(0, 0, 150_000_000);
        run(perSecond, 150);
        assertThat(window.size()).isCloseTo((int) (perSecond * (150 + QUEUE_MILLIS) / 1_000), withinPercentage(5));
    }

    @Test
    void aLongerTripIsNotTakenForAQueueForLong() {
        run(20_000, 100);
        run(20_000, 600);
        assertThat(window.size()).isGreaterThan(20_000 * 600 / 1_000);
    }

    private void run(int perSecond, long tripMillis) {
        for (int round = 0; round < 40; round++) {
            int underWay = window.size();
            long tookMillis = Math.max(tripMillis, 1_000L * underWay / perSecond);
            for (int batch = 0; batch < 10; batch++) {
                window.answered(underWay / 10, underWay, tookMillis * 1_000_000);
            }
        }
    }
}
