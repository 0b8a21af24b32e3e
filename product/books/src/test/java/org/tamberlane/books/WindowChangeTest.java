package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.books.wins.WinRow.Timing;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.LeaseMessage.Reply;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.wire.Format;

/** The window is 1800 s for a moment, and then 10 s. Only money that was leased for the long one waits for it. */
class WindowChangeTest {
    private static final long TAKER = 7;

    /** The short window, a lease, and the 30 s within which money returns. */
    private static final long UNTIL_RETURNED = 50_000;

    private Story story = new Story(100);
    private Story.Holder holder = story.holder().want(0);

    @ParameterizedTest
    @ValueSource(longs = {0, 1_000, 2_000, 3_000, 4_000, 4_999})
    void moneyThatWasBidJustBeforeTheWindowIsRaisedDoesNotWaitForIt(long phaseMillis) {
        setWindow(10);
        story.pass(20_000 + phaseMillis, holder);
        holder.want(2).bid();
        holder.renew();
        setWindow(1_800);
        holder.renew();
        Bid later = holder.bid();
        story.pass(UNTIL_RETURNED, holder);
        assertThat(story.held()).isEqualTo(1);
        story.pass(1_800_000 - UNTIL_RETURNED, holder);
        story.win(later, 1);
        assertThat(story.wins.getLast().timing()).isEqualTo(Timing.IN_WINDOW);
    }

    @Test
    void stampsStayNearLedgerTimeHoweverOftenTheWindowChanges() {
        for (int seconds = 10; seconds < 30; seconds++) {
            setWindow(seconds);
        }
        Bid bid = holder.want(1).bid();
        assertThat(bid.stampMillis()).isLessThanOrEqualTo(Terms.MOST_STAMP_LEAD_MILLIS);
    }

    @Test
    void aLaterLeaseThatDiesReturnsItsMoneyAfterTheShortWindow() {
        beLongForAMoment();
        story.holder().want(50);

        story.pass(UNTIL_RETURNED);

        assertThat(story.held()).isZero();
    }

    @Test
    void aLeaseThatLivesOnGetsBackWhatItBidsAfterwards() {
        beLongForAMoment();
        holder.want(3);
        holder.bid();
        holder.bid();

        story.pass(UNTIL_RETURNED, holder);

        assertThat(story.held()).isEqualTo(1);
    }

    @Test
    void aBidOfTheLongWindowKeepsItsMoneyThoughItIsReportedUnderALaterStamp() throws IOException {
        setWindow(1_800);
        Bid bid = holder.want(1).bid();
        holder.used--;
        setWindow(10);
        story.pass(12_000, holder);
        holder.used++;
        holder.want(5);
        for (int i = 0; i < 4; i++) {
            holder.bid();
        }

        story.pass(UNTIL_RETURNED, holder);
        assertThat(story.held()).isEqualTo(1);
        story.books = Books.read(new ByteArrayInputStream(Story.bytes(story.books.capture())));
        story.pass(1_700_000, holder);
        story.win(bid, 1);

        assertThat(story.wins.getLast().timing()).isEqualTo(Timing.IN_WINDOW);
        assertThat(story.held()).isZero();
    }

    @Test
    void aBidOfTheLongWindowThatIsReportedLateIsHeldOnlyOnce() {
        setWindow(1_800);
        Bid bid = holder.want(1).bid();
        holder.used--;
        setWindow(10);
        story.pass(12_000, holder);
        holder.used++;
        holder.stampMillis = bid.stampMillis();
        holder.want(3);
        holder.bid();
        holder.bid();

        story.pass(UNTIL_RETURNED, holder);

        assertThat(story.held()).isEqualTo(1);
    }

    @Test
    void aLateWinOfTheShortWindowCantTakeTheMoneyOfALongOne() {
        setWindow(1_800);
        holder.want(1).bid();
        setWindow(10);
        story.pass(10_000, holder);
        Bid late = holder.want(2).bid();
        story.pass(UNTIL_RETURNED, holder);

        story.win(late, 1);

        assertThat(story.wins.getLast().timing()).isEqualTo(Timing.AFTER_WINDOW);
        assertThat(story.held()).isEqualTo(1);
    }

