package org.tamberlane.ledger.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.TimeCommand;

class RestoreClockTest {
    private static final long AHEAD = 864_000_000;

    private final RestoreClock clock = new RestoreClock();

    @Test
    void oneWrongClockOfThreeIsOutvoted() {
        assertThat(clock.read(reports(AHEAD, 100), 3)).isEmpty();
        assertThat(clock.read(reports(AHEAD, 100, 101), 3)).hasValue(101);
        assertThat(clock.read(reports(100, AHEAD, AHEAD + 1), 3)).hasValue(AHEAD);
    }

    @Test
    void twoWrongClocksOfFiveAreOutvotedThoughTheyReportFirst() {
        assertThat(clock.read(reports(AHEAD, AHEAD, 100), 5)).isEmpty();
        assertThat(clock.read(reports(AHEAD, AHEAD, 100, 101), 5)).isEmpty();
        assertThat(clock.read(reports(AHEAD, AHEAD, 100, 101, 102), 5)).hasValue(102);
    }

    @Test
    void aMajorityThatAgreesWaitsForNobody() {
        assertThat(clock.read(reports(100, 101, 102), 5)).hasValue(101);
    }

    @Test
    void clocksThatAllDisagreeGiveTheirMedian() {
        assertThat(clock.read(reports(100, AHEAD, 2 * AHEAD), 3)).hasValue(AHEAD);
    }

    private static List<TimeCommand.WallTime> reports(long... millis) {
        return LongStream.of(millis)
                .mapToObj(each -> new TimeCommand.WallTime("at " + each, each, List.of()))
                .toList();
    }
}
