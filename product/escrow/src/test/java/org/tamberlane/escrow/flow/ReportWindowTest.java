package org.tamberlane.escrow.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportWindowTest {
    private static final long MILLI = 1_000_000;
    private static final int REPORTS_A_SECOND = 2_500;

    /** Round trips take 200 to 300 ms for a minute, and then longer, whatever is sent. */
    @ParameterizedTest
    @CsvSource({"350, 425", "375, 425", "400, 450", "500, 650", "700, 800", "900, 1300"})
    void aLeaderThatHasMovedAwayGetsAllTheReports(int leastMillis, int mostMillis) {
        for (int seed = 0; seed < 200; seed++) {
            var random = new SplittableRandom(seed);
            var window = new ReportWindow();
            long waiting = 40_000;
            for (long sequence = 1, now = 0; now < 120_000; sequence++) {
                long millis = now < 60_000 ? random.nextInt(200, 301) : random.nextInt(leastMillis, mostMillis + 1);
                int reports = (int) Math.min(waiting, window.size(Integer.MAX_VALUE));
                window.sent(sequence, reports, now * MILLI);
                now += millis;
                window.answered(sequence, now * MILLI);
                waiting += REPORTS_A_SECOND * millis / 1_000 - reports;
            }
            assertThat(waiting).as("seed %d", seed).isLessThan(5 * REPORTS_A_SECOND);
        }
    }

    @Test
    void whileWinsAreBehindItTakesOnlyAFew() {
        var window = new ReportWindow();
        assertThat(window.size(1_000)).isEqualTo(20);
        assertThat(window.size(0)).isEqualTo(4);
    }

    @Test
    void aSlowLogGetsUnderASecondOfThem() {
        var window = new ReportWindow();
        int most = 0;
        for (long sequence = 1, now = 0; sequence < 100; sequence++) {
            int reports = window.size(Integer.MAX_VALUE);
            most = Math.max(most, reports);
            window.sent(sequence, reports, now * MILLI);
            now += 200 + reports / 2;
            window.answered(sequence, now * MILLI);
        }
        assertThat(most).isBetween(500, 1_500);
    }
}