    @Test
    void aClaimKeepsMoneyOfTheShortWindowForWinsThatCameInTime() {
        beLongForAMoment();
        Bid lapsed = holder.want(3).bid();
        story.pass(UNTIL_RETURNED, holder);
        Bid waiting = holder.bid();
        holder.bid();
        setWindow(1_800);
        assertThat(((Reply) holder.renew()).terms().closingBeforeMillis()).isGreaterThan(lapsed.stampMillis());
        setWindow(10);
        story.put(Story.campaign(0));
        claimFor(1_830_000, waiting);
        var takenBy = new TakenBy(TAKER, waiting.stampMillis(), false);

        story.notify(new Notice(Notice.Kind.WIN, lapsed, DOLLAR, 0, takenBy));
        story.notify(new Notice(Notice.Kind.WIN, waiting, DOLLAR, 0, takenBy));

        assertThat(story.wins).map(WinRow::timing).containsExactly(Timing.AFTER_WINDOW, Timing.IN_WINDOW);
    }

    @Test
    void aClaimCoversAPeriodThatClosesAheadOfOlderOnes() {
        beLongForAMoment();
        Bid waiting = holder.want(2).bid();
        holder.bid();
        claimFor(UNTIL_RETURNED, waiting);
        assertThat(story.held()).isEqualTo(1);

        story.notify(new Notice(Notice.Kind.WIN, waiting, DOLLAR, 0, new TakenBy(TAKER, waiting.stampMillis(), false)));

        assertThat(story.wins.getLast().timing()).isEqualTo(Timing.IN_WINDOW);
        assertThat(story.held()).isZero();
    }

    @Test
    void anUpgradeLeavesThePeriodsSoFarToCloseInOrder() {
        story = new Story(100, Format.RECORDS);
        holder = story.holder().want(0);
        beLongForAMoment();
        holder.want(2).bid();
        story.pass(UNTIL_RETURNED, holder);
        assertThat(story.held()).isEqualTo(2);

        story.upgrade();
        story.pass(10_000, holder);
        holder.want(5);
        for (int i = 0; i < 4; i++) {
            holder.bid();
        }
        story.pass(UNTIL_RETURNED, holder);
        assertThat(story.held()).isEqualTo(2);

        story.pass(1_800_000 - 2 * UNTIL_RETURNED + 10_000, holder);
        assertThat(story.held()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2})
    void yesterdayKeepsForTheLongWindowOnlyWhatWasLeasedUnderIt(long leasedUnderIt) {
        setWindow(1_800);
        Bid old = holder.want(leasedUnderIt).bid();
        holder.used = leasedUnderIt;
        story.pass(4_000, holder);
        setWindow(10);
        story.pass(12_000, holder);
        holder.want(30);
        story.wall("2027-01-04T23:59:59Z");
        story.pass(1_000, holder);
        story.wall("2027-01-05T00:00:00Z");
        story.pass(UNTIL_RETURNED, holder);

        assertThat(story.spend("2027-01-04").heldNanoUsd()).isEqualTo(leasedUnderIt * DOLLAR);
        if (leasedUnderIt > 0) {
            story.win(old, 1);
            assertThat(story.wins.getLast().timing()).isEqualTo(Timing.IN_WINDOW);
        }
    }

    private void beLongForAMoment() {
        setWindow(1_800);
        story.pass(4_000, holder);
        setWindow(10);
        story.pass(10_000, holder);
    }

    private void claimFor(long millis, Bid bid) {
        List<Claim> claims = List.of(new Claim(AccountId.of(bid), DOLLAR));
        for (long left = millis; left > 0; left -= 1_000) {
            story.pass(1_000, holder);
            long stampMillis = story.books.state().timeline().ledgerMillis() + Terms.PERMIT_MILLIS;
            story.apply(new NoticeCommand.Keep(new Claims(0, TAKER, stampMillis, claims, new BitSet(), 0)));
        }
    }

    private void setWindow(long seconds) {
        var settings = new BooksSettings(Duration.ofSeconds(seconds), Duration.ofHours(1));
        for (String replica : Story.REPLICAS) {
            story.apply(
                    new TimeCommand.WallTime(replica, story.books.reports().wallMillis(), Story.REPLICAS, settings));
        }
    }
}
