package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.books.Story.Holder;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.GroupBalance;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.history.MemoryHistoryLog;
import org.tamberlane.books.leader.EmbargoPlan;
import org.tamberlane.books.report.Refused;
import org.tamberlane.books.shares.ShareRound;
import org.tamberlane.books.shares.ShareSurvey;
import org.tamberlane.books.state.GroupTable;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Naming;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.wire.Format;

/** Advertisers and orders in the books. Each bid and each amount is in whole dollars. */
class GroupTest {
    private static final GroupId ORDER = GroupId.order("spring");
    private static final GroupId ACME = GroupId.advertiser("acme");

    private static final String AUCKLAND = "Pacific/Auckland";

    private final Story story = new Story();

    @Test
    void membersShareTheLeastOfTheirOrdersAndTheirAdvertisersBudgets() {
        write(story, group(ORDER, 10L, null), false);
        write(story, group(ACME, null, 14L), false);

        assertThat(member(story, "a", "spring").want(7).granted).isEqualTo(7);
        assertThat(member(story, "b", "spring").want(7).granted).isEqualTo(3);
        story.restart();
        assertThat(member(story, "c", null).want(7).granted).isEqualTo(4);
    }

    @Test
    void aCutRecallsOnlyIfItIsBelowTheCommittedMoney() {
        write(story, group(ORDER, 10L, null), false);
        member(story, "a", "spring").want(6);

        write(story, group(ORDER, 6L, null), false);
        assertThat(generation("a")).isOne();
        write(story, group(ORDER, 5L, null), false);
        assertThat(generation("a")).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"2, 9, 9, 9", "9, 2, 9, 9", "9, 9, 2, 9", "9, 9, 9, 2"})
    void aCutRecallsTheMoneyThatRefusedWinsHaveUsed(long daily, long total, long ordersDaily, long ordersTotal) {
        write(story, group(ORDER, 9L, 9L), false);
        Holder holder = member(story, "a", "spring").want(1);
        Bid late = holder.bid();
        story.pass(story.books.state().timeline().settings().horizonMillis() + 120_000);
        assertThat(story.win(late, 1)).isEqualTo(Receipt.GONE);
        assertThat(story.holder("a", 0).want(2).granted).isEqualTo(2);
        int before = generation("a");

        story.put(Story.campaign("a", daily, total, "UTC", null, null).withOrder("spring"));
        write(story, group(ORDER, ordersDaily, ordersTotal), false);

        assertThat(generation("a")).isGreaterThan(before);
    }

    @Test
    void aJoiningCampaignBringsItsSpend() {
        write(story, group(ORDER, null, 5L), false);
        member(story, "a", "spring").want(4);
        Holder outsider = member(story, "b", null).want(2);
        story.win(outsider.bid(), 1);

        story.put(campaign("b", "spring"));

        assertThat(balance(story).line(GroupBalance.LIFETIME).orElseThrow().taken())
                .isEqualTo(6 * DOLLAR);
        assertThat(List.of(generation("a"), generation("b"))).containsOnly(2);
    }

    @Test
    void aLateWinThatTheOrderCannotCoverIsWrittenOffAndStillCounts() {
        write(story, group(ORDER, 1L, null), false);
        Holder first = member(story, "a", "spring").want(1);
        Bid late = first.bid();
        story.pass(Story.UNTIL_CLOSED, first);
        Holder second = member(story, "b", "spring").want(1);

        story.win(late, 1);
        write(story, group(ORDER, 3L, null), false);

        assertThat(story.wins.getFirst().chargedNanoUsd()).isZero();
        assertThat(second.want(9).granted).isEqualTo(2);
    }

    @Test
    void aDailyBudgetAppliesFromTodayOnAndAFinalDayStillCountsAgainstItsOwn() {
        write(story, group(ORDER, 5L, null), false);
        story.win(member(story, "a", "spring").want(1).bid(), 1);
        int monday = balance(story).today();
        story.confirm("2027-01-05T00:00:01Z");
        write(story, group(ORDER, 9L, null), false);

        story.pass(story.books.state().timeline().settings().horizonMillis() + 120_000);
        // The campaign is visited when its flight ends, and packs its final days then.
        story.put(Story.campaign("a", 100, null, "UTC", null, "2027-01-05T23:00:00Z")
                .withOrder("spring"));
        story.confirm("2027-01-05T23:00:01Z");
        story.restart();

        assertThat(story.books.state().campaignsById().get("a").recentDays()).hasSize(1);
        assertThat(balance(story).line(monday))
                .contains(new GroupBalance.Line(monday, 5 * DOLLAR, 5 * DOLLAR, DOLLAR, DOLLAR, 0));
    }

    @Test
    void aCutUnderAFalseDateHoldsWhenTheTimeGoesBack() {
        write(story, group(ORDER, 10L, null), false);
        story.put(campaign("a", "spring"));
        story.confirm("2027-02-01T12:00:00Z");
        write(story, group(ORDER, 2L, null), false);

        story.confirm("2027-01-04T13:00:00Z");

        assertThat(story.holder("a", 0).want(10).granted).isEqualTo(2);
    }

    @Test
    void theLargestBudgetsOverflowNoSum() {
        for (int i = 0; i < 20; i++) {
            story.put(Story.campaign("c" + i, 1_000_000_000, null, "UTC", null, null));
            story.holder("c" + i, 0).want(1_000_000_000);
        }
        write(story, group(ACME, 1_000_000_000L, null), false);

        assertThat(member(story, "a", null).want(1).granted).isZero();
    }

    @Test
    void anAttemptIsRememberedWithoutACopyOfItsOrder() {
        List<String> labels =
                IntStream.range(0, 20).mapToObj(n -> n + "x".repeat(250)).toList();
        Group order = group(ORDER, 1L, null).withNaming(new Naming(null, labels));
        write(story, order, false);
        int bytesBefore = Story.bytes(story.books.capture()).length;

        var stale = new GroupCommand.Write(order.withLimits(order.status(), null, null), Merge.Part.ALL, 7, false);
        List<Result> refusals = IntStream.rangeClosed(1, 100)
                .mapToObj(attempt -> story.apply(stale.with(1_000, null, attempt)))
                .toList();

        assertThat(Story.bytes(story.books.capture()).length - bytesBefore).isLessThan(100 * 50);
        story.restart();
        assertThat(story.apply(stale.with(1_000, null, 1)))
                .isEqualTo(refusals.getFirst())
                .isInstanceOfSatisfying(Result.GroupWritten.class, repeat -> {
                    assertThat(repeat.kind()).isEqualTo(WriteOutcome.Kind.STALE);
                    assertThat(repeat.group()).matches(order::sameSettings);
                });
    }

    @Test
    void anEndMustTakeHoldAsFastAsACut() {
        Group order = group(ORDER, 1L, null);
        write(story, order, false);

        assertThat(Stream.of(order.withTimes("UTC", null, Instant.EPOCH), group(ORDER, 2L, null)))
                .map(edited -> EmbargoPlan.mayCut(
                        new GroupCommand.Write(edited, Merge.Part.ALL, 1, false), story.books.state()))
                .containsExactly(true, false);
    }

    @Test
    void soMustACampaignsLowerPriceOrChangedOffer() {
        var lone = new Story(1);
        lone.put(Story.campaign(1).withOffer(Story.campaign(1).offer().withSeats(new TreeMap<>(Map.of("x", "a")))));
        Campaign stored = lone.book().packed().unpack();
        Offer offer = stored.offer();
        long price = offer.bidCpm().nanoUsd();

        assertThat(Stream.of(
                        offer.withBidCpm(new Money(price - 1_000)),
                        offer.within(null, Instant.EPOCH),
                        offer.withBidCpm(new Money(price + 1_000)).withSeats(new TreeMap<>(Map.of("x", "y"))),
                        offer.withBidCpm(new Money(price + 1_000)),
                        offer))
                .map(edited -> EmbargoPlan.mayCut(
                        new EditCommand.Edit(
                                "ann", List.of(new CampaignWrite(stored.withOffer(edited), stored.version()))),
                        lone.books.state()))
                .containsExactly(true, true, true, false, false);

        // Such a patch carries no seats, targeting or creatives.
        assertThat(Stream.of(price - 1_000, price + 1_000))
                .map(edited -> PackedCampaign.of(stored.withOffer(offer.withBidCpm(new Money(edited)))))
                .map(after ->
                        Merge.write(Set.of(Merge.Part.BID_CPM), lone.book().packed(), after))
                .map(patch -> EmbargoPlan.mayCut(new EditCommand.Edit("ann", List.of(patch)), lone.books.state()))
                .containsExactly(true, false);
    }

    @Test
    void anEntryOfFormat6TakesNoGroup() {
        assertThat(write(new Story(1, Format.GROUPS - 1), group(ACME, 1L, null), false))
                .isInstanceOf(Result.Refused.class);
    }

    @Test
    void afterARestoreEveryShardWaitsForOneMembersLongBidsAndNoOtherGroupDoes() {
        for (boolean isMember : new boolean[] {true, false}) {
            List<Story> shards = List.of(new Story(), new Story());
            shards.forEach(shard -> write(shard, group(ORDER, null, 90L), true));
            shards.forEach(shard -> member(shard, "a", "spring"));
            runRound(shards);
            shards.getFirst().put(campaign("long", isMember ? "spring" : null));
            shards.getFirst().holder("long", 3_600).want(1);
            for (Story shard : shards) {
                shard.apply(new EpochCommand.Restore(shard.books.reports().wallMillis() + 1_000, 0, 7));
                shard.wall("2027-01-04T12:00:01Z");
                shard.pass(Story.UNTIL_RETURNED);
            }
            runRound(shards);

            assertThat(shards)
                    .map(shard -> shard.holder("a", 0).want(1).granted)
                    .containsOnly(isMember ? 0L : 1L);
            shards.forEach(shard -> shard.pass(3_700_000));
            runRound(shards);
            assertThat(shards)
                    .map(shard -> shard.holder("a", 0).want(1).granted)
                    .containsOnly(1L);
        }
    }

    @Test
    void aLateWinIsChargedFromAnotherShardsFreeMoneyBeforeThatGrantsMore() {
        List<Story> shards = List.of(story, new Story());
        Bid late = lateBidOfAFullShard(shards, 100);

        story.win(late, 1);
        assertThat(story.wins).isEmpty();
        story.restart();
        runRound(shards);

        assertThat(story.wins).map(WinRow::chargedNanoUsd).containsExactly(DOLLAR);
        assertThat(shards.getLast().holder("b", 0).want(2).granted).isLessThan(2);
    }

    @Test
    void aStreamOfRaisesHoldsUpNoDeferredWin() {
        List<Story> shards = List.of(story, new Story());
        story.win(lateBidOfAFullShard(shards, 100), 1);
        List<Runnable> underWay = new ArrayList<>();
        startRound(shards, 1, underWay);

        for (long budget = 5; !underWay.isEmpty(); budget++) {
            Group raised = group(ORDER, null, budget);
            shards.forEach(shard -> write(shard, raised, true));
            shards.forEach(_ -> underWay.removeFirst().run());
        }

        assertThat(story.wins).map(WinRow::chargedNanoUsd).containsExactly(DOLLAR);
    }

    @Test
    void aWriteOffInOneShardStopsAnothersGrants() {
        List<Story> shards = List.of(story, new Story());
        Bid late = lateBidOfAFullShard(shards, 2);
        Holder other = shards.getLast().holder("b", 0);

        story.win(late, 1);
        assertThat(story.wins).isEmpty();
        runRound(shards);

        assertThat(story.wins).map(WinRow::chargedNanoUsd).containsExactly(0L);
        assertThat(other.want(2).granted).isLessThan(2);
    }

    /** An order has $4. The first shard holds its half, and the money of one of its bids has lapsed. */
    private Bid lateBidOfAFullShard(List<Story> shards, long ownBudget) {
        shards.forEach(shard -> write(shard, group(ORDER, null, 4L), true));
        story.put(Story.campaign("a", ownBudget, null, "UTC", null, null).withOrder("spring"));
        shards.getLast().put(campaign("b", "spring"));
        runRound(shards);
        Holder first = story.holder("a", 0);
        Bid late = first.want(1).bid();
        story.pass(Story.UNTIL_CLOSED, first);
        first.want(3);
        return late;
    }

    /** It is noon on Monday in UTC, and one at night on Tuesday in Auckland. */
    @Test
    void noWriteLeavesAnActiveMemberOnAnotherDateThanItsDailyBudget() {
        story.put(campaign("a", null));
        write(story, group(ORDER, 10L, null).withTimes(AUCKLAND, null, null), false);

        assertThat(story.put(inZone(AUCKLAND).withOrder("spring")).kind()).isEqualTo(WriteOutcome.Kind.AGAINST_GROUP);
        assertThat(story.put(inZone(AUCKLAND)).stored()).isTrue();
        assertThat(story.put(inZone(AUCKLAND).withOrder("spring")).stored()).isFalse();
        write(story, group(ACME, 10L, null).withTimes(AUCKLAND, null, null), false);
        assertThat(story.books.reports().group(ACME)).isEmpty();

        story.confirm("2027-01-05T00:00:01Z");
        assertThat(story.put(inZone(AUCKLAND).withOrder("spring")).stored()).isTrue();
        assertThat(isOpen("a")).isTrue();
    }

    @Test
    void aDateThatEndedInAZoneThatTheGroupHasLeftGetsNoMore() {
        write(story, group(ORDER, 5L, null).withTimes("Asia/Tokyo", null, null), false);
        int monday = balance(story).today();
        story.confirm("2027-01-04T15:00:01Z");

        write(story, group(ORDER, null, 50L), false);
        assertThat(budgetOn(monday)).isEqualTo(5 * DOLLAR);
        story.restart();
        write(story, group(ORDER, 2L, null), false);
        assertThat(budgetOn(monday)).as("new members may bid on it").isEqualTo(2 * DOLLAR);
        write(story, group(ORDER, 99L, null), false);
        assertThat(budgetOn(monday)).isEqualTo(5 * DOLLAR);
        assertThat(budgetOn(monday + 1)).isEqualTo(99 * DOLLAR);

        story.confirm("2027-01-04T13:00:00Z");
        assertThat(budgetOn(monday)).as("the midnight was false").isEqualTo(99 * DOLLAR);
    }

    @Test
    void aDateThatAGroupOnlySkippedByMovingEastHasNotEnded() {
        write(story, group(ORDER, 5L, null), false);
        int monday = balance(story).today();

        write(story, group(ORDER, null, 50L).withTimes(AUCKLAND, null, null), false);
        assertThat(balance(story).line(monday)).isEmpty();
        write(story, group(ORDER, 7L, null), false);
        assertThat(budgetOn(monday)).isEqualTo(7 * DOLLAR);
        write(story, group(ORDER, 7L, null).withTimes(AUCKLAND, null, null), false);
        write(story, group(ORDER, 9L, null), false);
        assertThat(budgetOn(monday)).isEqualTo(9 * DOLLAR);
    }

    @Test
    void noMemberGetsAnEarlierDatesBudgetBesideTheWinsOfAMoveThatARestoreLost() throws IOException {
        List<Bid> open = loseMoveEast(List.of(story));
        open.forEach(bid -> story.win(bid, 1));
        story.pass(Story.UNTIL_RETURNED);
        assertThat(story.grant()).isZero();
        story.restart();
        assertThat(story.grant()).isZero();

        story.confirm("2027-01-06T00:01:00Z");
        story.pass(Story.UNTIL_RETURNED);
        assertThat(story.grant()).isEqualTo(3);
    }

    @Test
    void norDoesAMemberOnAnotherShard() throws IOException {
        List<Story> shards = List.of(new Story(), story);
        loseMoveEast(shards).forEach(bid -> shards.getFirst().win(bid, 1));
        for (int round = 0; round < 2; round++) {
            runRound(shards);
            shards.forEach(shard -> shard.pass(Story.UNTIL_RETURNED));
        }
        runRound(shards);
        assertThat(story.grant()).isZero();

        shards.forEach(shard -> shard.confirm("2027-01-06T00:01:00Z"));
        runRound(shards);
        assertThat(story.grant()).isBetween(1L, 3L);
    }

    @Test
    void lateWinsOfALostMoveAreChargedWhatTheGroupsRealDayHasLeft() throws IOException {
        List<Bid> open = loseMoveEast(List.of(story));
        story.pass(Story.UNTIL_RETURNED);
        Holder other = story.holder().want(6);
        Stream.generate(other::bid).limit(6).forEach(bid -> story.win(bid, 1));
        open.forEach(bid -> story.win(bid, 1));

        assertThat(story.wins.stream().mapToLong(WinRow::chargedNanoUsd).sum()).isEqualTo(10 * DOLLAR);
    }

    /**
     * An order of $10 a day has the member "a" on the first shard, and the story's own on the last. Returns seven bids
     * of "a" that are open at the restore, and are of the next date.
     */
    private List<Bid> loseMoveEast(List<Story> shards) throws IOException {
        boolean shared = shards.size() > 1;
        Story first = shards.getFirst();
        shards.forEach(shard -> write(shard, group(ORDER, 10L, null), shared));
        first.put(campaign("a", "spring"));
        story.put(campaign(Story.ID, "spring"));
        List<byte[]> backups =
                shards.stream().map(shard -> Story.bytes(shard.books.capture())).toList();

        shards.forEach(shard -> write(shard, group(ORDER, null, 50L), shared));
        first.put(Story.campaign("a", 100, null, AUCKLAND, null, null).withOrder("spring"));
        shards.forEach(shard -> shard.confirm("2027-01-05T12:00:00Z"));
        if (shared) {
            runRound(shards);
        }
        List<Bid> open =
                Stream.generate(first.holder("a", 0).want(7)::bid).limit(7).toList();
        assertThat(open.getFirst().day()).isEqualTo(balance(first).today() + 1);

        for (int i = 0; i < shards.size(); i++) {
            Story shard = shards.get(i);
            shard.books = Books.read(new ByteArrayInputStream(backups.get(i)), new MemoryHistoryLog());
            shard.apply(new EpochCommand.Restore(
                    Instant.parse("2027-01-05T12:00:00Z").toEpochMilli(), 0, 7));
            shard.wall("2027-01-05T12:00:00Z");
            shard.pass(10_000);
        }
        return open;
    }

    @Test
    void aChangeIsFoundByItsDateThoughItsGroupHasMovedWestSince() {
        write(story, group(ORDER, null, 10L).withTimes(AUCKLAND, null, null), false);
        write(story, group(ORDER, null, 20L), false);

        LocalDate tuesday = LocalDate.parse("2027-01-05");
        assertThat(story.books
                        .state()
                        .groups()
                        .get(ORDER)
                        .changes()
                        .between(story.books.state().history(), tuesday, tuesday))
                .map(change -> change.after().version())
                .containsExactly(1L);
    }

    @ParameterizedTest
    @CsvSource({"2027-01-04T14:00:00Z, 2", "2027-01-05T14:00:00Z, 10"})
    void aDailyBudgetThatIsSetWhileTheTimeIsAwaitedHoldsFromTheTrueDate(Instant confirmed, long mondaysBudget) {
        List<Story> shards = List.of(new Story(), story);
        shards.forEach(shard -> write(shard, group(ORDER, 10L, null), true));
        shards.forEach(shard -> member(shard, "a", "spring"));
        runRound(shards);
        assertThat(story.holder("a", 0).want(3).granted).isEqualTo(3);
        int monday = balance(story).today();
        var booted = new ClockReading(confirmed.toEpochMilli(), 2, 0);
        for (Story shard : shards) {
            Story.REPLICAS.forEach(
                    name -> shard.apply(new TimeCommand.WallTime(name, booted, 0, Story.REPLICAS, null)));
            write(shard, group(ORDER, 2L, null), true);
            shard.restart();
        }

        for (Story shard : shards) {
            runRound(shards);
            shard.apply(new TimeCommand.ConfirmTime(confirmed.toEpochMilli()));
        }

        assertThat(budgetOn(monday)).isEqualTo(mondaysBudget * DOLLAR);
        assertThat(budgetOn(balance(story).today())).isEqualTo(2 * DOLLAR);
        assertThat(generation("a")).isGreaterThan(mondaysBudget == 2 ? 1 : 0);
        runRound(shards);
        assertThat(shards.stream()
                        .mapToLong(shard -> shard.holder("a", 0).want(10).granted)
                        .sum())
                .isLessThanOrEqualTo(2);
    }

    @Test
    void noLeasedMoneyEntersTheNextDayPastACutThatWaitsForTheDate() {
        write(story, group(ORDER, 10L, null), false);
        member(story, "a", "spring");
        assertThat(story.holder("a", 0).want(3).granted).isEqualTo(3);
        long tuesday = Instant.parse("2027-01-05T00:00:01Z").toEpochMilli();
        Story.REPLICAS.forEach(name ->
                story.apply(new TimeCommand.WallTime(name, new ClockReading(tuesday, 2, 0), 0, Story.REPLICAS, null)));
        write(story, group(ORDER, 2L, null), false);

        story.apply(new TimeCommand.ConfirmTime(tuesday));

        assertThat(story.books
                        .state()
                        .groups()
                        .get(ORDER)
                        .committedNanoUsd(balance(story).today()))
                .isZero();
        assertThat(story.holder("a", 0).want(3).granted).isEqualTo(2);
    }

    @Test
    void aFalseDateMakesNoGroupForgetWhatADayWasBilledOrItsBudget() {
        write(story, group(ORDER, 9L, null), false);
        int monday = balance(story).today();
        story.wall("2027-01-05T12:00:00Z");
        write(story, group(ORDER, 10L, null), false);
        Holder holder = member(story, "a", "spring").want(7);
        Stream.generate(holder::bid).limit(7).forEach(bid -> story.win(bid, 1));

        story.confirm("2028-01-04T12:00:00Z");
        story.pass(4_000_000);
        story.wall("2028-01-05T12:00:00Z");
        story.confirm("2027-01-05T14:00:00Z");

        assertThat(member(story, "b", "spring").want(10).granted).isEqualTo(3);
        assertThat(budgetOn(monday)).isEqualTo(9 * DOLLAR);
    }

    private long budgetOn(int epochDay) {
        return story.books.state().groups().get(ORDER).budgetNanoUsd(epochDay);
    }

    /** Tokyo's Monday ends at three in the afternoon in UTC. */
    @Test
    void aMovedMemberWaitsFromItsGroupsMidnightToItsOwn() {
        story.put(campaign("a", null));
        write(story, group(ORDER, 10L, null).withTimes("Asia/Tokyo", null, null), false);
        story.put(inZone("Asia/Tokyo").withOrder("spring"));
        assertThat(isOpen("a")).isTrue();
        int monday = balance(story).today();

        story.restart();
        story.confirm("2027-01-04T15:00:01Z");
        story.pass(1_000);
        assertThat(isOpen("a")).isFalse();
        write(story, group(ORDER, 99L, null).withTimes("Asia/Tokyo", null, null), false);
        assertThat(balance(story).line(monday).orElseThrow().budget()).isEqualTo(10 * DOLLAR);

        story.confirm("2027-01-05T00:00:01Z");
        story.pass(1_000);
        assertThat(isOpen("a")).isTrue();
    }

    @Test
    void theUpgradeStopsAMemberThatHadEscapedItsOrder() {
        var old = new Story(1, Format.GROUPS);
        old.put(campaign("a", null));
        write(old, group(ORDER, 10L, null).withTimes(AUCKLAND, null, null), false);
        assertThat(old.put(inZone(AUCKLAND).withOrder("spring")).stored()).isTrue();

        old.upgrade();

        assertThat(old.books.state().campaignsById().get("a").listing().open()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0, 2", "1, 1", "2, 0"})
    void refusedWinsTakeWhatTheOrdersFinalDayLeftAndThenTodaysBudget(int chargedOnMonday, long leftOnTuesday) {
        write(story, group(ORDER, 2L, null), false);
        Holder holder = member(story, "a", "spring").want(2);
        List<Bid> late = List.of(holder.bid(), holder.bid());
        story.pass(Story.UNTIL_CLOSED, holder);
        IntStream.range(0, chargedOnMonday)
                .forEach(_ -> story.win(story.holder("a", 0).want(1).bid(), 1));
        story.confirm("2027-01-05T00:00:01Z");
        story.pass(1_000);
        story.pass(story.books.state().timeline().settings().horizonMillis() + 120_000);

        assertThat(late).map(bid -> story.win(bid, 1)).containsOnly(Receipt.GONE);
        story.restart();

        assertThat(story.holder("a", 0).want(9).granted).isEqualTo(leftOnTuesday);
    }

    /** Monday's $4 were shared, and each shard spent some of its half. */
    @ParameterizedTest
    @CsvSource({"0, 0, 0", "2, 0, 0", "2, 1, 1", "2, 2, 2"})
    void onSeveralShardsTheyTakeWhatAllOfThemLeft(int chargedHere, int chargedThere, long takenFromTuesday) {
        List<Story> shards = List.of(story, new Story());
        shards.forEach(shard -> write(shard, group(ORDER, 4L, null), true));
        Holder holder = member(story, "a", "spring");
        member(shards.getLast(), "b", "spring");
        runRound(shards);
        Story other = shards.getLast();
        IntStream.range(0, chargedThere)
                .forEach(_ -> other.win(other.holder("b", 0).want(1).bid(), 1));
        List<Bid> late = List.of(holder.want(2).bid(), holder.bid());
        story.pass(Story.UNTIL_CLOSED, holder);
        IntStream.range(0, chargedHere)
                .forEach(_ -> story.win(story.holder("a", 0).want(1).bid(), 1));
        for (Story shard : shards) {
            shard.confirm("2027-01-05T00:00:01Z");
            shard.pass(1_000);
            shard.pass(shard.books.state().timeline().settings().horizonMillis() + 120_000);
        }
        runRound(shards);

        late.forEach(bid -> assertThat(story.win(bid, 1)).isIn(Receipt.GONE, Receipt.DEFERRED));
        runRound(shards);
        assertThat(late).map(bid -> story.win(bid, 1)).containsOnly(Receipt.GONE);
        runRound(shards);

        assertThat(story.books.state().campaignsById().get("a").today().refused())
                .isEqualTo(new Refused(takenFromTuesday * DOLLAR, (2 - takenFromTuesday) * DOLLAR));
        long free = shards.stream()
                .map(GroupTest::balance)
                .mapToLong(each -> each.line(each.today()).orElseThrow().free())
                .sum();
        assertThat(free).isEqualTo((4 - takenFromTuesday) * DOLLAR);
    }

    private boolean isOpen(String id) {
        return story.books.state().campaignsById().get(id).listing().open();
    }

    private static Campaign inZone(String zone) {
        return Story.campaign("a", 100, null, zone, null, null);
    }

    @Test
    void aNodeThatIsOffDutyRunsARoundOnlyOnceItIsOverdue() {
        List<Story> shards = List.of(story, new Story());
        shards.forEach(shard -> write(shard, group(ORDER, null, 4L), true));
        ShareSurvey survey = survey(shards, false);

        assertThat(Stream.generate(() -> survey.dueRounds().size()).limit(7).toList())
                .startsWith(0, 0, 0)
                .endsWith(1);
        runRound(shards);
        assertThat(survey.dueRounds()).isEmpty();
    }

    @Test
    void aRoundWaitsForACutToBeCopiedAndForNoOtherEdit() {
        List<Story> shards = List.of(story, new Story());
        shards.forEach(shard -> write(shard, group(ORDER, null, 4L), true));

        write(story, group(ORDER, null, 5L), true);
        story.restart();
        assertThat(survey(shards, true).dueRounds()).hasSize(1);

        write(story, group(ORDER, null, 4L), true);
        assertThat(survey(shards, true).dueRounds()).isEmpty();
    }

    @Test
    void aLargeBidTakesTheOtherShardsFreeMoneySoThatTheyCallBackWhatLiesIdle() {
        assertThat(ShareRound.isDue(List.of(partOf100(45, 5, 97), partOf100(45, 5, 0))))
                .isTrue();
        assertThat(ShareRound.isDue(List.of(partOf100(90, 5, 97), partOf100(0, 5, 0))))
                .isFalse();
        assertThat(ShareRound.isDue(List.of(partOf100(45, 5, 101), partOf100(45, 5, 0))))
                .isFalse();
    }

    @Test
    void aBidThatNoMoneyPaysForKeepsNoneFromASmallerOne() {
        assertThat(ShareRound.isDue(List.of(partOf100(90, 5, 97), partOf100(0, 5, 1))))
                .isTrue();
    }

    /** One shard's part of $100. */
    private static GroupBalance partOf100(long free, long leased, long wanted) {
        return new GroupBalance(
                ORDER,
                1,
                1,
                new GroupBalance.Rounds(1, 0, 1, 0, false),
                1,
                new GroupBalance.Demand(
                        1, leased * DOLLAR, wanted * DOLLAR, wanted * DOLLAR, false, false, leased * DOLLAR),
                List.of(new GroupBalance.Line(
                        GroupBalance.LIFETIME,
                        100 * DOLLAR,
                        (free + leased) * DOLLAR,
                        leased * DOLLAR,
                        leased * DOLLAR,
                        0)));
    }

    /** Any number of nodes run rounds, whose commands are delayed, repeated and lost, while every shard takes all that it may. */
    @Test
    void noInterleavingOfRoundsSharesOutMoreThanTheBudget() {
        for (int seed = 0; seed < 100; seed++) {
            var random = new SplittableRandom(seed);
            List<Story> shards = List.of(new Story(), new Story());
            shards.forEach(shard -> write(shard, group(ORDER, null, 90L), true));
            List<Holder> holders =
                    shards.stream().map(shard -> member(shard, "a", "spring")).toList();
            List<Runnable> underWay = new ArrayList<>();
            for (int step = 0; step < 200; step++) {
                int choice = random.nextInt(10);
                if (choice == 0) {
                    Holder holder = holders.get(random.nextInt(2));
                    holder.want(holder.wanted + random.nextInt(20));
                } else if (choice <= 2 || underWay.isEmpty()) {
                    startRound(shards, random.nextLong(1, Long.MAX_VALUE), underWay);
                } else {
                    int next = Math.max(0, underWay.size() - 1 - random.nextInt(4));
                    (choice == 3 ? underWay.get(next) : underWay.remove(next)).run();
                }
                assertThat(sharedOut(shards)).as("seed " + seed).isLessThanOrEqualTo(90 * DOLLAR);
            }
            runRound(shards);
            assertThat(sharedOut(shards)).as("after one whole round").isEqualTo(90 * DOLLAR);
        }
    }

    private static ShareSurvey survey(List<Story> shards, boolean onDuty) {
        var replicas = new ShareSurvey.Replicas() {
            @Override
            public <T> T read(int shard, Function<GroupTable, T> query) {
                return query.apply(shards.get(shard).books.state().groups());
            }
        };
        return new ShareSurvey(shards.size(), replicas, () -> onDuty, new SplittableRandom(1));
    }

    private static void runRound(List<Story> shards) {
        List<Runnable> underWay = new ArrayList<>();
        startRound(shards, 1, underWay);
        while (!underWay.isEmpty()) {
            underWay.removeFirst().run();
        }
    }

    private static void startRound(List<Story> shards, long nonce, List<Runnable> underWay) {
        var round =
                new ShareRound(List.of(shards.stream().map(GroupTest::balance).toList()), nonce);
        submit(
                shards,
                round.openings(),
                underWay,
                opened -> submit(
                        shards,
                        round.divisions(opened),
                        underWay,
                        divided -> submit(shards, round.conclusions(divided), underWay, _ -> {})));
    }

    private static void submit(
            List<Story> shards, List<? extends Command> byShard, List<Runnable> underWay, Consumer<List<Result>> next) {
        SortedMap<Integer, Result> results = new TreeMap<>();
        IntStream.range(0, byShard.size())
                .forEach(shard -> underWay.add(() -> {
                    Result result = shards.get(shard).apply(byShard.get(shard));
                    if (results.putIfAbsent(shard, result) == null && results.size() == shards.size()) {
                        next.accept(List.copyOf(results.values()));
                    }
                }));
    }

    private static long sharedOut(List<Story> shards) {
        return shards.stream()
                .mapToLong(shard -> balance(shard).lines().getFirst().bound())
                .sum();
    }

    private static GroupBalance balance(Story shard) {
        return shard.books.state().groups().get(ORDER).balance();
    }

    private int generation(String id) {
        return story.books.state().campaignsById().get(id).listing().generation();
    }

    private static Holder member(Story shard, String id, @Nullable String order) {
        assertThat(shard.put(campaign(id, order)).stored()).isTrue();
        return shard.holder(id, 0);
    }

    private static Campaign campaign(String id, @Nullable String order) {
        return Story.campaign(id, 100, null, "UTC", null, null).withOrder(order);
    }

    private static Group group(GroupId id, @Nullable Long daily, @Nullable Long total) {
        return Group.unlimited(id, "acme")
                .withLimits(
                        Campaign.Status.ACTIVE,
                        daily == null ? null : new Money(daily * DOLLAR),
                        total == null ? null : new Money(total * DOLLAR));
    }

    private static Result write(Story shard, Group group, boolean shared) {
        return shard.apply(new GroupCommand.Write(group, Merge.Part.ALL, CampaignWrite.ANY_VERSION, shared));
    }
}
