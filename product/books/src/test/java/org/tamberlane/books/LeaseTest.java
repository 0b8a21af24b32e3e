package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;
import static org.tamberlane.books.Story.campaign;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.report.Standing;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Grant;
import org.tamberlane.escrow.message.LeaseMessage.Ended;
import org.tamberlane.escrow.message.LeaseMessage.Reply;
import org.tamberlane.escrow.message.Stops;

class LeaseTest {
    private final Story story = new Story(10);

    @Test
    void aGreedyPacerGetsOnlyWhatTheBudgetLeaves() {
        assertThat(story.holder().want(7).granted).isEqualTo(7);
        assertThat(story.holder().want(7).granted).isEqualTo(3);
        assertThat(story.holder().want(7).granted).isZero();
    }

    @Test
    void theTotalBudgetCountsEarlierDaysAndWhatTheyStillHold() {
        story.put(campaign(Story.ID, 10, 12L, "UTC", null, null));
        Story.Holder yesterday = story.holder().want(10);
        story.win(yesterday.bid(), 1);
        story.put(campaign(Story.ID, 10, 12L, "UTC", null, null).withStatus(Campaign.Status.PAUSED));
        story.wall("2027-01-05T00:00:00Z");
        story.put(campaign(Story.ID, 10, 12L, "UTC", null, null));

        Story.Holder today = story.holder().want(10);
        assertThat(today.granted).isEqualTo(2);

        yesterday.returned = 4;
        yesterday.renew();
        assertThat(today.want(10).granted).isEqualTo(6);
    }

    @Test
    void grantsAndRecallsAreRepeatedUntilAcknowledged() {
        Story.Holder broker = story.holder().want(0);
        broker.deaf = true;
        broker.want(4);
        story.put(campaign(10).withStatus(Campaign.Status.PAUSED));
        broker.renew();
        broker.deaf = false;

        var heard = (Reply) broker.renew();
        var next = (Reply) broker.renew();

        assertThat(heard.grants()).containsExactly(new Grant(0, 1, 4 * DOLLAR));
        assertThat(heard.listings()).singleElement().matches(listing -> listing.generation() == 2 && !listing.open());
        assertThat(next.grants()).isEmpty();
        assertThat(next.listings()).isEmpty();
    }

    @Test
    void expiryIsFinalAndWhatTheHolderHadCountsAsUsed() {
        Story.Holder broker = story.holder().want(10);
        Bid unreported = broker.bid();
        story.pass(10_000);
        broker.returned = 9;

        assertThat(broker.renew()).isInstanceOf(Ended.class);
        assertThat(story.held()).isEqualTo(10);

        story.win(unreported, 1);
        story.pass(Story.UNTIL_RETURNED - 11_000);
        assertThat(story.held()).isEqualTo(9);
        story.pass(2_000);
        assertThat(story.held()).isZero();
        assertThat(story.charged()).isEqualTo(1);
        assertThat(story.books.reports().leases()).isEmpty();
        assertThat(story.book().accounts()).isEmpty();
    }

    @Test
    void aReportInWhichUsedFallsEndsTheLease() {
        Story.Holder broker = story.holder().want(10);
        broker.used = 5;
        broker.renew();
        broker.used = 4;
        broker.returned = 6;

        assertThat(broker.renew()).isInstanceOf(Ended.class);
        assertThat(story.held()).isEqualTo(10);
    }

    @Test
    void theLimitFollowsACutDown() {
        Story.Holder broker = story.holder().want(10);
        Bid won = broker.bid();
        Bid lost = broker.bid();

        story.put(campaign(1));
        assertThat(story.book().listing().generation()).isEqualTo(2);
        assertThat(story.spend().budgetNanoUsd()).isEqualTo(DOLLAR);
        assertThat(story.spend().limitNanoUsd()).isEqualTo(10 * DOLLAR);

        broker.returned = 8;
        broker.renew();
        story.win(won, 0.5);
        assertThat(story.spend().limitNanoUsd()).isEqualTo(3 * DOLLAR / 2);
        assertThat(story.holder().want(1).granted).isZero();

        story.lose(lost);
        assertThat(story.spend().limitNanoUsd()).isEqualTo(DOLLAR);
    }

    @Test
    void onlyACutBelowCommittedMoneyRecallsIt() {
        story.holder().want(4);

        story.put(campaign(4));
        assertThat(story.book().listing().generation()).isEqualTo(1);

        story.put(campaign(Story.ID, 4, 3L, "UTC", null, null));
        assertThat(story.book().listing().generation()).isEqualTo(2);
    }

    @Test
    void eachScopeOfTheStopSwitchReachesHoldersAndLeavesTheOthers() {
        story.apply(new EditCommand.Switch(EditCommand.Switch.Scope.REGION, "east", true));
        story.apply(new EditCommand.Switch(EditCommand.Switch.Scope.EXCHANGE, "a", true));
        story.apply(new EditCommand.Switch(EditCommand.Switch.Scope.EXCHANGE, "b", true));
        story.apply(new EditCommand.Switch(EditCommand.Switch.Scope.EXCHANGE, "a", false));

        assertThat(((Reply) story.holder().renew()).stops()).isEqualTo(new Stops(false, List.of("east"), List.of("b")));
    }

    @Test
    void standingSaysWhereTheMoneyIs() {
        Story.Holder broker = story.holder().want(6);
        story.win(broker.bid(), 1);
        broker.bid();
        broker.renew();

        Standing standing = story.books.reports().standing(Story.ID).orElseThrow();

        assertThat(List.of(standing.chargedNanoUsd(), standing.awaitingNanoUsd(), standing.freeNanoUsd()))
                .containsExactly(DOLLAR, DOLLAR, 4 * DOLLAR);
        assertThat(standing.leasedNanoUsdByRegion()).containsExactly(Map.entry("east", 4 * DOLLAR));
    }
}
