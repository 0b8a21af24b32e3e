package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;
import static org.tamberlane.books.Story.UNTIL_CLOSED;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.LogEntry;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.history.CampaignChange.Budgets;
import org.tamberlane.books.history.CampaignChange.Statement;
import org.tamberlane.books.history.HistoryLog;
import org.tamberlane.books.history.MemoryHistoryLog;
import org.tamberlane.books.report.Refused;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.wins.BidKey;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.books.wins.WinRow.Timing;
import org.tamberlane.campaign.Fees;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.wire.Format;

/** The bids that are open when a backup is restored, most of which the backup never knew. */
class OpenBidsAtRestoreTest {
    private static final long NOON = Instant.parse("2027-01-04T12:00:00Z").toEpochMilli();
    private static final long HOUR = Duration.ofHours(1).toMillis();
    private static final String DAY = "2027-01-04";
    private static final long WINDOW = 300_000;
    private static final long WAIT = UNTIL_CLOSED + 5_000;

    private final SplittableRandom nonces = new SplittableRandom(1);
    private Story story = new Story(10);
    private HistoryLog history = story.history;

    @ParameterizedTest(name = "a backup of format {0}")
    @ValueSource(ints = {3, 5, Format.NEWEST})
    void theirMoneyIsNotGrantedAgainUntilTheirWindowHasPassed(int format) throws IOException {
        story = new Story(10, format);
        byte[] backup = backUp();
        story.pass(HOUR);
        List<Bid> open = bids(story.holder().want(9), 9);

        restore(backup, NOON + HOUR);
        Story.Holder next = story.holder().want(10);
        story.pass(WINDOW, next);
        reload();

        assertThat(story.holder().want(10).granted + next.granted).isZero();
        open.subList(0, 8).forEach(bid -> story.win(bid, 1));
        assertChargedInTime(8);
        story.pass(WAIT - WINDOW, next);
        assertThat(next.granted).isEqualTo(2);
        story.win(open.getLast(), 1);
        assertThat(story.wins.getLast().timing()).isEqualTo(Timing.AFTER_RESTORE);
    }

    @ParameterizedTest(name = "the leader's clock is {0} h past the backup")
    @ValueSource(longs = {-100, 0, 2, 100_000})
    void neitherAnOutageNorAClockAgesThem(long hours) throws IOException {
        Story.Holder holder = story.holder().want(10);
        Bid known = holder.bid();
        byte[] backup = backUp();
        story.pass(5_000, holder);
        Bid unknown = holder.bid();

        restore(backup, NOON + 1_000 + hours * HOUR);
        story.pass(WINDOW);

        assertThat(Stream.of(known, unknown, known).map(bid -> story.win(bid, 1)))
                .containsOnly(Receipt.SAVED);
        assertChargedInTime(2);
    }

    @Test
    void restoresOfOneBackupOnClocksThatAreBehindShareNoLeaseId() throws IOException {
        long before = story.holder().lease;
        byte[] backup = backUp();
        List<Long> firstLeases = new ArrayList<>(List.of(before));

        for (int minute = 0; minute < 50; minute++) {
            restore(backup, NOON - HOUR + minute * 60_000L);
            firstLeases.add(story.holder().lease);
        }

        Collections.sort(firstLeases);
        assertThat(firstLeases.getFirst()).isEqualTo(before);
        for (int i = 1; i < firstLeases.size(); i++) {
            assertThat(firstLeases.get(i) - firstLeases.get(i - 1)).isGreaterThan(1_000);
        }
    }

    @ParameterizedTest(name = "the clocks are {0} ms past the backup")
    @ValueSource(longs = {-3_600_000, 3_600_000})
    void twoRestoresThatGiveTheSameLeaseIdsShareNoBidIdAndNoWin(long millis) throws IOException {
        byte[] backup = backUp();
        long leaseRange = ((1L << 40) - NOON * 64 / 1_000) / 256;
        List<Bid> bids = new ArrayList<>();
        for (long nonce : List.of(7L, 7 + leaseRange)) {
            story = new Story(10);
            open(backup);
            story.apply(new EpochCommand.Restore(NOON + millis, 0, nonce));
            story.pass(WAIT);
            bids.add(story.holder().want(1).bid());
        }

        assertThat(BidKey.of(bids.getFirst())).isEqualTo(BidKey.of(bids.getLast()));
        assertThat(bids.getFirst().id()).isNotEqualTo(bids.getLast().id());
        assertThat(bids).map(bid -> story.win(bid, 1)).containsExactly(Receipt.REFUSED, Receipt.SAVED);
    }

