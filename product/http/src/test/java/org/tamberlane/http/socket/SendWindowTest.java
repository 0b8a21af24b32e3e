package org.tamberlane.http.socket;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.http.linux.Sending;

class SendWindowTest {
    private record Tcp(
            long freePeerBytes, int congestionSegments, int slowStartSegments, int waitingSegments, boolean hasRested)
            implements Sending {
        @Override
        public int segmentBytes() {
            return 1_000;
        }

        @Override
        public long roundTripNanos() {
            return 1;
        }
    }

    private final SendWindow window = new SendWindow();

    @ParameterizedTest
    @CsvSource(textBlock = """
            # bytes, congestion window, threshold, on their way, rested, round trips
            10000, 10, 999, 0, false, 0
            10001, 10, 999, 0, false, 1
            30001, 10, 999, 0, false, 2
            30000, 40, 999, 0, false, 0
            30000, 40, 999, 0, true,  1
            21001, 10, 5,   0, false, 2
            1000,  10, 999, 10, false, 1
            """)
    void eachFullCongestionWindowCostsARoundTrip(
            int bytes, int segments, int threshold, int waiting, boolean rested, long roundTrips) {
        assertThat(window.delayNanos(bytes, new Tcp(64_000, segments, threshold, waiting, rested)))
                .isEqualTo(roundTrips);
    }

    @Test
    void whatTheClientHasNoRoomForIsNeverSureToLeave() {
        assertThat(window.delayNanos(5_000, new Tcp(5_000, 10, 999, 0, false))).isZero();
        assertThat(window.delayNanos(5_001, new Tcp(5_000, 10, 999, 0, false))).isEqualTo(SendWindow.NEVER);
    }

    @Test
    void onlyWhatWouldFitAfterARestNeedsNoQuestion() {
        assertThat(window.isKnownToFit(1)).isFalse();
        assertThat(window.delayNanos(1, new Tcp(64_000, 40, 999, 2, false))).isZero();
        assertThat(window.isKnownToFit(8_000)).isTrue();
        assertThat(window.isKnownToFit(8_001)).isFalse();
        window.count(1);
        assertThat(window.isKnownToFit(7_001)).isFalse();
    }
}
