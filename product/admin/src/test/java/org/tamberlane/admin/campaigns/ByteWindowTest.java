package org.tamberlane.admin.campaigns;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches of a quarter of the window cross one link in turn. */
class ByteWindowTest {
    private record Sent(long bytes, long flightBytes, double at, double committedAt) {}

    private final ByteWindow window = new ByteWindow();
    private double now;
    private double longestQueueSeconds;

    @ParameterizedTest
    @ValueSource(doubles = {2e5, 5e5, 1e6})
    void aSlowLinkGetsAShortQueueAndIsKeptBusy(double bytesPerSecond) {
        double seconds = secondsFor(10e6, bytesPerSecond, 0.15);

        assertThat(longestQueueSeconds).isLessThan(1.8);
        assertThat(seconds).isLessThan(1.2 * 10e6 / bytesPerSecond);
    }

    @Test
    void aLongRoundTripCostsOnlyAFewRoundsAtTheStart() {
        assertThat(secondsFor(20e6, 1e8, 0.3)).isLessThan(3.5);
    }

    @Test
    void aLedgerThatSlowsForAnotherReasonDoesNotStarveTheEdit() {
        secondsFor(1e6, 1e8, 0.01);

        assertThat(secondsFor(40e6, 1e8, 1.5)).isLessThan(30);
    }

    private double secondsFor(double bytes, double bytesPerSecond, double roundTripSeconds) {
        Queue<Sent> inFlight = new ArrayDeque<>();
        double start = now;
        double linkFreeAt = now;
        long flightBytes = 0;
        for (double left = bytes; left > 0 || !inFlight.isEmpty(); ) {
            long batch = Math.min(window.bytes() / 4, 512 << 10);
            if (left > 0 && flightBytes + batch <= window.bytes()) {
                left -= (double) batch;
                flightBytes += batch;
                linkFreeAt = Math.max(now, linkFreeAt) + batch / bytesPerSecond;
                longestQueueSeconds = Math.max(longestQueueSeconds, linkFreeAt - now);
                inFlight.add(new Sent(batch, flightBytes, now, linkFreeAt + roundTripSeconds));
            } else {
                Sent first = inFlight.remove();
                now = first.committedAt;
                flightBytes -= first.bytes;
                window.committedIn((long) ((now - first.at) * 1e9), first.flightBytes);
            }
        }
        return now - start;
    }
}