    @Test
    void manyRestoresOnClocksThatAreBehindLeaveRoomForIds() {
        for (int count = 0; count < 2_000; count++) {
            story.apply(new EpochCommand.Restore(NOON - 1 - count, 0, nonces.nextLong(1, Long.MAX_VALUE)));
        }

        assertThat(story.holder().lease).isLessThan(1L << 41);
    }

    @ParameterizedTest(name = "the raise is made again after {0} ms")
    @ValueSource(longs = {0, WAIT, 7_200_000})
    void afterARestoreAtFormat6ALostRaiseThatIsMadeAgainAfterTheirWinsPaysForThem(long millis) throws IOException {
        story = new Story(10, 6);
        byte[] backup = backUp();
        story.put(Story.campaign(20));
        List<Bid> open = bids(story.holder().want(15), 15);

        restoreAt(6, backup, NOON + 1_000);
        story.notify(atZero(open.getLast()));
        open.forEach(bid -> story.win(bid, 1));
        assertThat(story.charged()).isEqualTo(10);
        story.pass(millis);
        reload();
        story.put(Story.campaign(12));
        assertThat(story.charged()).isEqualTo(12);
        reload();
        story.put(Story.campaign(20));
        open.forEach(bid -> story.win(bid, 1));
        story.put(Story.campaign(21));

        assertThat(story.charged()).isEqualTo(15);
        assertThat(story.spend().totals().writtenOffNanoUsd()).isZero();
        assertThat(story.spend().totals().wins()).isEqualTo(15);
        assertThat(story.wins.stream().map(WinRow::totals).reduce(Totals.NONE, Totals::plus))
                .isEqualTo(story.spend().totals());
        story.pass(WAIT);
        assertThat(story.holder().want(21).granted).isEqualTo(6);
    }

    @Test
    void afterARestoreAtFormat6ALostRaiseOfTheTotalBudgetPaysUntilTheirDayIsFinal() throws IOException {
        story = new Story(10, 6);
        story.put(Story.campaign(Story.ID, 10, 2L, "UTC", null, null));
        byte[] backup = backUp();
        story.put(Story.campaign(10));
        List<Bid> open = bids(story.holder().want(4), 4);

        restoreAt(6, backup, NOON + 1_000);
        open.forEach(bid -> story.win(bid, 1));
        story.wall("2027-01-05T00:00:01Z");
        story.pass(60_000);
        story.put(Story.campaign(Story.ID, 10, 3L, "UTC", null, null));
        story.pass(2 * HOUR);
        story.put(Story.campaign(10));

        assertThat(story.spend("2027-01-04").isFinal()).isTrue();
        assertThat(story.spend("2027-01-04").totals().chargedNanoUsd()).isEqualTo(3 * DOLLAR);
        assertThat(story.charged()).isZero();
    }

    @Test
    void afterARestoreAtFormat6ARaisePaysForNoWinThatIsKnownToBeLate() throws IOException {
        story = new Story(10, 6);
        Bid lapsed = story.holder().want(1).bid();
        story.pass(2 * UNTIL_CLOSED);
        byte[] backup = backUp();
        List<Bid> open = bids(story.holder().want(10), 12);

        restoreAt(6, backup, NOON + 1_000);
        story.lose(open.get(10));
        open.subList(0, 11).forEach(bid -> story.win(bid, 1));
        story.win(lapsed, 1);
        story.pass(WAIT);
        story.win(open.getLast(), 1);
        story.put(Story.campaign(20));

        assertThat(story.charged()).isEqualTo(10);
    }

