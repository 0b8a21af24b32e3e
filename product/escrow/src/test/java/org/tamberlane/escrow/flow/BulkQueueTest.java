package org.tamberlane.escrow.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A link with a queue that has no limit, and a receiver that acknowledges in turns. */
class BulkQueueTest {
    private static final long MILLI = 1_000_000;
    private static final int FRAME_BYTES = 100_000;

    private final BulkQueue<String> queue = new BulkQueue<>(0);
    private final ArrayDeque<Long> acknowledgementMillis = new ArrayDeque<>();
    private final Map<Lane, Long> bytesByLane = new EnumMap<>(Lane.class);
    private List<Lane> busyLanes = List.of(Lane.WINS);
    private LongUnaryOperator nextTurnMillis = millis -> Math.ceilDiv(millis, 25) * 25;
    private long bytesPerSecond = 1_000_000;
    private long roundTripMillis = 80;
    private long nowMillis;
    private double freeMillis;
    private double longestQueueMillis;

    @ParameterizedTest
    @CsvSource({"100000, 1", "100000, 150", "250000, 1", "5000000, 70", "50000000, 150", "100000000, 1"})
    void itFillsALinkAndKeepsItsQueueShort(long rate, long tripMillis) {
        bytesPerSecond = rate;
        roundTripMillis = tripMillis;
        run(5);
        assertThat(run(30)).isGreaterThan(0.9);
        assertThat(longestQueueMillis).isLessThan(175);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 130, 160, 200, 400})
    void anotherRoundTripIsNoQueue(long tripMillis) {
        run(10);
        roundTripMillis = tripMillis;
        assertThat(run(10)).isGreaterThan(0.7);
        assertThat(run(20)).isGreaterThan(0.8);
        assertThat(longestQueueMillis).isLessThan(200);
    }

    @Test
    void itFollowsALinkThatSlowsDownAndRecovers() {
        run(10);
        bytesPerSecond /= 10;
        run(5);
        assertThat(run(10)).isGreaterThan(0.9);
        assertThat(longestQueueMillis).isLessThan(175);

        bytesPerSecond *= 10;
        run(5);
        assertThat(run(10)).isGreaterThan(0.9);
    }

    @Test
    void aStarvedReceiverStillGetsMegabytesASecond() {
        bytesPerSecond = 100_000_000;
        roundTripMillis = 1;
        var random = new SplittableRandom(1);
        long[] turnMillis = {0};
        nextTurnMillis =
                millis -> turnMillis[0] = turnMillis[0] >= millis ? turnMillis[0] : millis + random.nextLong(400);
        run(10);
        assertThat(run(30) * bytesPerSecond).isGreaterThan(5_000_000);
    }

    @Test
    void busyLanesShareALinkByTheirWeights() {
        busyLanes = List.of(Lane.WINS);
        run(10);
        busyLanes = List.of(Lane.WINS, Lane.CLAIMS, Lane.LOSSES);
        run(20);
        assertThat(bytesByLane.get(Lane.CLAIMS)).isCloseTo(bytesByLane.get(Lane.WINS) / 4, withinPercentage(5));
        assertThat(bytesByLane.get(Lane.LOSSES)).isCloseTo(bytesByLane.get(Lane.WINS) / 16, withinPercentage(5));
    }

    @Test
    void aFrameTakesThePlaceOfOneOnItsSubjectThatHasNotBegunToLeave() {
        queue.add(Lane.CLAIMS, "a", "a1", 5_000);
        queue.add(Lane.CLAIMS, "b", "b1", 10);
        queue.add(Lane.CLAIMS, "c", "c1", 10);
        assertThat(queue.poll(0)).isEqualTo(new BulkQueue.Chunk<>(Lane.CLAIMS, "a1", 0, 4_096, false));
        queue.add(Lane.CLAIMS, "a", "a2", 10);
        queue.add(Lane.CLAIMS, "b", "b2", 10);

        List<String> rest = new ArrayList<>();
        for (var chunk = queue.poll(0); chunk != null; chunk = queue.poll(0)) {
            rest.add(chunk.frame());
        }
        assertThat(rest).containsExactly("a1", "b2", "c1", "a2");
    }

    /** Returns the share of the link that was used. */
    private double run(int seconds) {
        longestQueueMillis = 0;
        bytesByLane.clear();
        for (long until = nowMillis + seconds * 1_000L; nowMillis < until; nowMillis++) {
            while (!acknowledgementMillis.isEmpty() && acknowledgementMillis.element() <= nowMillis) {
                acknowledgementMillis.remove();
                queue.arrived(nowMillis * MILLI);
            }
            for (Lane lane : busyLanes) {
                while (queue.add(lane, null, "", FRAME_BYTES)) {}
            }
            for (var chunk = queue.poll(nowMillis * MILLI); chunk != null; chunk = queue.poll(nowMillis * MILLI)) {
                long bytes = (long) chunk.end() - chunk.start();
                bytesByLane.merge(chunk.lane(), bytes, Long::sum);
                freeMillis = Math.max(freeMillis, (double) nowMillis) + 1_000.0 * bytes / bytesPerSecond;
                longestQueueMillis = Math.max(longestQueueMillis, freeMillis - nowMillis);
                acknowledgementMillis.add(nextTurnMillis.applyAsLong((long) freeMillis + roundTripMillis));
            }
        }
        return (double) bytesByLane.values().stream().mapToLong(Long::longValue).sum() / seconds / bytesPerSecond;
    }
}
