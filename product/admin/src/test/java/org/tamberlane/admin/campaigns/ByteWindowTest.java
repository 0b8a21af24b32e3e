package org.tamberlane.admin.campaigns;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches of a quarter of the window cross one link in turn. */
class ByteWindowTest {
    private record Sent(Edit edit, long bytes, long flightBytes, double at, double committedAt) {}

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

    /** Each edit has a window of its own, and takes the others' queue for the ledger's pace. */
    @Test
    void eightEditsAtOnceGetAShortQueueToo() {
        secondsFor(
                Stream.generate(() -> new Edit(new ByteWindow(), 7e5)).limit(8).toList(), 2e5, 0.15);

        expectToFail(() -> assertThat(longestQueueSeconds).isLessThan(1.8));
    }

    private double secondsFor(double bytes, double bytesPerSecond, double roundTripSeconds) {
        return secondsFor(List.of(new Edit(window, bytes)), bytesPerSecond, roundTripSeconds);
    }

    private double secondsFor(List<Edit> edits, double bytesPerSecond, double roundTripSeconds) {
        Queue<Sent> inFlight = new ArrayDeque<>();
        double start = now;
        double linkFreeAt = now;
        while (true) {
            for (Edit edit : edits) {
                long batch = Math.min(edit.window.bytes() / 4, 512 << 10);
                while (edit.left > 0 && edit.flightBytes + batch <= edit.window.bytes()) {
                    edit.left -= (double) batch;
                    edit.flightBytes += batch;
                    linkFreeAt = Math.max(now, linkFreeAt) + batch / bytesPerSecond;
                    longestQueueSeconds = Math.max(longestQueueSeconds, linkFreeAt - now);
                    inFlight.add(new Sent(edit, batch, edit.flightBytes, now, linkFreeAt + roundTripSeconds));
                }
            }
            if (inFlight.isEmpty()) {
                return now - start;
            }
            Sent first = inFlight.remove();
            now = first.committedAt;
            first.edit.flightBytes -= first.bytes;
            first.edit.window.committedIn((long) ((now - first.at) * 1e9), first.flightBytes);
        }
    }

    private static final class Edit {
        private final ByteWindow window;
        private double left;
        private long flightBytes;

        Edit(ByteWindow window, double bytes) {
            this.window = window;
            this.left = bytes;
        }
    }
}
