package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;
import static org.tamberlane.books.Story.UNTIL_CLOSED;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.WinRow.Timing;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.LogEntry;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.Custody;
import org.tamberlane.escrow.message.Message.Claims;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.wire.Format;

/** The bids that are open when a backup is restored, most of which the backup never knew. */
class OpenBidsAtRestoreTest {
    private static final long NOON = Instant.parse("2027-01-04T12:00:00Z").toEpochMilli();
    private static final long HOUR = Duration.ofHours(1).toMillis();
    private static final long WINDOW = 300_000;
    private static final long WAIT = UNTIL_CLOSED + 5_000;

    private Story story = new Story(10);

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
        assertThat(story.wins.getLast().timing()).isEqualTo(Timing.AFTER_WINDOW);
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
    void twoRestoresOnClocksThatAreBehindMayStillGiveTheSameLeaseIds() throws IOException {
        byte[] backup = backUp();
        restore(backup, NOON - HOUR);
        long first = story.holder().lease;
        restore(backup, NOON - HOUR + 60_000);
        long second = story.holder().lease;

        expectToFail(() -> assertThat(second).isNotEqualTo(first));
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
    void aCutWritesNoneOfThemOffAndLetsNoMoreBeCharged(boolean beforeBackup) throws IOException {
        List<Bid> open = bids(story.holder().want(10), 11);
        if (beforeBackup) {
            story.put(Story.campaign(Story.ID, 2, 3L, "UTC", null, null));
        }

        restore(backUp(), NOON + 1_000);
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
    void aNewCutStillWritesOffThoseThatAreNewerThanTheBackup() throws IOException {
        byte[] backup = backUp();
        story.pass(10_000);
        List<Bid> open = bids(story.holder().want(4), 4);

        restore(backup, NOON + 11_000);
        story.put(Story.campaign(2));
        open.forEach(bid -> story.win(bid, 1));

        assertThat(story.wins).hasSize(4);
        expectToFail(() -> assertChargedInTime(4));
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

        var spooled = new Notice(
                Notice.Kind.WIN,
                open.get(2),
                DOLLAR,
                0,
                new Custody(7, open.get(2).stampMillis(), true));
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
        story.apply(new Command.Configure(new BooksSettings(Duration.ofSeconds(seconds), Duration.ofSeconds(seconds))));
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
        story.apply(new Command.Keep(new Claims(0, 7, stampMillis, List.of(claim), new BitSet(), 0)));
        story.pass(25_000);
        reload();

        assertThat(story.holder().want(1).granted).isZero();
        story.win(spooled, 1);
        assertChargedInTime(1);
        story.apply(new Command.Keep(new Claims(0, 7, stampMillis + 25_000, List.of(), new BitSet(), 0)));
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
        story.notify(new Notice(Notice.Kind.WIN, bid, DOLLAR, 0, new Custody(7, bid.stampMillis(), true)));

        assertThat(story.spend("2027-01-05").totals().chargedNanoUsd()).isEqualTo(DOLLAR);
        assertThat(story.wins.getFirst().timing()).isEqualTo(Timing.IN_WINDOW);
        assertThat(story.books.state().recordedFromMillis(bid))
                .isEqualTo(story.wins.getFirst().ledgerMillis());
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

        story.books.apply(new LogEntry(5, List.of(new Command.Restore(NOON + HOUR, 0))), _ -> {});

        assertThat(story.books.state().timeline().ledgerMillis()).isEqualTo(HOUR);
        assertThat(story.holder().want(1).granted).isOne();
    }

    private void assertChargedInTime(double dollars) {
        assertThat(story.charged()).isEqualTo(dollars);
        assertThat(story.wins).allMatch(row -> row.timing() == Timing.IN_WINDOW && row.writtenOffNanoUsd() == 0);
    }

    private static Notice atZero(Bid bid) {
        return new Notice(Notice.Kind.WIN_WITHOUT_MULTIPLIER, bid, 0, 0);
    }

    private static List<Bid> bids(Story.Holder holder, int count) {
        return Stream.generate(holder::bid).limit(count).toList();
    }

    private byte[] backUp() {
        return Story.bytes(story.books.capture());
    }

    private void reload() throws IOException {
        story.books = Books.read(new ByteArrayInputStream(backUp()), story.history);
    }

    /** As a leader does it, in the newest format. */
    private void restore(byte[] backup, long wallMillis) throws IOException {
        story.books = Books.read(new ByteArrayInputStream(backup));
        story.books.apply(List.of(new Command.Restore(wallMillis, 0)), _ -> {});
        story.upgrade();
    }
}
