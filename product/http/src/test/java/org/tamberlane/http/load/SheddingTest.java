package org.tamberlane.http.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A model of one thread, and of a client that sends at a steady rate on whichever of its connections are idle. */
class SheddingTest {
    private static final long MILLIS = 1_000_000;
    private static final long SERVE_NANOS = 24_000;
    private static final long READ_NANOS = 4_000;
    private static final long LONGEST_WAIT_NANOS = 45 * MILLIS;

    private final Shedding shedding = new Shedding(0);
    private long sendNanos = 5_000;
    private int connections = 9_000;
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
    @ValueSource(doubles = {1.05, 1.3, 1.6})
    void anExcessCostsOnlyWhatRefusingItTakes(double load) {
        run(load, 3_000);
        double refusal = (double) (READ_NANOS + sendNanos) / SERVE_NANOS;
        assertThat(run(load, 5_000)).isCloseTo((1 - load * refusal) / (1 - refusal), within(0.01));
        assertThat(longestWaitNanos).isLessThan(20 * MILLIS);
        assertThat(mostWithheld).isZero();
    }

    @ParameterizedTest
    @CsvSource({"5000, 9000", "10000, 9000", "14000, 9000", "10000, 1000"})
    void atAnyLoadItServesForTwoFifthsOfEachSecond(long sendNanos, int connections) {
        this.sendNanos = sendNanos;
        this.connections = connections;
        for (double load = 1; load < 3.05; load += 0.1) {
            for (int second = 0; second < 3; second++) {
                assertThat(run(load, 1_000)).as("at %.1f", load).isGreaterThan(0.4);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {2.7, 3, 10})
    void aThreadThatHoldsItsClientsBackWastesLittleOnRefusals(double load) {
        assertThat(run(load, 20_000)).isGreaterThan(0.8);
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
    void aClientThatWaitsForItsAnswersIsServedInFullAfterABurstAsBefore() {
        connections = 240;
        run(10, 1_000);
        assertThat(shed).isZero();

        connections = 9_000;
        run(1.6, 2_000);
        assertThat(shed).isPositive();

        connections = 240;
        run(10, 500);
        run(10, 1_000);
        assertThat(shed).isZero();
    }

    @Test
    void pausesThatPassShedNothing() {
        for (int i = 0; i < 20; i++) {
            now += 25 * MILLIS;
            run(0.7, 500);
            assertThat(shed).isZero();
        }
    }

    @Test
    void theQueueOfALongPauseIsRefusedAtOnce() {
        run(0.7, 500);
        now += 200 * MILLIS;
        run(0.7, 500);
        assertThat(shed).isPositive();
        assertThat(mostWithheld).isZero();
    }

    @Test
    void slowTurnsOfFewRequestsAreNoExcess() {
        for (; now < 2_000 * MILLIS; now += 20 * MILLIS) {
            for (int i = 0; i < 100; i++) {
                assertThat(shedding.judge(now + i * MILLIS / 5, false)).isEqualTo(Shedding.Verdict.SERVE);
            }
            shedding.endTurn(now + 20 * MILLIS, 0, 100);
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
        int ready = Math.clamp(connections - withheld, 0, (int) due);
        due %= 1;
        for (int i = 0; i < ready; i++) {
            switch (shedding.judge(now, now - polled > LONGEST_WAIT_NANOS)) {
                case SERVE -> {
                    served++;
                    now += SERVE_NANOS;
                }
                case REFUSE -> {
                    shed++;
                    now += READ_NANOS + sendNanos;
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
        for (long until = now + shedding.releaseNanos(); withheld > 0 && now < until; withheld--) {
            now += sendNanos;
        }
        shedding.endTurn(now, withheld, connections);
    }
}