    @Test
    void aLostRaiseIsWrittenOffUntilItIsStatedHoweverLongAfterItsDay() throws IOException {
        byte[] backup = backUp();
        story.put(Story.campaign(20));
        List<Bid> open = bids(story.holder().want(15), 15);
        restore(backup, NOON + 12 * HOUR + 1_000);
        story.wall("2027-01-05T00:00:01Z");
        open.subList(0, 14).forEach(bid -> story.win(bid, 1));
        story.notify(atZero(open.getLast()));
        story.win(open.getLast(), 1);
        story.put(Story.campaign(20));
        story.pass(5 * HOUR);
        charge();
        reload();
        assertThat(story.spend(DAY).totals()).isEqualTo(totals(10, 5, 15));
        assertThat(story.spend(DAY).isFinal()).isFalse();
        assertThat(story.wins.getLast().flags()).containsExactly("correction", "restore");

        state(12, null, false);
        reload();
        charge();
        assertThat(story.spend(DAY).totals()).isEqualTo(totals(12, 3, 15));
        settle(20, null);
        settle(20, null);

        assertThat(story.spend(DAY).totals()).isEqualTo(totals(15, 0, 15));
        assertThat(story.spend(DAY).isFinal()).isTrue();
        assertThat(story.wins.stream().map(WinRow::totals).reduce(Totals.NONE, Totals::plus))
                .isEqualTo(totals(15, 0, 15));
        assertThat(story.holder().want(20).granted).isEqualTo(20);
    }

    /** Each win has a price of zero, and pays a quarter for its impression. */
    @Test
    void aDayThatLacksOnlyFeesAwaitsItsStatementToo() throws IOException {
        story.put(Story.campaign(1));
        byte[] backup = backUp();
        story.put(Story.campaign(20));
        List<Bid> open = bids(story.holder().want(8), 8);
        restore(backup, NOON + 1_000);
        for (Bid bid : open) {
            var zero = new NoticeFields().set(new Notice(Notice.Kind.UNPRICED_WIN, bid, 0, 0));
            zero.setFees(new Fees(0, 2_500_000).packed()).setOutcome(Notice.Kind.UNPRICED_WIN, 0, 0, 0);
            story.notify(zero.notice());
        }
        reload();
        assertThat(story.charged()).isEqualTo(1);
        assertThat(story.books.reports().unsettledDays(Story.ID)).hasSize(1);

        settle(20, null);

        assertThat(story.spend().totals().feesNanoUsd()).isEqualTo(2 * DOLLAR);
        assertThat(story.books.reports().unsettledDays(Story.ID)).isEmpty();
    }

    @Test
    void whatAStatementDoesNotCoverStaysWrittenOffAndItsDayBecomesFinal() {
        List<Bid> open = bids(story.holder().want(10), 15);
        story.apply(new EpochCommand.Restore(NOON + 1_000, 0, 1));
        open.forEach(bid -> story.win(bid, 1));
        story.wall("2027-01-05T00:00:01Z");
        story.pass(2 * HOUR);
        settle(11, null);
        story.pass(60_000);
        settle(20, null);

        assertThat(story.spend(DAY).totals()).isEqualTo(totals(11, 4, 15));
        assertThat(story.spend(DAY).isFinal()).isTrue();
        LocalDate day = LocalDate.parse(DAY).plusDays(1);
        assertThat(story.books.reports().history(Story.ID).orElseThrow().changes(day, day))
                .filteredOn(change -> change.stated() != null)
                .singleElement()
                .matches(change -> change.actor().equals("ann") && !change.changesBudgets())
                .matches(change -> change.stated().budgets().dailyNanoUsd() == 11 * DOLLAR);
    }

    @Test
    void aRaiseGrantsNoneOfTheirMoneyAndThenPaysForThem() throws IOException {
        writeOffFive();
        story.pass(WAIT);
        story.put(Story.campaign(20));
        assertThat(story.holder().want(20).granted).isEqualTo(5);

        charge();
        assertThat(story.spend().totals()).isEqualTo(totals(15, 0, 15));
    }

