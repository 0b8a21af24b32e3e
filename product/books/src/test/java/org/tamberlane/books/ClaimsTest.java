package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import it.unimi.dsi.fastutil.ints.IntList;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.ClaimGroup;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.RollCall;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.wire.Format;

/** Three bids are sent, and the budget is cut to nothing. The win of one waits at a bidder until its period has closed. */
class ClaimsTest {
    private static final long TAKER = 7;
    private static final int BIDDER = RollCall.hashOf("bidder");
    private static final long WINDOW_MILLIS = 300_000;

    private final Story story = new Story(3);
    private final Story.Holder holder = story.holder().want(3);
    private final Bid waiting = holder.bid();
    private final Bid other = holder.bid();
    private final TakenBy inTime = new TakenBy(TAKER, waiting.stampMillis(), false);
    private final Claim claim = new Claim(AccountId.of(waiting), DOLLAR);

    @BeforeEach
    void bidAndCut() {
        holder.bid();
        holder.renew();
        story.put(Story.campaign(0));
    }

    @Test
    void onlyWhatIsClaimedStaysHeldAndItPaysForTheWin() throws IOException {
        claimFor(Story.UNTIL_CLOSED + 60_000, claim);
        assertThat(story.held()).isEqualTo(1);
        assertThat(story.books.state().closingDelayMillis()).isGreaterThan(60_000);

        story.books = Books.read(new ByteArrayInputStream(Story.bytes(story.books.capture())));
        claimFor(10_000, claim);
        win(waiting, inTime);

        assertThat(story.spend().totals()).isEqualTo(new Totals(DOLLAR, 0, 0, 0, 1, 0));
        assertThat(story.held()).isZero();
    }

    @Test
    void aClaimOnAnotherCampaignKeepsNothing() {
        var elsewhere = new AccountId(holder.lease, waiting.campaign() + 1, waiting.generation());
        claimFor(Story.UNTIL_CLOSED, new Claim(elsewhere, 100 * DOLLAR));

        assertThat(story.held()).isZero();
    }

