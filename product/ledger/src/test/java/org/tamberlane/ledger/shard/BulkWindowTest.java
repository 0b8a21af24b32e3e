package org.tamberlane.ledger.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches of a quarter of a window cross one link in turn. Each shard has a window. */
class BulkWindowTest {
    private record InFlight(Shard shard, BulkWindow.Sent sent, double committedAt) {}

    private static final class Shard {
        final BulkWindow window = new BulkWindow();
        double leftBytes;
    }

    private final Shard only = new Shard();
    private double now;
    private double longestQueueSeconds;

    @ParameterizedTest
    @ValueSource(doubles = {1e5, 2e5, 5e5, 1e6})
    void aSlowLinkGetsAShortQueueAndIsKeptBusy(double bytesPerSecond) {
        double seconds = secondsFor(List.of(only), 10e6, bytesPerSecond, 0.15);

        assertThat(longestQueueSeconds).isLessThan(1.2);
        assertThat(seconds).isLessThan(1.2 * 10e6 / bytesPerSecond);
    }

    @Test
    void aLongRoundTripCostsOnlyAFewRoundsAtTheStart() {
        assertThat(secondsFor(List.of(only), 20e6, 1e8, 0.3)).isLessThan(3.5);
    }

    @Test
    void aLedgerThatSlowsForAnotherReasonDoesNotStarveTheEdit() {
        secondsFor(List.of(only), 1e6, 1e8, 0.01);

        assertThat(secondsFor(List.of(only), 40e6, 1e8, 1.5)).isLessThan(30);
    }

    @Test
    void aWindowThatHasBeenIdleStartsSmallAgain() {
        secondsFor(List.of(only), 40e6, 1e8, 0.15);
        now += 10;

        secondsFor(List.of(only), 5e6, 2e5, 0.15);

        assertThat(longestQueueSeconds).isLessThan(1.2);
    }

    @Test
    void shardsThatShareALinkDoNotOutgrowIt() {
        secondsFor(Stream.generate(Shard::new).limit(4).toList(), 5e6, 2e5, 0.15);

        assertThat(longestQueueSeconds).isLessThan(2.5);
    }

    /** Expected to fail: each shard's window has a least size. */
    @Test
    void norDoManyShards() {
        secondsFor(Stream.generate(Shard::new).limit(16).toList(), 5e6, 2e5, 0.15);

        expectToFail(() -> assertThat(longestQueueSeconds).isLessThan(2.5));
    }

    /** Expected to fail: a whole window is on its way before any commit shows the change. */
    @Test
    void aLinkThatCollapsesGetsAShortQueue() {
        secondsFor(List.of(only), 40e6, 1e8, 0.15);
        secondsFor(List.of(only), 10e6, 2e5, 0.15);

        expectToFail(() -> assertThat(longestQueueSeconds).isLessThan(2.5));
    }

    private double secondsFor(List<Shard> shards, double bytesEach, double bytesPerSecond, double roundTripSeconds) {
        shards.forEach(shard -> shard.leftBytes = bytesEach);
        Queue<InFlight> inFlight = new ArrayDeque<>();
        double start = now;
        double linkFreeAt = now;
        while (true) {
            for (Shard shard : shards) {
                int batch = Math.clamp(shard.window.bytes(nanos()) / 4, 32 << 10, 512 << 10);
                while (shard.leftBytes > 0 && shard.window.hasRoomFor(batch, nanos())) {
                    shard.leftBytes -= batch;
                    linkFreeAt = Math.max(now, linkFreeAt) + batch / bytesPerSecond;
                    longestQueueSeconds = Math.max(longestQueueSeconds, linkFreeAt - now);
                    inFlight.add(new InFlight(shard, shard.window.send(batch, nanos()), linkFreeAt + roundTripSeconds));
                }
            }
            if (inFlight.isEmpty()) {
                return now - start;
            }
            InFlight first = inFlight.remove();
            now = first.committedAt;
            first.shard.window.ended(first.sent, true, nanos());
        }
    }

    private long nanos() {
        return (long) (now * 1e9);
    }
}