    @Test
    void aStatedBudgetCountsTheMoneyThatIsHeldSince() throws IOException {
        writeOffFive();
        story.pass(WAIT);
        story.put(Story.campaign(20));
        story.holder().want(5);

        settle(17, null);
        assertThat(story.spend().totals()).isEqualTo(totals(12, 3, 15));
    }

    @Test
    void theTotalBudgetHoldsUntilAnotherIsStated() throws IOException {
        story.put(Story.campaign(Story.ID, 10, 12L, "UTC", null, null));
        writeOffFive();
        settle(20, null);
        assertThat(story.charged()).isEqualTo(12);
        story.wall("2027-01-05T00:00:01Z");
        story.pass(2 * HOUR);
        assertThat(story.spend(DAY).isFinal()).isFalse();

        settle(20, 14 * DOLLAR);
        assertThat(story.spend(DAY).totals()).isEqualTo(totals(14, 1, 15));
        assertThat(story.spend(DAY).isFinal()).isTrue();
    }

    @Test
    void aWinThatIsWrittenOffDuringASettlementKeepsItsDayOpen() throws IOException {
        Bid straggler = story.holder().want(1).bid();
        writeOffFive();
        story.wall("2027-01-05T00:00:01Z");
        story.pass(2 * HOUR);
        state(12, null, false);
        charge();
        story.notify(spooled(straggler));
        state(12, null, true);

        assertThat(story.spend(DAY).isFinal()).isFalse();
    }

    @Test
    void aStatementPaysForNoWinThatIsKnownToBeLate() throws IOException {
        Bid lapsed = story.holder().want(1).bid();
        story.pass(2 * UNTIL_CLOSED);
        byte[] backup = backUp();
        List<Bid> open = bids(story.holder().want(10), 12);
        restore(backup, NOON + 1_000);
        story.lose(open.getLast());
        open.forEach(bid -> story.win(bid, 1));
        story.win(lapsed, 1);

        settle(20, null);
        assertThat(story.spend().totals()).isEqualTo(new Totals(11 * DOLLAR, 0, DOLLAR, DOLLAR, 13, 2));
    }

    @Test
    void aLateWinThatTheBackupLacksCannotBeToldFromThemAndNoStatementChargesBoth() throws IOException {
        byte[] backup = backUp();
        Bid lapsed = story.holder().want(1).bid();
        story.pass(2 * UNTIL_CLOSED);
        List<Bid> open = bids(story.holder().want(10), 10);

        restore(backup, NOON + HOUR);
        story.win(lapsed, 1);
        open.forEach(bid -> story.win(bid, 1));

        assertThat(story.charged()).isEqualTo(10);
        settle(10, null);
        assertThat(story.spend().totals()).isEqualTo(totals(10, 1, 11));
    }

    @Test
    void aWindowThatOnlyTheLostBooksHadIsNotWaitedForAndItsWinIsChargedOnceMoneyReturns() throws IOException {
        byte[] backup = backUp();
        story.apply(new TimeCommand.Configure(new BooksSettings(Duration.ofMillis(3 * WINDOW), Duration.ofHours(1))));
        Bid open = story.holder().want(1).bid();

        restore(backup, NOON + 1_000);
        story.pass(WAIT);
        story.holder().want(10);
        story.win(open, 1);

        assertThat(story.wins).hasSize(1);
        story.pass(2 * WAIT);
        charge();
        assertThat(story.spend().totals()).isEqualTo(totals(1, 0, 1));
    }

    @Test
    void aWinThatIsRefusedAHorizonAfterTheRestoreCountsOnceAgainstItsBudget() throws IOException {
        byte[] backup = backUp();
        story.pass(5 * HOUR);
        List<Bid> open = bids(story.holder().want(3), 3);

        restore(backup, NOON + 5 * HOUR);
        story.pass(HOUR + 60_000);
        reload();
        Stream.concat(open.stream(), open.stream())
                .forEach(bid -> assertThat(story.win(bid, 1)).isEqualTo(Receipt.GONE));

        assertThat(story.holder().want(10).granted).isEqualTo(7);
        Notice spooled = spooled(open.getFirst());
        story.notify(spooled);
        story.notify(spooled);
        open.forEach(bid -> story.win(bid, 1));
        story.pass(6 * HOUR);
        story.notify(spooled);
        open.forEach(bid -> story.win(bid, 1));
        assertThat(story.wins).hasSize(1);
        assertThat(story.spend().refused()).isEqualTo(new Refused(2 * DOLLAR, 0));
    }