    @Test
    void anAccountThatDidNotFitInTheListKeepsUpToTheStatedAmount() {
        var campaigns = new BitSet();
        campaigns.set(waiting.campaign());
        var listed = new Claim(new AccountId(holder.lease, waiting.campaign() + 1, 1), 100 * DOLLAR);
        story.pass(300_000, holder);
        story.apply(
                new NoticeCommand.Keep(new Claims(0, TAKER, stampMillis(), List.of(listed), campaigns, 2 * DOLLAR)));
        story.pass(Story.UNTIL_CLOSED - 300_000, holder);

        assertThat(story.held()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 2", "0, 0, 2", "0, 2, 0", "1, 1, 0", "1, 0, 0"})
    void aGroupKeepsItsAmountOnlyUnderItsLeaseAndGeneration(int leasesOn, int generation, int held) {
        var listed = List.of(new Claim(new AccountId(holder.lease, waiting.campaign() + 1, 1), 100 * DOLLAR));
        var group = new ClaimGroup(holder.lease + leasesOn, generation, 2 * DOLLAR, IntList.of(waiting.campaign()));
        story.pass(300_000, holder);
        story.apply(new NoticeCommand.Keep(
                new Claims(0, TAKER, stampMillis(), listed, new BitSet(), 0, List.of(), List.of(group))));
        story.restart();
        story.pass(Story.UNTIL_CLOSED - 300_000, holder);

        assertThat(story.held()).isEqualTo(held);
    }

    @Test
    void theMoneyReturnsOnceTheClaimsStop() throws IOException {
        claimFor(Story.UNTIL_CLOSED, claim);
        story.books = Books.read(new ByteArrayInputStream(Story.bytes(story.books.capture())));
        story.pass(WINDOW_MILLIS + 34_000, holder);
        assertThat(story.held()).isEqualTo(1);
        story.pass(1_000, holder);

        assertThat(story.held()).isZero();
    }

    @Test
    void itReturnsSoonerIfLedgerTimeHasFallenBehind() {
        claimFor(Story.UNTIL_CLOSED, claim);
        story.apply(new TimeCommand.Step(story.books.state().timeline().ledgerMillis(), 1_000, true));
        story.restart();
        story.pass(WINDOW_MILLIS + 24_000, holder);

        assertThat(story.held()).isZero();
    }

    @Test
    void aSilentBrokerKeepsItsLastBidsMoneyForTheWinsThatWereTakenInTime() {
        story.pass(WINDOW_MILLIS + 33_000);
        story.restart();
        win(other, new TakenBy(TAKER, stampMillis(), true));
        win(waiting, inTime);
        assertThat(story.wins).extracting(WinRow::chargedNanoUsd).containsExactly(0L, DOLLAR);
        assertThat(story.held()).isEqualTo(2);

        story.pass(2_000);
        assertThat(story.held()).isZero();
    }

    @Test
    void aBrokerThatFallsSilentAfterTheCutKeepsItNoLonger() {
        story.pass(3_000, holder);
        story.restart();
        story.pass(WINDOW_MILLIS + 31_000);
        assertThat(story.held()).isEqualTo(3);

        story.pass(1_000);
        assertThat(story.held()).isZero();
    }

    @Test
    void theOlderLostBidsOfALeaseThatHasExpiredFreeTheirMoneyAsUsual() {
        story.put(Story.campaign(5));
        Story.Holder second = story.holder().want(2);
        second.bid();
        story.pass(60_000, second, holder);
        second.bid();
        second.renew();
        story.pass(Story.UNTIL_CLOSED - 60_000, holder);

        assertThat(story.held()).isEqualTo(1);
    }

    @Test
    void aTimelyWinIsChargedThoughItsBidderDiedBeforeItCouldClaim() {
        story.pass(WINDOW_MILLIS - 4_000, holder);
        TakenBy justInTime = loseBidder(holder);
        story.pass(28_000, holder);
        story.restart();
        win(other, new TakenBy(TAKER, stampMillis(), true));
        win(waiting, justInTime);
        assertThat(story.wins).extracting(WinRow::chargedNanoUsd).containsExactly(0L, DOLLAR);

        story.pass(1_000, holder);
        assertThat(story.held()).as("the window and 35 s after the cut").isZero();
    }

    /** Expected to fail: the cut's money is due back first. */
    @Test
    void soItIsIfItsBidderIsBackAWindowLater() {
        story.pass(WINDOW_MILLIS - 4_000, holder);
        TakenBy justInTime = loseBidder(holder);
        story.pass(WINDOW_MILLIS, holder);
        win(waiting, justInTime);

        expectToFail(() -> assertThat(story.charged()).isEqualTo(1));
    }

    /** The bids are another broker's, and their campaign would spend their money again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void allOpenMoneyWaitsForALostBidderOrBroker(boolean isBroker) {
        Story.Holder busy = bidUnderRaisedBudget();
        Bid won = busy.bid();
        holder.rollCall = new RollCall(BIDDER, false, 0);
        story.pass(WINDOW_MILLIS - 4_000, busy, holder);
        TakenBy justInTime = new TakenBy(TAKER, stampMillis(), true);
        holder.rollCall = new RollCall(0, false, stampMillis());
        story.pass(11_000, isBroker ? busy : holder, busy);
        story.restart();
        story.pass(WINDOW_MILLIS + 13_000, isBroker ? busy : holder, busy);
        win(won, justInTime);
        assertThat(List.of(story.charged(), story.held())).containsExactly(1.0, 1.0);

        story.pass(1_000, busy);
        assertThat(story.held()).isZero();
    }

    @Test
    void theWaitEndsOnceThatBidderIsBackAtAnyBrokerWithNothingToForward() {
        Story.Holder busy = bidUnderRaisedBudget();
        story.pass(WINDOW_MILLIS - 4_000, busy, holder);
        loseBidder(busy);
        holder.rollCall = new RollCall(RollCall.hashOf("another"), false, 0);
        story.pass(60_000, busy, holder);
        holder.rollCall = new RollCall(BIDDER, true, 0);
        story.pass(5_000, busy, holder);
        story.restart();
        assertThat(story.held()).as("the lost bid, and a dollar in hand").isEqualTo(2);

        holder.rollCall = new RollCall(BIDDER, false, 0);
        story.pass(2_000, busy, holder);
        assertThat(story.held()).isEqualTo(1);
    }

    @Test
    void itGoesOnIfAnotherBidderFellSilentAtTheSameTime() {
        Story.Holder busy = bidUnderRaisedBudget();
        holder.rollCall = new RollCall(BIDDER, false, 0);
        story.pass(WINDOW_MILLIS - 4_000, busy, holder);
        long lastStampMillis = stampMillis();
        story.pass(10_000, busy, holder);
        busy.rollCall = new RollCall(0, false, lastStampMillis);
        story.pass(2_000, busy, holder);
        holder.rollCall = new RollCall(0, false, lastStampMillis);
        story.pass(60_000, busy, holder);

        assertThat(story.held()).as("the lost bid, and a dollar in hand").isEqualTo(2);
    }

    @Test
    void aLaterLossDoesNotDelayTheMoneyOfAnEarlierOne() {
        Story.Holder busy = bidUnderRaisedBudget();
        busy.bid();
        loseBidder(busy);
        story.pass(WINDOW_MILLIS - 10_000, busy, holder);
        loseBidder(busy);
        story.pass(14_000, busy, holder);
        assertThat(story.held()).isEqualTo(5);

        for (int second = 0; second < 60; second++) {
            story.pass(1_000, busy, holder);
            assertThat(story.held()).isZero();
        }
    }

    @Test
    void noMoneyWaitsForALostBidderBeforeTheUpgrade() {
        var older = new Story(3, Format.SILENT_MONEY - 1);
        Story.Holder broker = older.holder().want(1);
        broker.bid();
        broker.rollCall = new RollCall(BIDDER, false, 0);
        older.pass(60_000, broker);
        broker.rollCall = new RollCall(0, false, broker.stampMillis);
        older.pass(Story.UNTIL_CLOSED - 60_000, broker);

        assertThat(older.held()).isZero();
    }

    /** The first taker has one win that it could not read for too long, and one that it could. */
    @Test
    void aWinThatPartialClaimsLeftOutTakesNoOtherTakersMoney() {
        Story.Holder busy = bidUnderRaisedBudget();
        Bid readable = busy.bid();
        Bid mended = busy.want(4).bid();
        Bid neighbours = busy.bid();
        var one = new Claim(AccountId.of(readable), DOLLAR);
        var both = new Claim(one.account(), 2 * DOLLAR);
        for (long millis = 0; millis < 2 * Story.UNTIL_RETURNED; millis += 1_000) {
            story.pass(1_000, busy);
            var own = new Claims(0, TAKER, stampMillis(), List.of(millis < 5_000 ? both : one), new BitSet(), 0);
            story.apply(new NoticeCommand.Keep(millis < 5_000 ? own : own.asPartial()));
            story.apply(new NoticeCommand.Keep(new Claims(0, TAKER + 1, stampMillis(), List.of(one), new BitSet(), 0)));
        }
        story.put(Story.campaign(0));

        win(readable, inTime);
        story.restart();
        story.apply(new NoticeCommand.Keep(new Claims(0, TAKER, stampMillis() + 1, List.of(one), new BitSet(), 0)));
        win(mended, inTime);
        win(neighbours, new TakenBy(TAKER + 1, neighbours.stampMillis(), true));

        assertThat(story.wins).extracting(WinRow::chargedNanoUsd).containsExactly(DOLLAR, 0L, DOLLAR);
    }

    @Test
    void aSilenceKeepsNothingForAWinWhoseMoneyHadLapsed() {
        story.put(Story.campaign(5));
        Story.Holder second = story.holder().want(2);
        Bid old = second.bid();
        story.pass(Story.UNTIL_CLOSED, second);
        Bid young = second.bid();
        story.put(Story.campaign(0));
        story.pass(5_000);
        win(old, new TakenBy(TAKER, old.stampMillis(), true));
        win(young, new TakenBy(TAKER, young.stampMillis(), true));

        assertThat(story.wins).extracting(WinRow::chargedNanoUsd).containsExactly(0L, DOLLAR);
    }

    @Test
    void itReturnsThoughALongerWindowLetsNoPeriodClose() {
        claimUntilClosingPauses(claim);
        assertThat(story.held()).isEqualTo(1);
        story.pass(WINDOW_MILLIS + 35_000, holder);

        assertThat(story.held()).isZero();
    }

    @Test
    void whileNoPeriodClosesItFollowsTheClaimAndPaysForNoOtherWin() {
        claimUntilClosingPauses(new Claim(claim.account(), 2 * DOLLAR));
        var late = new TakenBy(TAKER, stampMillis(), false);
        claimFor(7_000, claim);
        assertThat(story.held()).isEqualTo(1);

        win(other, late);
        win(waiting, inTime);
        assertThat(story.wins).extracting(WinRow::chargedNanoUsd).containsExactly(0L, DOLLAR);
    }

    @Test
    void aWinThatWasNotClaimedCannotTakeTheMoney() {
        claimFor(Story.UNTIL_CLOSED, claim);
        win(other, new TakenBy(TAKER, stampMillis(), false));
        win(waiting, inTime);

        assertThat(story.wins).extracting(WinRow::chargedNanoUsd).containsExactly(0L, DOLLAR);
    }

    @Test
    void norCanOneOfABidderThatWasCutOffAtTheClosing() {
        claimFor(Story.UNTIL_CLOSED, claim);
        story.apply(new NoticeCommand.Keep(new Claims(0, TAKER + 1, stampMillis(), List.of(claim), new BitSet(), 0)));
        claimFor(10_000, claim);
        win(other, new TakenBy(TAKER + 1, other.stampMillis(), true));
        win(waiting, inTime);

        assertThat(story.wins).extracting(WinRow::chargedNanoUsd).containsExactly(0L, DOLLAR);
    }

    @Test
    void aLateRepeatThatOvertakesTheWinIsChargedAfterAll() {
        claimFor(Story.UNTIL_CLOSED, claim);
        win(waiting, new TakenBy(TAKER + 1, stampMillis(), false));
        win(waiting, inTime);
        win(waiting, inTime);

        assertThat(story.wins).extracting(WinRow::writtenOffNanoUsd).containsExactly(DOLLAR, -DOLLAR);
        assertThat(story.spend().totals()).isEqualTo(new Totals(DOLLAR, 0, 0, 0, 1, 1));
        assertThat(story.held()).isZero();
    }

    @Test
    void aClaimedWinThatFollowsAFinalLossIsStillLate() {
        story.lose(waiting);
        claimFor(Story.UNTIL_CLOSED + 120_000, claim);
        win(waiting, inTime);

        assertThat(story.spend().totals()).isEqualTo(new Totals(0, 0, DOLLAR, 0, 1, 1));
    }

    @Test
    void norDoesItTakeAnotherBidsMoneyBehindALateRepeat() {
        story.lose(waiting);
        claimFor(Story.UNTIL_CLOSED, new Claim(claim.account(), 2 * DOLLAR));
        win(waiting, new TakenBy(TAKER + 1, stampMillis(), false));
        win(waiting, inTime);

        assertThat(story.spend().totals().chargedNanoUsd()).isZero();
        assertThat(story.held()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(longs = {3_800_000, 7_600_000})
    void norOnceItHasWaitedPastTheHorizon(long waitMillis) {
        story.lose(waiting);
        claimFor(waitMillis, new Claim(claim.account(), 2 * DOLLAR));
        var spooled = new Notice(Notice.Kind.WIN, waiting, DOLLAR, 0, new TakenBy(TAKER, waiting.stampMillis(), true));
        story.apply(new NoticeCommand.Settle("broker", new Notices(0, 1, List.of(spooled))));

        assertThat(story.spend().totals().wins()).isOne();
        assertThat(story.spend().totals().chargedNanoUsd()).isZero();
        assertThat(story.held()).isEqualTo(2);
    }

    /** A new broker has two dollars, and has bid one. */
    private Story.Holder bidUnderRaisedBudget() {
        story.put(Story.campaign(7));
        Story.Holder busy = story.holder().want(2);
        busy.bid();
        return busy;
    }

    /** The broker says so a lease later. Returns how that bidder took its last win. */
    private TakenBy loseBidder(Story.Holder broker) {
        broker.rollCall = new RollCall(BIDDER, false, 0);
        broker.renew();
        long lastStampMillis = stampMillis();
        story.pass(Terms.LEASE_MILLIS - 1_000, broker, holder);
        broker.rollCall = new RollCall(0, false, lastStampMillis);
        story.pass(1_000, broker, holder);
        return new TakenBy(TAKER, lastStampMillis, true);
    }

    private void claimUntilClosingPauses(Claim repeated) {
        story.pass(10_000, holder);
        story.apply(new TimeCommand.Configure(new BooksSettings(Duration.ofMinutes(30), Duration.ofHours(1))));
        claimFor(Story.UNTIL_CLOSED + 30_000, repeated);
    }

    private void claimFor(long millis, Claim repeated) {
        for (long left = millis; left > 0; left -= 1_000) {
            story.pass(1_000, holder);
            story.apply(
                    new NoticeCommand.Keep(new Claims(0, TAKER, stampMillis(), List.of(repeated), new BitSet(), 0)));
        }
    }

    private void win(Bid bid, TakenBy takenBy) {
        story.notify(new Notice(Notice.Kind.WIN, bid, DOLLAR, 0, takenBy));
    }

    private long stampMillis() {
        return story.books.state().timeline().ledgerMillis() + Terms.PERMIT_MILLIS;
    }
}
