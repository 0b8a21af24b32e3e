package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.EpochCommand.PreferLeaders;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.state.CommandCheck;
import org.tamberlane.books.state.LeaderRegion.Choice;
import org.tamberlane.escrow.wire.Format;

class LeaderRegionTest {
    @Test
    void aChoiceOutlastsASnapshotAndALateCopyOfAnEarlierOne() {
        Story story = at(Format.NEWEST, Format.REVISION);
        story.apply(new PreferLeaders("east", 1));
        story.apply(new PreferLeaders("west", 2));
        story.restart();
        story.apply(new PreferLeaders("east", 1));

        assertThat(story.books.state().leaderRegion()).isEqualTo(new Choice("west", 2));
    }

    @Test
    void itWaitsUntilEveryReplicaMustKnowIt() {
        var choice = new PreferLeaders("east", 1);

        assertThat(CommandCheck.whyRefused(choice, at(8, 2).books.state())).isPresent();
        assertThat(CommandCheck.whyRefused(choice, at(9, 1).books.state())).isPresent();
        assertThat(CommandCheck.whyRefused(choice, at(9, 2).books.state())).isEmpty();
    }

    private static Story at(int format, int revision) {
        var story = new Story(5, format);
        story.apply(new TimeCommand.Step(story.books.state().timeline().ledgerMillis(), 1, false, true, revision));
        return story;
    }
}