    @ParameterizedTest(name = "{0} ms old at the backup, under revision {1}")
    @CsvSource({"250000, 1, SAVED", "3000000, 1, SAVED", "250000, 0, GONE"})
    void aLostWinIsChargedForAHorizonAfterTheRestoreHoweverOldItsBidWas(long ageMillis, int revision, Receipt receipt)
            throws IOException {
        List<Bid> lost = bids(story.holder().want(2), 2);
        story.pass(ageMillis);

        restore(backUp(), NOON + ageMillis);
        story.apply(new TimeCommand.Step(story.books.state().timeline().ledgerMillis(), 1, false, true, revision));
        story.pass(HOUR - 5_000);
        reload();

        assertThat(Stream.of(lost.getFirst(), lost.getFirst()).map(bid -> story.win(bid, 1)))
                .containsOnly(receipt);
        story.pass(5_000);
        assertThat(story.win(lost.getLast(), 1)).isEqualTo(Receipt.GONE);
        assertThat(story.charged()).isEqualTo(receipt == Receipt.SAVED ? 1 : 0);
    }

    @ParameterizedTest(name = "forwarded after that horizon: {0}")
    @ValueSource(booleans = {false, true})
    void soIsOneThatWasSpooledWithinThatHorizon(boolean isForwardedLate) throws IOException {
        Bid lost = story.holder().want(1).bid();
        story.pass(HOUR / 2);
        restore(backUp(), NOON + HOUR / 2);
        story.apply(new TimeCommand.Step(story.books.state().timeline().ledgerMillis(), 1, false, true, 1));
        story.pass(HOUR - 60_000);
        var takenBy = new TakenBy(7, story.books.state().timeline().ledgerMillis(), true);

        story.pass(isForwardedLate ? 120_000 : 0);
        story.notify(spooled(lost).in(takenBy));

        assertThat(story.wins).hasSize(1);
    }

    @Test
    void butNotOneThatWasSpooledAfterIt() throws IOException {
        Bid lost = story.holder().want(1).bid();
        story.pass(HOUR / 2);
        restore(backUp(), NOON + HOUR / 2);
        story.apply(new TimeCommand.Step(story.books.state().timeline().ledgerMillis(), 1, false, true, 1));
        story.pass(HOUR + 60_000);

        story.notify(
                spooled(lost).in(new TakenBy(7, story.books.state().timeline().ledgerMillis(), true)));

        assertThat(story.charged()).isZero();
    }

    @Test
    void aRefusedWinThatASecondRestoreAcceptsCountsOnce() throws IOException {
        byte[] backup = backUp();
        story.pass(5 * HOUR);
        Bid bid = story.holder().want(1).bid();
        restore(backup, NOON + 5 * HOUR);
        story.pass(HOUR + 60_000);
        story.win(bid, 1);

        story.apply(new EpochCommand.Restore(NOON + 7 * HOUR, 0, 1));
        story.win(bid, 1);
        story.win(bid, 1);

        assertChargedInTime(1);
        assertThat(story.spend().refused()).isEqualTo(Refused.NONE);
    }

    @Test
    void aRestoreWithoutANonceKeepsItsRules() throws IOException {
        story = new Story(10, 6);
        byte[] backup = backUp();
        story.pass(5 * HOUR);
        List<Bid> open = bids(story.holder().want(10), 12);

        open(backup);
        story.apply(new EpochCommand.Restore(NOON + 5 * HOUR, 0));
        reload();
        open.subList(0, 11).forEach(bid -> story.win(bid, 1));
        story.put(Story.campaign(20));
        story.pass(HOUR + 60_000);

        assertThat(story.win(open.getLast(), 1)).isEqualTo(Receipt.REFUSED);
        assertThat(story.charged()).isEqualTo(10);
        assertThat(story.spend().refused()).isEqualTo(Refused.NONE);
    }

