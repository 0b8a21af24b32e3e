package org.tamberlane.exchange.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.exchange.workload.WorkloadSpec;

class RecordingTest {
    private static final long START = 1_800_000_000_000_000L;
    private static final Bidder BIDDER = new Bidder("b", "eu");

    @TempDir
    Path folder;

    @Test
    void partsMergeInOrderOfTimeWithEveryFieldIntact() throws IOException {
        List<Event> events =
                LongStream.range(0, 10_000).mapToObj(RecordingTest::event).toList();
        write(0, events.stream().filter(event -> event.endMicros() % 3 == 0).toList());
        write(
                Recording.freeGenerator(folder),
                events.stream().filter(event -> event.endMicros() % 3 != 0).toList());

        assertThat(replay()).isEqualTo(events);
    }

    @Test
    void aFileThatWasCutShortIsAnError() throws IOException {
        write(0, List.of(event(0), event(1)));
        Path lane = folder.resolve("part-0.0.events");
        byte[] bytes = Files.readAllBytes(lane);
        Files.write(lane, Arrays.copyOf(bytes, bytes.length - 1));

        assertThatThrownBy(this::replay).hasMessageContaining("cut short");
    }

    @Test
    void anotherVersionIsRefused() throws IOException {
        write(0, List.of());
        Files.write(folder.resolve("part-0.0.events"), new byte[] {4, 0});

        assertThatThrownBy(this::replay).hasMessageContaining("not in record format 1");
    }

    @Test
    void aPartIsNeverOverwritten() throws IOException {
        write(0, List.of(event(0)));

        assertThatThrownBy(() -> write(0, List.of())).isInstanceOf(FileAlreadyExistsException.class);
        assertThat(replay()).containsExactly(event(0));
    }

    private static Event event(long n) {
        long end = START + n;
        var bid = new Bid("bid-" + n, -1, "café", "300x250", 300, 250, Long.MAX_VALUE - n, n % 4 == 0, "flaw");
        return n % 2 == 0
                ? new Answer(7, n, BIDDER, "final-losses", end - 900, end - 500, end + 3, end, 200, List.of(bid, bid))
                : new Notice(Notice.Kind.LOSS, bid.id(), "c", end - 70, 9, 8, 2, BIDDER, end - 6, end - 5, end, 503);
    }

    private void write(int generator, List<Event> events) throws IOException {
        var part = new Part(
                Part.VERSION,
                generator,
                WorkloadSpec.standard(1),
                START,
                1,
                List.of(BIDDER),
                List.of("default", "final-losses"));
        try (EventWriter writer = Recording.add(folder, part).getFirst()) {
            events.forEach(writer::write);
        }
    }

    private List<Event> replay() throws IOException {
        var events = new ArrayList<Event>();
        Recording.open(folder).replay((_, event) -> events.add(event));
        return events;
    }
}
