package org.tamberlane.ledger.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.Command;

class RestoreClockTest {
    private final RestoreClock clock = new RestoreClock();

    @Test
    void aLeadersWrongClockIsOutvoted() {
        assertThat(clock.read(reports(9_000, 100), 5, 9_000, 0)).isEmpty();
        assertThat(clock.read(reports(9_000, 100, 101), 5, 9_000, 1)).hasValue(101);
        assertThat(clock.read(reports(1, 100, 101), 5, 1, 2)).hasValue(100);
    }

    @Test
    void aMissingReplicaOnlyDelaysTheRestore() {
        assertThat(clock.read(reports(100, 101), 3, 100, 0)).isEmpty();
        assertThat(clock.read(reports(100, 101), 3, 100, 5_000_000_000L)).hasValue(101);
    }

    private static List<Command.WallTime> reports(long... millis) {
        return LongStream.of(millis)
                .mapToObj(each -> new Command.WallTime("at " + each, each, List.of()))
                .toList();
    }
}
