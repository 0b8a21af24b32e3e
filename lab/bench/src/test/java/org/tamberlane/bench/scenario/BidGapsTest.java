package org.tamberlane.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.exchange.record.Answer;
import org.tamberlane.exchange.record.Bid;
import org.tamberlane.exchange.record.Bidder;
import org.tamberlane.exchange.record.EventWriter;
import org.tamberlane.exchange.record.Part;
import org.tamberlane.exchange.record.Recording;
import org.tamberlane.exchange.workload.WorkloadSpec;

class BidGapsTest {
    private static final Bidder STEADY = new Bidder("a", "east");
    private static final Bidder PAUSING = new Bidder("b", "west");

    @ParameterizedTest
    @CsvSource({"3, 6, 3", "4, 99, 6", "-1, 99, 10"})
    void oneBiddersGapIsNotHiddenByAnothersBids(int lastBefore, int firstAfter, double gap, @TempDir Path record)
            throws IOException {
        var part =
                new Part(Part.VERSION, 0, WorkloadSpec.standard(1), 0, 1, List.of(STEADY, PAUSING), List.of("default"));
        try (EventWriter writer = Recording.add(record, part).getFirst()) {
            for (int second = 0; second < 10; second++) {
                writer.write(bid(STEADY, second));
                if (second <= lastBefore || second >= firstAfter) {
                    writer.write(bid(PAUSING, second));
                }
            }
        }
        assertThat(BidGaps.longestSeconds(record, part, 1, 0, 10)).containsExactly(gap);
    }

    private static Answer bid(Bidder bidder, int second) {
        long micros = second * 1_000_000L;
        return new Answer(
                0,
                second,
                bidder,
                "default",
                micros,
                micros,
                micros,
                micros,
                200,
                List.of(new Bid("id", 0, "c", "k", 1, 1, 1, false, "")));
    }
}
