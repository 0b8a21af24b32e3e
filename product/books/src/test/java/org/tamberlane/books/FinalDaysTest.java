package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Spool.spooled;
import static org.tamberlane.books.Story.DOLLAR;
import static org.tamberlane.escrow.message.Notice.Kind.UNPRICED_WIN;
import static org.tamberlane.escrow.message.Notice.Kind.WIN;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.shares.ShareRound;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Money;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.Receipt;

/** Three bids of a dollar lapse under a daily budget of three, and spools bring their wins after that day is final. */
class FinalDaysTest {
    private static final LocalDate DAY = LocalDate.parse("2027-01-04");
    private static final GroupId ACME = new GroupId(GroupId.Kind.ADVERTISER, "acme");

    private final Story story = new Story(3);
    private final List<Story> shards = List.of(story, new Story());
    private final Story.Holder holder = story.holder().want(3);
    private final List<Bid> bids = List.of(holder.bid(), holder.bid(), holder.bid());

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 20})
    void theyAreChargedAsFarAsTheirOwnDayLeftMoneyAndTakeNoneOfTodays(int days) {
        story.pass(2 * Story.UNTIL_CLOSED);
        story.win(story.holder().want(1).bid(), 1);
        passDays(1, days);
        DaySpend ofBids = story.spend(DAY.toString());

        for (Bid bid : bids) {
            story.notify(spooled(WIN, bid, DOLLAR));
            story.restart();
        }

        assertThat(story.spend(DAY.toString())).isEqualTo(ofBids);
        assertThat(story.spend().totals()).isEqualTo(new Totals(2 * DOLLAR, 0, 0, DOLLAR, 3, 3));
        assertThat(story.book().budget().lifetimeChargedNanoUsd()).isEqualTo(3 * DOLLAR);
        assertThat(story.holder().want(5).granted).as("less the write-off").isEqualTo(2);
        assertThat(story.spend().limitNanoUsd()).isEqualTo(3 * DOLLAR);

        passDays(days + 1, days + 1);
        assertThat(story.spend(DAY.plusDays(days).toString()).chargedEarlierNanoUsd())
                .isEqualTo(2 * DOLLAR);
    }

    @Test
    void theTotalBudgetMustCoverThemToo() {
        passDays(1, 1);
        story.put(Story.campaign(Story.ID, 3, 2L, "UTC", null, null));

        bids.forEach(bid -> story.notify(spooled(WIN, bid, DOLLAR)));

        assertThat(story.spend().totals()).isEqualTo(new Totals(2 * DOLLAR, 0, 0, DOLLAR, 3, 3));
    }

    @Test
    void aZeroThatTookItsWholeBidIsChargedItsLatePrice() {
        bids.forEach(bid -> story.notify(new Notice(UNPRICED_WIN, bid, 0, 0)));
        passDays(1, 1);

        bids.forEach(bid -> story.win(bid, 1));

        assertThat(story.spend().totals()).isEqualTo(new Totals(3 * DOLLAR, 0, 0, 0, 0, 0));
        assertThat(story.holder().want(5).granted).isEqualTo(3);
    }

    @Test
    void whatTheyTakeIsNotLeftForARefusedWin() {
        story.put(Story.campaign(2));
        passDays(1, 1);

        story.notify(spooled(WIN, bids.get(0), DOLLAR));
        story.notify(spooled(WIN, bids.get(1), DOLLAR));
        assertThat(story.win(bids.get(2), 1)).isEqualTo(Receipt.GONE);

        assertThat(story.spend().refused().nanoUsd()).isEqualTo(DOLLAR);
    }

    /** No round has given this shard a share of that day, so each win waits for one. */
    @ParameterizedTest
    @CsvSource({"0, 0", "2, 2", "9, 3"})
    void aGroupPaysFromWhatAllShardsLeftOfThatDay(long groupBudget, long charged) {
        assertThat(chargedUnderGroup(groupBudget, 3))
                .isEqualTo(new Totals(charged * DOLLAR, 0, 0, (3 - charged) * DOLLAR, 3, 3));
    }

    /** Expected to fail. */
    @Test
    void aGroupStillPaysAfterMoreThanAWeek() {
        Totals totals = chargedUnderGroup(9, 9);

        expectToFail(() -> assertThat(totals.chargedNanoUsd()).isEqualTo(3 * DOLLAR));
    }

    private Totals chargedUnderGroup(long groupBudget, int days) {
        Group group =
                Group.unlimited(ACME, "acme").withLimits(Campaign.Status.ACTIVE, new Money(groupBudget * DOLLAR), null);
        shards.forEach(
                shard -> shard.apply(new GroupCommand.Write(group, Merge.Part.ALL, CampaignWrite.ANY_VERSION, true)));
        passDays(1, days);

        for (Bid bid : bids) {
            for (int rounds = 0; story.notify(spooled(WIN, bid, DOLLAR)) == Receipt.DEFERRED; rounds++) {
                assertThat(rounds).isLessThan(2);
                story.restart();
                holdRound();
            }
        }

        return story.spend().totals();
    }

    private void passDays(int from, int to) {
        for (int day = from; day <= to; day++) {
            for (Story shard : shards) {
                shard.wall(DAY.plusDays(day) + "T00:00:01Z");
                shard.pass(7_200_000);
            }
        }
    }

    private void holdRound() {
        var spans = story.books.state().groups().get(ACME).deferredSpans();
        var round = new ShareRound(
                List.of(shards.stream()
                        .map(shard -> shard.books.state().groups().get(ACME).balance(spans))
                        .toList()),
                1);
        applyEach(round.conclusions(applyEach(round.divisions(applyEach(round.openings())))));
    }

    private List<Result> applyEach(List<? extends GroupCommand> byShard) {
        return IntStream.range(0, byShard.size())
                .mapToObj(shard -> shards.get(shard).apply(byShard.get(shard)))
                .toList();
    }
}
