package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.LeaseCommand;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.LargeWant;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.Report;

/** A campaign stays while bids that the books never heard of may still win. */
class DeletionTest {
    private final Story story = new Story(10);
    private final Story.Holder holder = story.holder().want(1);
    private final Bid unreported = holder.bid();

    @Test
    void afterABiddersDeath() {
        var forfeit = new Report(
                0, holder.generation, DOLLAR, 0, 0, false, holder.stampMillis, DOLLAR, 0, 0, LargeWant.NONE, 0);
        story.apply(new LeaseCommand.Renew(
                "broker", new Renewal(0, holder.lease, 100, 0, 0, false, List.of(forfeit)), List.of()));

        assertThatItsLateWinIsChargedDespiteADeletion();
    }

    @Test
    void afterARestoreUntilTheHorizon() {
        story.apply(new EpochCommand.Restore(story.books.reports().wallMillis(), 0, 1));
        assertThatItsLateWinIsChargedDespiteADeletion();
    }

    @Test
    void butNoLonger() {
        story.put(Story.campaign("idle", 1, null, "UTC", null, null).withStatus(Campaign.Status.ARCHIVED));
        story.apply(new EpochCommand.Restore(story.books.reports().wallMillis(), 0, 1));
        story.pass(400_000);
        assertThat(story.books.state().whyNotDeletable("idle")).isPresent();

        story.pass(3_700_000);
        assertThat(story.books.state().whyNotDeletable("idle")).isEmpty();
    }

    private void assertThatItsLateWinIsChargedDespiteADeletion() {
        story.put(Story.campaign(10).withStatus(Campaign.Status.ARCHIVED));
        story.pass(400_000);
        story.apply(new EditCommand.Delete("test", Story.ID, CampaignWrite.ANY_VERSION, 0, 0));
        story.win(unreported, 1);

        assertThat(story.charged()).isOne();
    }
}
