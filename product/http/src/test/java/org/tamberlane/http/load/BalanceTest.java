package org.tamberlane.http.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class BalanceTest {
    private static final long STEP_NANOS = 20_000_000;

    private final Balance balance = new Balance(8, 0);
    /** Each thread's share of the connections. */
    private final double[] shares = {1, 0, 0, 0, 0, 0, 0, 0};

    private long now;
    private int moves;

    @Test
    void aLightLoadStaysOnOneThread() {
        play(0.7, 500);
        assertThat(moves).isZero();
    }

    @Test
    void noThreadIsBehindWhileAnotherHasRoom() {
        play(7, 10);
        assertThat(Arrays.stream(shares).max().orElseThrow() * 7).isLessThan(1);
        play(7, 20);
        int before = moves;
        play(7, 200);
        assertThat(moves).isEqualTo(before);
    }

    @Test
    void threadsAreFreedWhenTheLoadFalls() {
        play(7, 20);
        play(0.5, 250);
        assertThat(shares[0]).isCloseTo(1, within(1e-9));
    }

    @Test
    void newConnectionsGoToTheFirstThreadWithRoom() {
        play(0.5, 20);
        assertThat(balance.placeNew()).isZero();
        play(0.7, 20);
        assertThat(balance.placeNew()).isEqualTo(1);
    }

    /** {@code load} is in threads. */
    private void play(double load, int steps) {
        for (int step = 0; step < steps; step++) {
            now += STEP_NANOS;
            for (int thread = 0; thread < shares.length; thread++) {
                double busy = load * shares[thread];
                Balance.Move move = balance.report(thread, Math.min(1, busy), busy > 1, STEP_NANOS, now);
                if (move != null && shares[thread] > 0) {
                    moves++;
                    shares[move.to()] += move.share() * shares[thread];
                    shares[thread] *= 1 - move.share();
                }
            }
        }
    }
}
