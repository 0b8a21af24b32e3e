package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.Members;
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
}
