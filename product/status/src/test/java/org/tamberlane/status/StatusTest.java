package org.tamberlane.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.node.config.Role;
import org.tamberlane.status.MatchCounts.End;

class StatusTest {
    private static final NodeReport BROKER = new NodeReport("broker", Role.BROKER, "east", List.of(), Traffic.NONE);
    private static final NodeReport BIDDER = new NodeReport(
            "bidder",
            Role.BIDDER,
            "east",
            List.of("bids: warming up"),
            new Traffic(9, 3, 1, Map.of("seat", 6L), new TreeMap<>(Map.of(500L, 8L, Traffic.UNBOUNDED_MICROS, 1L))));

    private final List<StatusFrame> sent = new ArrayList<>();
    private final Reporter broker =
            new Reporter(() -> BROKER, new MatchCounts(2), frame -> sent.add(StatusFrame.decode(frame)));

    @Test
    void aNodesOwnLongReasonIsShortenedAndItsReportKept() {
        var unready =
                new NodeReport("b", Role.BROKER, "east", List.of("no permit for " + "63, ".repeat(100)), Traffic.NONE);

        assertThat(StatusLimits.admitted(new StatusFrame(List.of(unready), List.of()), Role.BROKER)
                        .nodes())
                .singleElement()
                .satisfies(report ->
                        assertThat(report.problems()).singleElement().asString().startsWith("no permit for 63"));
    }

    @Test
    void aBrokerPassesOnEachReportOnceAndSumsTheMatches() {
        broker.accept(
                new StatusFrame(List.of(BIDDER), List.of(new Matches(1, 70_000, 1, 2, 3), new Matches(2, 0, 1, 1, 1))));
        broker.accept(new StatusFrame(List.of(BIDDER), List.of(new Matches(1, 70_000, 10, 20, 30))));
        broker.report();
        broker.report();
        assertThat(sent.getFirst().nodes()).containsExactlyInAnyOrder(BROKER, BIDDER);
        assertThat(sent.getFirst().matches()).containsExactly(new Matches(1, 70_000, 11, 22, 33));
        assertThat(sent.getLast()).isEqualTo(new StatusFrame(List.of(BROKER), List.of()));
    }

    @Test
    void aBidderCanNeitherSpeakForABrokerNorSpoilWhatItPassesOn() {
        var longWinded = new NodeReport(
                "b", Role.BIDDER, "east", List.of("x".repeat(1 << 20)), Traffic.NONE, 5, "1", Heap.UNKNOWN);
        var impostor = new NodeReport("another-broker", Role.BROKER, "east", List.of("down"), Traffic.NONE);
        var huge = new Matches(0, 1, Long.MAX_VALUE, 0, 0);
        var sound = new Matches(0, 1, 5, 0, 0);
        var frame = new StatusFrame(
                List.of(impostor, longWinded, BIDDER), List.of(huge, sound, new Matches(0, 1 << 25, 1, 0, 0)));

        broker.accept(StatusLimits.admitted(frame, Role.BIDDER));
        broker.report();

        assertThat(sent.getFirst().nodes()).containsExactlyInAnyOrder(BROKER, BIDDER);
        assertThat(sent.getFirst().matches()).containsExactly(sound);
    }

    @Test
    void manyCampaignsAreSentLessOftenAndNoCountIsLost() {
        List<Matches> all = IntStream.range(0, 20_000)
                .mapToObj(number -> new Matches(0, number, 1, 0, 0))
                .toList();
        for (int second = 0; second <= 20; second++) {
            broker.accept(new StatusFrame(List.of(), all));
            broker.report();
        }
        assertThat(sent).filteredOn(frame -> !frame.matches().isEmpty()).hasSize(3);
        assertThat(sent.stream()
                        .flatMap(frame -> frame.matches().stream())
                        .mapToLong(Matches::bid)
                        .sum())
                .isEqualTo(21 * 20_000);
    }

    @Test
    void drainingWhileThreadsCountLosesNothing() {
        var counts = new MatchCounts(1);
        Runnable count = () -> IntStream.range(0, 200_000).forEach(i -> counts.add(0, i % 9_000, End.OUTBID, 1));
        var done = CompletableFuture.allOf(CompletableFuture.runAsync(count), CompletableFuture.runAsync(count));
        long total = 0;
        for (boolean last = false; !last; ) {
            last = done.isDone();
            total += counts.drain().stream().mapToLong(Matches::outbid).sum();
        }
        assertThat(total).isEqualTo(400_000);
    }

    @Test
    void aStatusFrameCannotBeTakenForALeaseMessage() {
        assertThat(new StatusFrame(List.of(), List.of()).encode()[0])
                .isNotEqualTo(Wire.encode(new LeaseMessage.Ended(0, 1))[0]);
    }

    @Test
    void aQuantileInTheLastBucketIsItsLowerBound() {
        assertThat(BIDDER.traffic().quantileMicros(4.0 / 9)).isEqualTo(250);
        assertThat(BIDDER.traffic().quantileMicros(0.99)).isEqualTo(500);
        assertThat(Traffic.NONE.quantileMicros(0.99)).isZero();
    }
}
