package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Spool.spooled;
import static org.tamberlane.books.Story.DOLLAR;
import static org.tamberlane.escrow.message.Notice.Kind.UNPRICED_WIN;
import static org.tamberlane.escrow.message.Notice.Kind.WIN;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Gatherers;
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
import org.tamberlane.books.report.Refused;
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
    private final List<Story> shards = Arrays.asList(story, new Story());
    private final Story.Holder holder = story.holder().want(3);
    private final List<Bid> bids = List.of(holder.bid(), holder.bid(), holder.bid());

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 20})
    void theyAreChargedAsFarAsTheirOwnDayLeftMoney(int days) {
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
        assertThat(story.holder().want(5).granted).isZero();
        assertThat(story.spend().limitNanoUsd()).isEqualTo(3 * DOLLAR);

        passDays(days + 1, days + 1);
        assertThat(story.spend(DAY.plusDays(days).toString()).chargedEarlierNanoUsd())
                .isEqualTo(2 * DOLLAR);
    }

    /** A zero counts for its whole bid. So does a late win without a price that its day had no money for. */
    @ParameterizedTest
    @CsvSource({"true, 1", "true, 20", "false, 1"})
    void whatACorrectionTakesOffADoubtOrAWriteOffGoesBackToTheTotalBudgets(boolean isZero, int days) {
        Group group = Group.unlimited(ACME, "acme").withLimits(Campaign.Status.ACTIVE, null, new Money(3 * DOLLAR));
        story.apply(new GroupCommand.Write(group, Merge.Part.ALL, CampaignWrite.ANY_VERSION, false));
        story.put(Story.campaign(Story.ID, 0, 3L, "UTC", null, null));
        story.pass(isZero ? 0 : 2 * Story.UNTIL_CLOSED);
        bids.forEach(bid -> story.notify(new Notice(Notice.Kind.UNPRICED_WIN, bid, isZero ? 0 : DOLLAR, 0)));
        passDays(1, days);
        story.put(Story.campaign(Story.ID, 9, 3L, "UTC", null, null));
        assertThat(story.book().budget().grantableNanoUsd()).isZero();

        for (int round = 0; round < 2; round++) {
            bids.forEach(bid -> story.notify(spooled(WIN, bid, DOLLAR / 10)));
            story.restart();
            assertThat(story.book().budget().grantableNanoUsd()).isEqualTo(27 * DOLLAR / 10);
        }
    }

    /** Their own day has paid for them, or else today's line, which gets that back. */
    @ParameterizedTest
    @CsvSource({"false, 9", "true, 6"})
    void aZeroForAFinalDaysWinTakesNoMoreOfTodayThanItGivesBack(boolean cameLate, long grantable) {
        passDays(1, cameLate ? 1 : 0);
        bids.forEach(bid -> story.notify(spooled(Notice.Kind.UNPRICED_WIN, bid, DOLLAR)));
        passDays(1, 1);
        story.put(Story.campaign(Story.ID, 9, 20L, "UTC", null, null));

        bids.forEach(bid -> story.notify(spooled(Notice.Kind.UNPRICED_WIN, bid, 0)));
        story.restart();
        assertThat(story.book().budget().grantableNanoUsd()).isEqualTo(grantable * DOLLAR);
        assertThat(story.book().budget().lifetimeLateWriteOffsNanoUsd()).isEqualTo(3 * DOLLAR);

        bids.forEach(bid -> story.notify(spooled(WIN, bid, DOLLAR / 2)));
        assertThat(story.book().budget().lifetimeLateWriteOffsNanoUsd()).isZero();
    }

    @Test
    void refusedWinsTakeWhatAllShardsLeftOfTheirGroupsDay() {
        setGroupBudget(3);
        holdRound();
        passDays(1, 1);
        holdRound();

        for (Bid bid : bids) {
            if (story.win(bid, 1) == Receipt.DEFERRED) {
                shards.forEach(Story::restart);
                holdRound();
            }
            assertThat(story.win(bid, 1)).isEqualTo(Receipt.GONE);
        }

        assertThat(story.book().today().refused()).isEqualTo(new Refused(0, 3 * DOLLAR));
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
    }

    @Test
    void theLineThatShowsThemStaysWithinItsBudget() {
        passDays(1, 1);
        story.notify(spooled(WIN, bids.get(0), DOLLAR));

        Story.Holder today = story.holder().want(5);
        assertThat(today.granted).isEqualTo(2);
        story.win(today.bid(), 1);
        story.win(today.bid(), 1);
        story.notify(spooled(WIN, bids.get(1), DOLLAR));

        assertThat(story.spend().totals().chargedNanoUsd()).isEqualTo(3 * DOLLAR);
        assertThat(story.spend().limitNanoUsd()).isEqualTo(3 * DOLLAR);
    }

    @Test
    void theyAreChargedThoughTodayIsSpent() {
        passDays(1, 1);
        spendToday(3);
        story.notify(spooled(WIN, bids.get(0), DOLLAR));
        story.restart();
        passDays(2, 2);

        assertThat(story.book().budget().lifetimeChargedNanoUsd()).isEqualTo(4 * DOLLAR);
        assertThat(story.spend("2027-01-05").totals()).isEqualTo(new Totals(3 * DOLLAR, 0, 0, DOLLAR, 4, 1));
        assertThat(story.spend().totals()).isEqualTo(new Totals(DOLLAR, 0, 0, -DOLLAR, 0, 0));
        assertThat(story.spend().chargedEarlierNanoUsd()).isEqualTo(DOLLAR);
        assertThat(story.wins.getLast().flags()).containsExactly("correction", "after_final_day");

        int rows = story.wins.size();
        story.notify(spooled(WIN, bids.get(0), DOLLAR));
        passDays(3, 3);
        assertThat(story.wins).hasSize(rows);
    }

    /** The second campaign's come while the first's fill the shard's memory, and are charged while those still wait. */
    @Test
    void moreWaitThanMemoryHolds() {
        List<String> ids = List.of("large", "small");
        List<Notice> wins = new ArrayList<>();
        for (String id : ids) {
            story.put(Story.campaign(id, 60_000, null, "UTC", null, null));
            int count = id.equals("large") ? 50_300 : 5;
            Story.Holder broker = story.holder(id, 0).want(count);
            IntStream.range(0, count).forEach(_ -> wins.add(spooled(WIN, broker.bid(), DOLLAR)));
        }
        passDays(1, 1);
        ids.forEach(id -> story.put(Story.campaign(id, 0, null, "UTC", null, null)));
        wins.stream()
                .gather(Gatherers.windowFixed(1_000))
                .forEach(some -> new Spool(story).forward(some.toArray(Notice[]::new)));
        story.restart();

        for (String id : ids.reversed()) {
            story.put(Story.campaign(id, 60_000, null, "UTC", null, null));
            story.pass(1_200_000);
            Totals totals = story.books.reports().today(id).orElseThrow().totals();
            assertThat(totals.chargedNanoUsd()).isPositive().isEqualTo(totals.wins() * DOLLAR);
        }
    }

    @Test
    void thoseThatWaitGoAheadOfTheNewDaysBidsAndNoLinePassesItsBudget() {
        passDays(1, 1);
        story.put(Story.campaign(2));
        spendToday(2);
        bids.forEach(bid -> story.notify(spooled(WIN, bid, DOLLAR)));

        for (int charged : new int[] {2, 1, 0}) {
            story.wall(story.spend().day().plusDays(1) + "T00:00:01Z");
            assertThat(story.holder().want(2).granted == 0).isEqualTo(charged > 0);
            story.restart();
            story.pass(1_000);
            assertThat(story.charged()).isEqualTo(charged);
        }
    }

    @Test
    void theyTakeNoMoreThanTheirOwnDayLeftHoweverLongTheyWait() {
        story.pass(2 * Story.UNTIL_CLOSED);
        spendToday(1);
        passDays(1, 1);
        spendToday(3);
        bids.forEach(bid -> story.notify(spooled(WIN, bid, DOLLAR)));
        passDays(2, 3);

        assertThat(story.book().budget().lifetimeChargedNanoUsd()).isEqualTo(6 * DOLLAR);
    }

    @Test
    void oneThatTodaysMoneyComesBackForIsChargedTodayAndCountsOnce() {
        passDays(1, 1);
        story.holder().want(3);
        story.notify(spooled(WIN, bids.get(0), DOLLAR));
        assertThat(story.charged()).isZero();
        story.pass(Story.UNTIL_RETURNED + 60_000);

        assertThat(story.spend().totals()).isEqualTo(new Totals(DOLLAR, 0, 0, 0, 1, 1));
        assertThat(story.book().budget().grantableNanoUsd()).isEqualTo(2 * DOLLAR);
    }

    @Test
    void oneThatHasWaitedCountsOnceAgainstTheTotalBudget() {
        passDays(1, 1);
        story.put(Story.campaign(Story.ID, 3, 5L, "UTC", null, null));
        spendToday(3);
        story.notify(spooled(WIN, bids.get(0), DOLLAR));
        passDays(2, 3);
        story.restart();

        assertThat(story.book().budget().grantableNanoUsd()).isEqualTo(DOLLAR);
    }

    @Test
    void aLatePriceWaitsTooAndTheLastOneCounts() {
        story.notify(new Notice(UNPRICED_WIN, bids.get(0), 0, 0));
        passDays(1, 1);
        spendToday(3);
        story.win(bids.get(0), 0.5);
        story.notify(spooled(UNPRICED_WIN, bids.get(1), DOLLAR));
        story.win(bids.get(1), 0.25);
        passDays(2, 2);

        assertThat(story.charged()).isEqualTo(0.75);
    }

    @Test
    void aWinThatNeverFitsHoldsUpNoOtherAndIsForgottenWithItsDay() {
        passDays(1, 1);
        story.put(Story.campaign(0));
        story.notify(spooled(WIN, bids.get(0), DOLLAR));
        story.notify(spooled(WIN, bids.get(1), DOLLAR / 4));
        story.put(Story.campaign(0).withDailyBudget(new Money(DOLLAR / 2)));
        passDays(2, 2);
        assertThat(story.book().budget().lifetimeChargedNanoUsd()).isEqualTo(DOLLAR / 4);

        passDays(100, 100);
        story.put(Story.campaign(3));
        story.wall(DAY.plusDays(101) + "T00:00:01Z");
        assertThat(story.holder().want(3).granted).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"9, 3", "2, 2", "0, 0"})
    void aGroupThatIsSpentTodayPaysOnTheNextDayWithRoom(long then, int charged) {
        setGroupBudget(then);
        passDays(1, 3);
        setGroupBudget(0);
        bids.forEach(this::forward);
        assertThat(story.charged()).isZero();
        passDays(4, 4);
        setGroupBudget(9);

        for (int minute = 0; minute < 2; minute++) {
            shards.forEach(Story::restart);
            holdRound();
            story.pass(60_000);
        }

        assertThat(story.charged()).isEqualTo(charged);
        assertThat(story.books.state().groups().deferred().groups()).isEmpty();
    }

    private void spendToday(int dollars) {
        Story.Holder today = story.holder().want(dollars);
        IntStream.range(0, dollars).forEach(_ -> story.win(today.bid(), 1));
    }

    @Test
    void anOrderIsRefundedNothingForADayBeforeItsMemberJoined() {
        Group order = Group.unlimited(GroupId.order("spring"), "acme")
                .withLimits(Campaign.Status.ACTIVE, new Money(DOLLAR), null);
        story.apply(new GroupCommand.Write(order, Merge.Part.ALL, CampaignWrite.ANY_VERSION, false));
        story.put(inOrder("other"));
        story.win(story.holder("other", 0).want(1).bid(), 1);
        story.notify(new Notice(UNPRICED_WIN, bids.get(0), DOLLAR, 0));
        passDays(1, 4);
        story.put(inOrder(Story.ID));

        story.win(bids.get(0), 0.25);

        assertThat(story.spend().chargedEarlierNanoUsd()).isEqualTo(-3 * DOLLAR / 4);
        assertThat(story.books.state().groups().get(order.id()).committedNanoUsd((int) DAY.toEpochDay()))
                .isEqualTo(DOLLAR);
    }

    private static Campaign inOrder(String id) {
        return Story.campaign(id, 3, null, "UTC", null, null).withOrder("spring");
    }

    @Test
    void aCreditGivesTodayBackOnlyWhatFinalDaysTookOfIt() {
        story.notify(new Notice(UNPRICED_WIN, bids.get(0), DOLLAR, 0));
        passDays(1, 1);

        story.win(bids.get(0), 0.5);
        story.notify(spooled(UNPRICED_WIN, bids.get(1), DOLLAR));
        assertThat(story.book().budget().grantableNanoUsd()).isEqualTo(5 * DOLLAR / 2);
        story.restart();
        story.win(bids.get(1), 0.25);

        assertThat(story.spend().totals().chargedNanoUsd()).isEqualTo(-DOLLAR / 4);
        assertThat(story.book().budget().lifetimeChargedNanoUsd()).isEqualTo(3 * DOLLAR / 4);
        assertThat(story.book().budget().grantableNanoUsd()).isEqualTo(3 * DOLLAR);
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
    @CsvSource({"0, 9, 3, 0", "2, 9, 3, 2", "9, 9, 3, 3", "9, 1, 3, 1", "9, 9, 9, 3", "2, 9, 60, 2"})
    void aGroupPaysFromWhatAllShardsLeftOfThatDayAndHaveToday(long then, long now, int days, long charged) {
        setGroupBudget(then);
        passDays(1, days);
        setGroupBudget(now);

        bids.forEach(this::forward);

        assertThat(story.spend().totals()).isEqualTo(new Totals(charged * DOLLAR, 0, 0, (3 - charged) * DOLLAR, 3, 3));
    }

    @ParameterizedTest
    @CsvSource({"9, 3, 2", "9, 30, 2", "8, 3, 2", "8, 30, 0"})
    void whatAnotherShardSpentOfThatDayIsNotLeft(int formatOfOther, int days, long charged) {
        var other = new Story(3, formatOfOther);
        shards.set(1, other);
        Bid ofOther = other.holder().want(1).bid();
        other.win(ofOther, 1);
        setGroupBudget(3);
        passDays(1, days);
        setGroupBudget(9);
        other.upgrade();

        bids.forEach(this::forward);

        assertThat(story.spend().totals()).isEqualTo(new Totals(charged * DOLLAR, 0, 0, (3 - charged) * DOLLAR, 3, 3));
    }

    private void setGroupBudget(long dollars) {
        Group group =
                Group.unlimited(ACME, "acme").withLimits(Campaign.Status.ACTIVE, new Money(dollars * DOLLAR), null);
        shards.forEach(
                shard -> shard.apply(new GroupCommand.Write(group, Merge.Part.ALL, CampaignWrite.ANY_VERSION, true)));
    }

    private void forward(Bid bid) {
        if (story.notify(spooled(WIN, bid, DOLLAR)) == Receipt.DEFERRED) {
            shards.forEach(Story::restart);
            holdRound();
            assertThat(story.notify(spooled(WIN, bid, DOLLAR))).isEqualTo(Receipt.SAVED);
        }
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
