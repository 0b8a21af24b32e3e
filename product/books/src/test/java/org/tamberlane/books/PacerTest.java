package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.Allotment;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.GroupBalance;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.LeaseCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.PacerCommand;
import org.tamberlane.books.command.PlanMark;
import org.tamberlane.books.pacing.DemandPacer;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Money;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.Report;

class PacerTest {
    private final Story story = new Story(10);
    private final DemandPacer pacer = new DemandPacer(story.books.estimator());
    private long sequence;

    @Test
    void aCampaignsSumsFollowItsCurrentAccounts() throws IOException {
        Story.Holder first = story.holder().want(4);
        Story.Holder second = story.holder().want(9);
        first.bid();
        first.renew();
        assertSums(9, true);

        story.books = Books.read(new ByteArrayInputStream(Story.bytes(story.books.capture())));
        assertSums(9, true);

        story.pass(11_000, first);
        assertThat(second.granted).isEqualTo(6);
        assertSums(3, false);

        story.put(Story.campaign(2));
        assertSums(0, false);
    }

    @Test
    void onlyTodaysMarkIsKeptAndItOutlivesASnapshot() throws IOException {
        var mark = new PlanMark(1, 2, 3, 4, 5, 6);
        story.apply(new PacerCommand.MarkPlan(0, story.book().today().epochDay() - 1, mark));
        assertThat(story.book().today().planMark()).as("yesterday's").isNull();
        story.apply(new PacerCommand.MarkPlan(0, story.book().today().epochDay(), mark));
        story.books = Books.read(new ByteArrayInputStream(Story.bytes(story.books.capture())));
        assertThat(story.book().today().planMark()).isEqualTo(mark);
    }

    @Test
    void aRecallEndsOnlyTheGenerationThatItNames() {
        story.holder().want(4);
        var recall = new PacerCommand.Recall(0, story.book().listing().generation());
        story.apply(recall);
        story.apply(recall);
        assertThat(story.book().listing().generation()).isEqualTo(recall.generation() + 1);
        assertSums(0, false);
        assertThat(story.book().today().heldNanoUsd())
                .as("until it is returned")
                .isEqualTo(4 * DOLLAR);
    }

    /** An urgent want makes the campaign scarce, and the other kind lets it rest. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSpentCampaignGetsMoneyThatComesFreeMuchLater(boolean urgent) {
        Story.Holder rich = story.holder().want(10);
        Bid bid = rich.bid();
        long poor = story.holder().lease;
        assertThat(pace(30_000, poor, urgent, rich)).isZero();
        assertThat(story.book().listing().scarce()).isEqualTo(urgent);

        story.lose(bid);

        assertThat(pace(1_500, poor, urgent, rich)).isEqualTo(DOLLAR);
    }

    /** At most of these moments the share is gone and back, a little lower, between two of the pacer's looks at the group. */
    @ParameterizedTest
    @CsvSource({"5000, true", "5500, false", "6000, true", "6500, false", "6500, true"})
    void aMemberWhoseTurnCameWhileItsOrderHadNoShareGetsMoneyAfterTheNextRound(long editMillis, boolean urgent) {
        Group order = Group.unlimited(GroupId.order("spring"), "acme");
        var daily = new Money(100_000 * DOLLAR);
        write(order.withLimits(Campaign.Status.ACTIVE, daily, null));
        story.put(Story.campaign(10).withOrder("spring"));
        divide(order.id(), 1, 50_000);
        Story.Holder other = story.holder().want(1);
        long lease = story.holder().lease;
        sequence = 1;
        pace(editMillis, lease, urgent, other);

        write(order.withLimits(Campaign.Status.ACTIVE, daily, new Money(5_000_000 * DOLLAR)));
        lease = story.holder().lease;
        sequence = 0;
        assertThat(pace(700, lease, urgent, other)).isZero();
        divide(order.id(), 2, 49_999);

        assertThat(pace(500, lease, urgent, other)).isEqualTo(5 * DOLLAR);
    }

    private void write(Group group) {
        story.apply(new GroupCommand.Write(group, Merge.Part.ALL, CampaignWrite.ANY_VERSION, true));
    }

    private void divide(GroupId group, long round, long dollars) {
        var shares = new TreeMap<>(
                Map.of(story.book().today().epochDay(), dollars * DOLLAR, GroupBalance.LIFETIME, dollars * DOLLAR));
        story.apply(new GroupCommand.Yield(round, round, List.of(new GroupCommand.Amounts(group, new TreeMap<>()))));
        story.apply(new GroupCommand.Divide(round, List.of(new GroupCommand.Amounts(group, shares)), List.of()));
    }

    /** Returns what the lease has been granted by then. */
    private long pace(long millis, long lease, boolean urgent, Story.Holder other) {
        var want = new Report(0, story.book().listing().generation(), 0, 0, 5 * DOLLAR, urgent, 0);
        for (long left = millis; left > 0; left -= 100) {
            story.pass(100, other);
            pacer.review(story.books.state()).forEach(story::apply);
            sequence++;
            var renewal =
                    new Renewal(0, lease, sequence, sequence - 1, 0, false, sequence == 1 ? List.of(want) : List.of());
            List<Allotment> allotments =
                    pacer.propose(story.books.state(), story.books.state().lease(lease), renewal);
            story.apply(new LeaseCommand.Renew("broker", renewal, allotments));
        }
        return story.books.state().lease(lease).heldNanoUsd().longValueExact();
    }

    private void assertSums(long leasedDollars, boolean wanted) {
        assertThat(story.book().leasedNanoUsd()).isEqualTo(leasedDollars * DOLLAR);
        assertThat(story.book().isWanted()).isEqualTo(wanted);
    }
}