    @Test
    void aClockFarBehindRefusesNoDayThatTheOthersHaveReached() throws IOException {
        byte[] backup = backUp();
        story.wall("2027-01-09T12:00:00Z");
        Bid bid = story.holder().want(1).bid();

        restore(backup, NOON - HOUR);
        story.wall("2027-01-10T00:01:00Z");

        assertThat(story.win(bid, 1)).isEqualTo(Receipt.SAVED);
        assertThat(story.spend("2027-01-09").totals().chargedNanoUsd()).isEqualTo(DOLLAR);
    }

    @Test
    void whatTheBackupHeldOrKeptPaysForLaterBids() throws IOException {
        Story.Holder first = story.holder().want(10);
        bids(first, 5).forEach(bid -> story.notify(atZero(bid)));
        byte[] backup = backUp();
        story.pass(2 * UNTIL_CLOSED);
        List<Bid> open = bids(story.holder().want(10), 10);

        restore(backup, NOON + 1_000);
        open.forEach(bid -> story.win(bid, 1));

        assertChargedInTime(10);
    }

    @Test
    void theirCorrectionsAreChargedAndKeepNothingAfterwards() throws IOException {
        Story.Holder first = story.holder().want(10);
        Bid early = first.bid();
        story.notify(atZero(early));
        byte[] backup = backUp();
        story.pass(HOUR);
        List<Bid> open = bids(story.holder().want(9), 3);

        restore(backup, NOON + HOUR);
        open.forEach(bid -> story.notify(new Notice(Notice.Kind.UNPRICED_WIN, bid, DOLLAR, 0)));
        open.forEach(bid -> story.notify(atZero(bid)));
        story.pass(WINDOW);
        Stream.of(early, open.getFirst()).forEach(bid -> story.win(bid, 1));
        story.pass(WAIT - WINDOW);

        assertChargedInTime(2);
        assertThat(story.held()).isZero();
    }

    @ParameterizedTest(name = "cut before the backup: {0}")
    @ValueSource(booleans = {true, false})
    void afterARestoreAtFormat6ACutWritesNoneOfThemOffAndLetsNoMoreBeCharged(boolean beforeBackup) throws IOException {
        story = new Story(10, 6);
        List<Bid> open = bids(story.holder().want(10), 11);
        if (beforeBackup) {
            story.put(Story.campaign(Story.ID, 2, 3L, "UTC", null, null));
        }

        restoreAt(6, backUp(), NOON + 1_000);
        story.put(Story.campaign(Story.ID, 1, 2L, "UTC", null, null));
        reload();
        story.notify(atZero(open.getFirst()));
        open.subList(0, 10).reversed().forEach(bid -> story.win(bid, 1));

        assertChargedInTime(10);
        story.win(open.getLast(), 1);
        assertThat(story.charged()).isEqualTo(10);
    }

    @Test
    void thoseThatMayHaveFollowedALostCutAreNotChargedAboveIt() throws IOException {
        byte[] backup = backUp();
        story.put(Story.campaign(2));
        story.pass(10_000);
        List<Bid> lapsed = bids(story.holder().want(2), 2);
        story.pass(2 * UNTIL_CLOSED);
        List<Bid> open = bids(story.holder().want(2), 2);

        restore(backup, NOON + HOUR);
        story.put(Story.campaign(2));
        Stream.concat(lapsed.stream(), open.stream()).forEach(bid -> story.win(bid, 1));

        assertThat(story.wins).hasSize(4);
        assertThat(story.charged()).isEqualTo(2);
    }

    @Test
    void thoseFromBeforeANewCutAreChargedOnceTheirBudgetIsStated() throws IOException {
        byte[] backup = backUp();
        story.pass(10_000);
        List<Bid> open = bids(story.holder().want(4), 4);

        restore(backup, NOON + 11_000);
        story.put(Story.campaign(2));
        open.forEach(bid -> story.win(bid, 1));

        assertThat(story.wins).hasSize(4);
        assertThat(story.spend().totals()).isEqualTo(totals(2, 2, 4));
        settle(10, null);
        assertThat(story.spend().totals()).isEqualTo(totals(4, 0, 4));
    }

