package org.tamberlane.admin.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EditRoomTest {
    private static final long SLOW_NANOS = Duration.ofSeconds(2).toNanos();

    private int subjects;

    @Test
    void aRoomShrinksWhileItsEditsAreSlowAndGrowsOnceTheyAreNot() {
        var room = new EditRoom(Urgency.TRIM);
        assertThat(fill(room)).isEqualTo(512);

        for (int round = 0; round < 1_000; round++) {
            room.leave("any", SLOW_NANOS);
            fill(room);
        }
        assertThat(room.taken()).isEqualTo(128);

        for (int round = 0; round < 2_000; round++) {
            room.leave("any", 0);
            fill(room);
        }
        assertThat(room.taken()).isEqualTo(512);
    }

    @Test
    void aSlowLedgerTakesNoPlacesFromARoomThatIsNeverFull() {
        var room = new EditRoom(Urgency.ORDINARY);
        IntStream.range(0, 500).forEach(edit -> room.enter("c" + edit));
        for (int round = 0; round < 1_000; round++) {
            room.leave("c0", SLOW_NANOS);
            assertThat(room.enter("c0")).isTrue();
        }
    }

    @Test
    void aLoneRefusalWaitsForNothingAndACrowdsAreSpacedUpToALimit() {
        var refusals = new Refusals("edits", 1, 0);
        var holds = IntStream.range(0, 10_000).mapToObj(_ -> refusals.add(0)).toList();

        assertThat(holds.getFirst()).isZero();
        assertThat(holds.get(625)).hasSeconds(1);
        assertThat(holds.getLast()).hasSeconds(5);
        assertThat(refusals.add(Duration.ofSeconds(6).toNanos())).isZero();
    }

    private int fill(EditRoom room) {
        while (room.enter("c" + subjects)) {
            subjects++;
        }
        return room.taken();
    }
}
