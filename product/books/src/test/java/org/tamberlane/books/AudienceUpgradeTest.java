package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Conditions;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.books.command.Members;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.books.command.UserCommand.AddMembers;
import org.tamberlane.books.command.UserCommand.SetAudience;
import org.tamberlane.escrow.wire.Format;

class AudienceUpgradeTest {
    @Test
    void aFenceFromBeforeTheUpgradeDoesNotPassAListThatWasSetSince() {
        var story = new Story(1, Format.FENCED_USERS - 1);
        var fence = story.books.state().editPosition();
        story.apply(new AddMembers(new Members(1, 1, 0, new long[] {10})));
        story.apply(new SetAudience("a", 1, 1, 0, 0));
        story.upgrade();
        story.restart();

        var state = story.books.state();
        assertThat(state.userEdits().isSetAfter("a", fence)).isTrue();
        assertThat(state.userEdits().isSetAfter("a", state.editPosition())).isFalse();
    }

    @Test
    void aFenceFromBeforeTheUpgradeDoesNotPassAdditionsThatHadNoMarks() {
        var story = new Story(1, Format.ONE_ERASURE_RULE - 1);
        long nowMillis = story.books.state().timeline().ledgerMillis();
        story.apply(new TimeCommand.Step(nowMillis, 1, true, false, Format.LIVE_AUDIENCES_REVISION));
        story.apply(new UserCommand.SetLiveAudience("a", 1, "acme", 60_000, 0, Conditions.NONE));
        var fence = story.books.state().editPosition();
        story.upgrade();
        story.restart();

        assertThat(story.apply(erasure(fence))).isInstanceOf(Result.Fenced.class);
        assertThat(story.apply(erasure(story.books.state().editPosition()))).isEqualTo(Result.DONE);
    }

    private static Command erasure(EditPosition fence) {
        var conditions = new Conditions(CampaignWrite.ANY_VERSION, Command.NO_KEY, fence);
        return new UserCommand.Erase(List.of(new Erasure(10, 1)), conditions, List.of(), 1);
    }
}
