package org.tamberlane.ledger.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.state.WallClock;
import org.tamberlane.escrow.message.KeyPins;

class DateWaitTest {
    private static final long MIDNIGHT = Instant.parse("2027-01-05T00:00:00Z").toEpochMilli();
    private static final long BEFORE = MIDNIGHT - 16_000;
    private static final long AFTER = MIDNIGHT + 10_000;

    private final DateWait wait = new DateWait(0);

    @Test
    void anOrdinaryElectionDelaysNoEdit() {
        assertThat(isOn(BEFORE, BEFORE + 3_000, 0)).isFalse();
    }

    @Test
    void afterAnOutageAcrossMidnightEditsWaitUntilTheBooksHaveCrossedItToo() {
        assertThat(isOn(BEFORE, AFTER, 0)).isTrue();
        report("a", "b", "c");
        assertThat(isOn(BEFORE, AFTER, 100)).isTrue();
        assertThat(isOn(AFTER, AFTER, 200)).isFalse();
    }

    @Test
    void soTheyDoIfTheLeaderWasFrozenAndKeptItsOffice() {
        assertThat(isOn(BEFORE, BEFORE, 0)).isFalse();
        assertThat(isOn(BEFORE, AFTER, 26_000)).isTrue();
    }

    @Test
    void aLeaderWithAWrongClockGoesByTheMajority() {
        assertThat(isOn(BEFORE, BEFORE - 3_600_000, 0)).isTrue();
        report("a", "b", "c", "a", "b");
        assertThat(isOn(BEFORE, BEFORE - 3_600_000, 900)).isTrue();
        report("c");
        assertThat(isOn(BEFORE, BEFORE - 3_600_000, 910)).isFalse();
    }

    @Test
    void aWallClockThatIsSlowByTheOutageHidesNoMidnight() {
        var books = new Books();
        books.apply(
                List.of(new TimeCommand.WallTime(
                        "a", new ClockReading(BEFORE, 1, 0), 0, List.of("a"), null, KeyPins.NONE, 0)),
                _ -> {});
        WallClock clock = books.state().timeline().wallClock();

        assertThat(isOn(BEFORE, DateWait.ownMillis(clock, new ClockReading(BEFORE, 1, AFTER - BEFORE)), 0))
                .isTrue();
        assertThat(isOn(BEFORE, DateWait.ownMillis(clock, new ClockReading(BEFORE, 2, 0)), 0))
                .as("after a boot")
                .isTrue();
        assertThat(isOn(BEFORE, DateWait.ownMillis(clock, new ClockReading(AFTER, 1, 3_000)), 0))
                .isFalse();
    }

    @Test
    void withNoReportsTheWaitEnds() {
        for (long millis = 0; millis < 2_000; millis += 100) {
            assertThat(isOn(BEFORE, AFTER, millis)).isTrue();
        }
        assertThat(isOn(BEFORE, AFTER, 2_000)).isFalse();
    }

    private boolean isOn(long booksMillis, long ownMillis, long afterMillis) {
        return wait.isOn(booksMillis, ownMillis, TimeUnit.MILLISECONDS.toNanos(afterMillis));
    }

    private void report(String... replicas) {
        for (String replica : replicas) {
            wait.appended(List.of(new TimeCommand.WallTime(replica, AFTER, List.of("a", "b", "c", "d", "e"))));
        }
    }
}
