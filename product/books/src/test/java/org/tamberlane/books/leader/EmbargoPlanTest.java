package org.tamberlane.books.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EditCommand.Switch;
import org.tamberlane.books.command.EditCommand.Switch.Scope;
import org.tamberlane.books.command.Turn;
import org.tamberlane.books.state.CampaignNumbers;
import org.tamberlane.escrow.message.Stops;

class EmbargoPlanTest {
    @Test
    void aStopEmbargoesWhatItStops() {
        assertThat(embargoed(new Switch(Scope.EVERYTHING, "", true))).isEqualTo(Stops.EVERYTHING);
        assertThat(embargoed(new Switch(Scope.REGION, "a", true))).isEqualTo(new Stops(false, List.of("a"), List.of()));
        assertThat(embargoed(new Switch(Scope.EXCHANGE, "a", true)))
                .isEqualTo(new Stops(false, List.of(), List.of("a")));
    }

    @Test
    void aCopyEmbargoesItsStopsWhateverItStarts() {
        var started = turn(Scope.EVERYTHING, "", 2);
        var copy =
                new EditCommand.CopyTurns(List.of(started, turn(Scope.REGION, "a", 1), turn(Scope.EXCHANGE, "b", 3)));
        assertThat(embargoed(copy)).isEqualTo(new Stops(false, List.of("a"), List.of("b")));

        copy = new EditCommand.CopyTurns(List.of(turn(Scope.EVERYTHING, "", 1), turn(Scope.REGION, "a", 2)));
        assertThat(embargoed(copy)).isEqualTo(Stops.EVERYTHING);
    }

    private static Turn turn(Scope scope, String name, long number) {
        return new Turn(new Turn.Id(scope, name), number, 0);
    }

    private static Stops embargoed(Command command) {
        return EmbargoPlan.scopeOf(command, new CampaignNumbers()).only();
    }
}
