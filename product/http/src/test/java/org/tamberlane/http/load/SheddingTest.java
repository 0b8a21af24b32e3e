package org.tamberlane.http.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A model of one thread, and of a client that sends at a steady rate on whichever of its connections are idle. */
class SheddingTest {
    private static final long MILLIS = 1_000_000;
    private static final long SERVE_NANOS = 16_000;
    private static final long READ_NANOS = 2_000;
    private static final long SEND_NANOS = 4_000;
    private static final int CONNECTIONS = 9_000;

    private final Shedding shedding = new Shedding(0);
    private long now;
    private long polled;
    private double due;
    private int withheld;

    // Of the last run.
    private int served;
    private int shed;
    private int mostWithheld;
    private long longestWaitNanos;

    @ParameterizedTest
    @ValueSource(doubles = {1.05, 1.3, 1.6, 2, 2.3})
    void anExcessCostsOnlyWhatRefusingItTakes(double load) {
        run(load, 3_000);
        double refusal = (double) (READ_NANOS + SEND_NANOS) / SERVE_NANOS;
        assertThat(run(load, 5_000)).isCloseTo((1 - load * refusal) / (1 - refusal), within(0.01));
        assertThat(longestWaitNanos).isLessThan(15 * MILLIS);
        assertThat(mostWithheld).isZero();
    }

    @ParameterizedTest
    @ValueSource(doubles = {2.7, 3, 10})
    void aThreadThatCannotRefuseAllGoesOnServingAndAnswersAllOnceItCan(double load) {
        assertThat(run(load, 20_000)).isGreaterThan(0.8);

        run(1.6, 4_000);
        run(1.6, 5_000);
        assertThat(mostWithheld).isZero();
    }

    @Test
    void serviceIsNormalSoonAfterTheLoadIs() {
        run(3, 1_500);
        assertThat(withheld).isPositive();
        run(0.6, 300);
        assertThat(withheld).isZero();
        run(0.6, 1_000);
        assertThat(shed).isZero();
    }

    @Test
    void pausesThatPassShedNothing() {
        for (int i = 0; i < 20; i++) {
            now += 40 * MILLIS;
            run(0.7, 500);
            assertThat(shed).isZero();
        }
    }

    @Test
    void slowTurnsOfFewRequestsAreNoExcess() {
        for (; now < 2_000 * MILLIS; now += 20 * MILLIS) {
            shedding.startTurn(now);
            assertThat(shedding.judge(now + 19 * MILLIS)).isEqualTo(Shedding.Verdict.SERVE);
            shedding.endTurn(now + 20 * MILLIS, 100);
        }
    }

    /** Returns the share of the time in which it served. */
    private double run(double load, long millis) {
        longestWaitNanos = served = shed = mostWithheld = 0;
        long began = now;
        while (now - began < millis * MILLIS) {
            turn(load);
        }
        return (double) served * SERVE_NANOS / (now - began);
    }

    private void turn(double load) {
        now += READ_NANOS;
        long gathered = now - polled;
        due += load * gathered / SERVE_NANOS;
        int ready = Math.min((int) due, CONNECTIONS - withheld);
        due %= 1;
        shedding.startTurn(now);
        for (int i = 0; i < ready; i++) {
            switch (shedding.judge(now)) {
                case SERVE -> {
                    served++;
                    now += SERVE_NANOS;
                }
                case REFUSE -> {
                    shed++;
                    now += READ_NANOS + SEND_NANOS;
                }
                case WITHHOLD -> {
                    shed++;
                    mostWithheld = Math.max(mostWithheld, ++withheld);
                    now += READ_NANOS;
                }
            }
            longestWaitNanos = Math.max(longestWaitNanos, now - polled - gathered * i / ready);
        }
        polled += gathered;
        for (long until = shedding.releaseUntilNanos(now); withheld > 0 && now < until; withheld--) {
            now += SEND_NANOS;
        }
        shedding.endTurn(now, ready);
    }
}