    @Test
    void theirHorizonCountsFromTheRestoreHoweverOldTheBackup() throws IOException {
        byte[] backup = backUp();
        story.pass(5 * HOUR);
        List<Bid> open = bids(story.holder().want(3), 3);

        restore(backup, NOON + 5 * HOUR);
        story.pass(HOUR - 60_000);
        assertThat(story.win(open.get(0), 1)).isEqualTo(Receipt.SAVED);
        story.pass(120_000);
        assertThat(story.win(open.get(1), 1)).isEqualTo(Receipt.GONE);

        Notice spooled = spooled(open.get(2));
        story.notify(spooled);
        story.notify(spooled);
        assertThat(story.charged()).isEqualTo(2);
    }

    @Test
    void aWinAfterAFinalLossIsStillMarked() throws IOException {
        byte[] backup = backUp();
        Bid bid = story.holder().want(1).bid();

        restore(backup, NOON + 1_000);
        story.lose(bid);
        story.win(bid, 1);

        assertThat(story.wins.getLast().timing()).isEqualTo(Timing.AFTER_LOSS);
    }

    @ParameterizedTest(name = "the fleet file says {0} s")
    @ValueSource(longs = {10, 900})
    void theLongerOfTheBackupsWindowAndTheFleetFilesCounts(long seconds) throws IOException {
        byte[] backup = backUp();
        Bid bid = story.holder().want(1).bid();

        restore(backup, NOON + 1_000);
        story.apply(
                new TimeCommand.Configure(new BooksSettings(Duration.ofSeconds(seconds), Duration.ofSeconds(seconds))));
        story.pass(Math.max(WINDOW, seconds * 1_000));

        assertThat(story.holder().want(1).granted).isZero();
        story.win(bid, 1);
        assertChargedInTime(1);
    }

    @Test
    void aCampaignWaitsWhileABidderClaimsItsWins() throws IOException {
        byte[] backup = backUp();
        story.pass(HOUR);
        Bid spooled = story.holder().want(1).bid();

        restore(backup, NOON + HOUR);
        story.pass(WAIT - 20_000);
        assertThat(story.books.state().timeline().terms().closingBeforeMillis()).isGreaterThan(spooled.stampMillis());
        long stampMillis = story.books.state().timeline().ledgerMillis();
        var claim = new Claim(AccountId.of(spooled), DOLLAR);
        story.apply(new NoticeCommand.Keep(new Claims(0, 7, stampMillis, List.of(claim), new BitSet(), 0)));
        story.pass(25_000);
        reload();

        assertThat(story.holder().want(1).granted).isZero();
        story.win(spooled, 1);
        assertChargedInTime(1);
        story.apply(new NoticeCommand.Keep(new Claims(0, 7, stampMillis + 25_000, List.of(), new BitSet(), 0)));
        story.pass(1_000);
        assertThat(story.holder().want(1).granted).isOne();
    }

    @Test
    void aCampaignThatIsNewSinceTheRestoreDoesNotWait() throws IOException {
        story = new Story();
        restore(backUp(), NOON + 1_000);

        story.put(Story.campaign(10));

        assertThat(story.holder().want(1).granted).isOne();
    }

    @Test
    void aSpooledWinOfADayThatTheBackupLacksIsChargedToItHoursLater() throws IOException {
        byte[] backup = backUp();
        story.wall("2027-01-05T23:50:00Z");
        story.pass(2 * HOUR);
        Bid bid = story.holder().want(1).bid();

        restore(backup, Instant.parse("2027-01-06T03:00:00Z").toEpochMilli());
        story.wall("2027-01-06T03:00:01Z");
        story.notify(spooled(bid));

        assertThat(story.spend("2027-01-05").totals().chargedNanoUsd()).isEqualTo(DOLLAR);
        assertThat(story.wins.getFirst().timing()).isEqualTo(Timing.IN_WINDOW);
    }

    @Test
    void noVersionThatTheLostBooksGaveIsGivenAgain() throws IOException {
        byte[] backup = backUp();
        long exported = story.put(Story.campaign(5_000)).version();
        var other = Story.campaign("other", 5_000, null, "UTC", null, null);
        long otherExported = story.put(other).version();

        restore(backup, NOON + 1_000);
        story.put(Story.campaign(6));
        story.put(Story.campaign("other", 6, null, "UTC", null, null));
        reload();

        assertThat(story.put(Story.campaign(5_000), exported).kind()).isEqualTo(WriteOutcome.Kind.STALE);
        assertThat(story.put(other, otherExported).kind()).isEqualTo(WriteOutcome.Kind.STALE);
        assertThat(story.put(Story.campaign(7)).version()).isLessThan(100_000_000_000L);
    }

    @Test
    void aRestoreThatAnOlderBuildLoggedStillMovesLedgerTime() {
        story = new Story(10, 5);

        story.books.apply(new LogEntry(5, List.of(new EpochCommand.Restore(NOON + HOUR, 0))), _ -> {});

        assertThat(story.books.state().timeline().ledgerMillis()).isEqualTo(HOUR);
        assertThat(story.holder().want(1).granted).isOne();
    }

    private void writeOffFive() throws IOException {
        byte[] backup = backUp();
        story.put(Story.campaign(20));
        List<Bid> open = bids(story.holder().want(15), 15);
        restore(backup, NOON + 1_000);
        open.forEach(bid -> story.win(bid, 1));
    }

    private void settle(long dollars, Long totalNanoUsd) {
        state(dollars, totalNanoUsd, false);
        charge();
        state(dollars, totalNanoUsd, true);
    }

    private void state(long dollars, Long totalNanoUsd, boolean closes) {
        var statement = new Statement(
                Story.ID, (int) LocalDate.parse(DAY).toEpochDay(), new Budgets(dollars * DOLLAR, totalNanoUsd));
        story.apply(new EpochCommand.StateBudgets("ann", List.of(statement), closes));
    }

    /** It offers every row, and leaves the choice to the books. */
    private void charge() {
        story.apply(new EpochCommand.ChargeWriteOffs(
                story.wins.stream().map(WinRow::notice).toList()));
    }

    private static Totals totals(long charged, long writtenOffByRestore, long wins) {
        return new Totals(charged * DOLLAR, 0, 0, 0, wins, 0)
                .withRestore(BigInteger.valueOf(writtenOffByRestore * DOLLAR));
    }

    private void assertChargedInTime(double dollars) {
        assertThat(story.charged()).isEqualTo(dollars);
        assertThat(story.wins).allMatch(row -> row.timing() == Timing.IN_WINDOW && row.writtenOffNanoUsd() == 0);
    }

    private static Notice atZero(Bid bid) {
        return new Notice(Notice.Kind.WIN_WITHOUT_MULTIPLIER, bid, 0, 0);
    }

    private static Notice spooled(Bid bid) {
        return new Notice(Notice.Kind.WIN, bid, DOLLAR, 0, new TakenBy(7, bid.stampMillis(), true));
    }

    private static List<Bid> bids(Story.Holder holder, int count) {
        return Stream.generate(holder::bid).limit(count).toList();
    }

    private byte[] backUp() {
        return Story.bytes(story.books.capture());
    }

    private void reload() throws IOException {
        story.books = Books.read(new ByteArrayInputStream(backUp()), history);
    }

    private void open(byte[] backup) throws IOException {
        history = new MemoryHistoryLog();
        story.books = Books.read(new ByteArrayInputStream(backup), history);
    }

    /** As a leader does it, in the newest format. */
    private void restore(byte[] backup, long wallMillis) throws IOException {
        restoreAt(Format.NEWEST, backup, wallMillis);
    }

    private void restoreAt(int format, byte[] backup, long wallMillis) throws IOException {
        open(backup);
        var restore = new EpochCommand.Restore(wallMillis, 0, nonces.nextLong(1, Long.MAX_VALUE));
        story.books.apply(CommandCodec.encode(new LogEntry(format, List.of(restore))), _ -> {});
        story.upgrade();
    }
}
