package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.Refused;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.wire.Format;

/** What is written off for lateness counts against the budgets before any more is granted. */
class LateBillTest {
    private Story story = new Story(5);

    @ParameterizedTest
    @CsvSource({"5,", "1000,5"})
    void anExchangeThatAlwaysBillsAfterSixMinutesStopsGettingBids(long daily, @Nullable Long total) {
        story.put(Story.campaign(Story.ID, daily, total, "UTC", null, null));
        Story.Holder holder = story.holder();
        Queue<Bid> unbilled = new ArrayDeque<>();
        for (int second = 0; second < 1_800; second++) {
            holder.want(holder.used + 5);
            while (holder.used < holder.granted) {
                unbilled.add(holder.bid());
            }
            story.pass(1_000);
            while (!unbilled.isEmpty()
                    && holder.stampMillis - unbilled.element().stampMillis() > 360_000) {
                story.win(unbilled.remove(), 1);
            }
        }

        assertThat(story.wins).hasSize(10);
        assertThat(story.charged()).isEqualTo(5);
        assertThat(story.held()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"5,", "1000,5"})
    void soDoesOneThatBillsPastTheHorizon(long daily, @Nullable Long total) {
        story.put(Story.campaign(Story.ID, daily, total, "UTC", null, null));
        Story.Holder holder = story.holder();
        Queue<Bid> unbilled = new ArrayDeque<>();
        for (int seconds = 0; seconds < 3 * 3_600; seconds += 10) {
            holder.want(holder.used + 5);
            while (holder.used < holder.granted) {
                assertThat(seconds).as("the second of a bid").isLessThan(3_720);
                unbilled.add(holder.bid());
            }
            story.pass(10_000, holder);
            while (!unbilled.isEmpty()
                    && holder.stampMillis - unbilled.element().stampMillis() > 3_700_000) {
                assertThat(story.win(unbilled.remove(), 1)).isEqualTo(Receipt.GONE);
            }
        }

        assertThat(story.wins).isEmpty();
        assertThat(story.book().budget().isSpentByWriteOffs()).isTrue();
    }

    /** The delays are in the window, after it, and past the horizon. */
    @ParameterizedTest
    @CsvSource({"5,,0", "1000,5,0", "5,,400000", "5,,3700000"})
    void pricesInTheWrongUnitUseUpABudgetAsTheirBidsWould(long daily, @Nullable Long total, long delayMillis)
            throws IOException {
        story.put(Story.campaign(Story.ID, daily, total, "UTC", null, null));
        Story.Holder holder = story.holder().want(5);
        List<Bid> bids = List.of(holder.bid(), holder.bid(), holder.bid());
        story.pass(delayMillis);
        for (int repeat = 0; repeat < 2; repeat++) {
            bids.forEach(bid -> story.notify(new Notice(Notice.Kind.UNPRICED_WIN, bid, DOLLAR / 1_000, 0)));
        }
        story.books = Books.read(new ByteArrayInputStream(Story.bytes(story.books.capture())));
        story.pass(400_000);

        assertThat(story.spend().totals().chargedNanoUsd()).isEqualTo(delayMillis < 3_600_000 ? 3 * DOLLAR / 1_000 : 0);
        assertThat(story.spend().totals().writtenOffNanoUsd()).isZero();
        assertThat(story.book().budget().grantableNanoUsd()).isEqualTo(2 * DOLLAR);
    }

    /** The first zero may come under the older rules, which count it twice until its window ends. */
    @ParameterizedTest
    @CsvSource({"9, 2, 3", "8, 1, 2"})
    void aZeroCountsForItsWholeBidOnceUntilItIsCorrected(int formatOfFirst, long atFirst, long corrected) {
        story = new Story(5, formatOfFirst);
        Story.Holder holder = story.holder().want(3);
        List<Bid> bids = List.of(holder.bid(), holder.bid(), holder.bid());
        for (Bid bid : bids) {
            story.notify(new Notice(Notice.Kind.UNPRICED_WIN, bid, 0, 0));
            story.upgrade();
            story.restart();
        }
        assertThat(story.book().budget().grantableNanoUsd()).isEqualTo(atFirst * DOLLAR);

        story.win(bids.get(1), 0.5);
        story.win(bids.get(2), 0.5);
        assertThat(story.book().budget().grantableNanoUsd()).isEqualTo(corrected * DOLLAR);

        story.pass(400_000);
        assertThat(story.book().budget().grantableNanoUsd()).isEqualTo(3 * DOLLAR);
    }

    @Test
    void aDoubtedPriceCorrectsAMissingOneAndABelievableOneEndsTheDoubt() {
        Bid bid = story.holder().want(1).bid();
        for (long cost : new long[] {DOLLAR, DOLLAR / 1_000, DOLLAR}) {
            story.notify(new Notice(Notice.Kind.UNPRICED_WIN, bid, cost, 0));
        }
        story.pass(400_000);
        assertThat(story.spend().totals().chargedNanoUsd()).isEqualTo(DOLLAR / 1_000);
        assertThat(story.book().budget().grantableNanoUsd()).isEqualTo(4 * DOLLAR);

        story.win(bid, 0.25);

        assertThat(story.spend().totals().chargedNanoUsd()).isEqualTo(DOLLAR / 4);
        assertThat(story.book().budget().grantableNanoUsd()).isEqualTo(4_750_000_000L);
    }

    @Test
    void aRefusedWinCountsOnceForItsPriceUpToItsBidAndARepeatOfARecordedOneNotAtAll() {
        Story.Holder holder = story.holder().want(3);
        Bid charged = holder.bid();
        Bid absurd = holder.bid();
        Bid zero = holder.bid();
        story.win(charged, 1);
        story.pass(4_000_000);
        story.notify(new Notice(Notice.Kind.WIN_WITHOUT_MULTIPLIER, zero, 0, 0));
        for (int repeat = 0; repeat < 3; repeat++) {
            story.win(charged, 1);
            story.win(absurd, 1_000);
            story.win(zero, 0.5);
            story.restart();
        }

        assertThat(story.book().budget().freeNanoUsd(story.book().today())).isEqualTo(5 * DOLLAR / 2);
        assertThat(story.wins).hasSize(1);
    }

    @Test
    void aRefusedWinThatASpoolThenBringsCountsOnlyAsItsRecord() {
        Bid bid = story.holder().want(1).bid();
        story.pass(4_000_000);
        story.win(bid, 1);
        assertThat(story.book().budget().freeNanoUsd(story.book().today())).isEqualTo(4 * DOLLAR);

        story.notify(new Notice(Notice.Kind.WIN, bid, DOLLAR, 0, new TakenBy(7, bid.stampMillis(), true)));
        story.win(bid, 1);

        assertThat(story.charged()).isEqualTo(1);
        assertThat(story.book().budget().freeNanoUsd(story.book().today())).isEqualTo(4 * DOLLAR);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6, 12})
    void refusedWinsOfAFinalDayTakeWhatItLeftAndThenTheDayOfTheirNotice(int date) {
        List<Bid> bids = bidTwoBudgets();
        story.win(bids.removeFirst(), 1);
        passToJanuary(date);
        DaySpend ofBids = story.spend("2027-01-04");
        for (Bid bid : bids.subList(0, 6)) {
            story.win(bid, 1);
            story.restart();
            story.win(bid, 1);
        }

        assertThat(story.spend().refused()).isEqualTo(new Refused(2 * DOLLAR, 4 * DOLLAR));
        assertThat(story.spend("2027-01-04")).isEqualTo(ofBids).matches(DaySpend::isFinal);
        assertThat(story.holder().want(5).granted).isEqualTo(3);
    }

    @Test
    void afterAWeekTheyAllCountOnTheDayOfTheirNotice() {
        Bid bid = story.holder().want(1).bid();
        passToJanuary(13);
        story.win(bid, 1);

        assertThat(story.spend().refused()).isEqualTo(new Refused(DOLLAR, 0));
        assertThat(story.holder().want(5).granted).isEqualTo(4);
    }

    @Test
    void whatAFinalDayHadRoomForStillCountsAgainstTheTotalBudgetAndStaysInTheReports() {
        story.put(Story.campaign(Story.ID, 5, 5L, "UTC", null, null));
        Story.Holder holder = story.holder().want(2);
        List<Bid> bids = List.of(holder.bid(), holder.bid());
        story.pass(4_000_000);
        story.win(bids.getFirst(), 1);
        passToJanuary(5);
        story.win(bids.getLast(), 1);
        assertThat(story.book().budget().freeNanoUsd(story.book().today())).isEqualTo(3 * DOLLAR);
        passToJanuary(8);
        story.restart();

        assertThat(story.spend("2027-01-04").refused()).isEqualTo(new Refused(DOLLAR, 0));
        assertThat(story.spend("2027-01-05").refused()).isEqualTo(new Refused(0, DOLLAR));
        assertThat(story.holder().want(5).granted).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 7})
    void aRefusedWinThatASpoolBringsOnceItsDayIsFinalCountsOnceAndLeavesThatDayAsItWas(int date) {
        story.put(Story.campaign(Story.ID, 5, 5L, "UTC", null, null));
        Bid bid = story.holder().want(1).bid();
        story.pass(4_000_000);
        story.win(bid, 1);
        passToJanuary(date);
        DaySpend ofBid = story.spend("2027-01-04");

        story.notify(new Notice(Notice.Kind.WIN, bid, DOLLAR, 0, new TakenBy(7, bid.stampMillis(), true)));
        story.restart();

        assertThat(story.spend("2027-01-04")).isEqualTo(ofBid);
        assertThat(story.spend().refused()).isEqualTo(new Refused(0, -DOLLAR));
        assertThat(story.book().budget().lifetimeChargedNanoUsd()).isEqualTo(DOLLAR);
        assertThat(story.book().budget().lifetimeLateWriteOffsNanoUsd()).isZero();
    }

    /** The first five lapse before the others are made. */
    private List<Bid> bidTwoBudgets() {
        List<Bid> bids = new ArrayList<>();
        for (int round = 0; round < 2; round++) {
            story.pass(Story.UNTIL_RETURNED + 1_000);
            Story.Holder holder = story.holder().want(5);
            while (holder.used < holder.granted) {
                bids.addFirst(holder.bid());
            }
        }
        assertThat(bids).hasSize(10);
        return bids;
    }

    /** Leaves every earlier day final. */
    private void passToJanuary(int date) {
        for (int next = story.spend().day().getDayOfMonth() + 1; next <= date; next++) {
            story.wall("2027-01-%02dT00:00:00Z".formatted(next));
            story.pass(4_000_000);
        }
    }

    @Test
    void aWriteOffAfterAFinalLossCountsTooButOnlyOnItsDay() throws IOException {
        writeOffOneDollar();
        story.books = Books.read(new ByteArrayInputStream(Story.bytes(story.books.capture())));
        assertThat(story.holder().want(5).granted).isEqualTo(4);
        assertThat(story.book().budget().isSpentByWriteOffs()).isFalse();
        story.put(Story.campaign(1));
        assertThat(story.book().budget().isSpentByWriteOffs()).isTrue();
        story.put(Story.campaign(5));

        story.pass(Story.UNTIL_RETURNED);
        story.wall("2027-01-05T00:00:00Z");
        story.pass(10_000);
        assertThat(story.holder().want(5).granted).isEqualTo(5);
    }

    @Test
    void aTotalBudgetRemembersWriteOffsOfFinalDays() throws IOException {
        story.put(Story.campaign(Story.ID, 5, 5L, "UTC", null, null));
        writeOffOneDollar();
        for (String day : new String[] {"2027-01-05", "2027-01-06"}) {
            story.wall(day + "T00:00:00Z");
            story.pass(4_000_000);
        }
        story.books = Books.read(new ByteArrayInputStream(Story.bytes(story.books.capture())));

        assertThat(story.holder().want(5).granted).isEqualTo(4);
    }

    @Test
    void aLateWinIsStillChargedFromMoneyThatWriteOffsKeepFromGrants() {
        writeOffOneDollar();
        Bid bid = story.holder().want(1).bid();
        story.pass(Story.UNTIL_RETURNED + 1_000);
        assertThat(story.holder().want(5).granted).isEqualTo(4);

        story.win(bid, 1);

        assertThat(story.charged()).isEqualTo(1);
    }

    @Test
    void theWriteOffsOfOpenDaysCountFromTheUpgrade() {
        story = new Story(5, Format.RECORDS);
        story.put(Story.campaign(Story.ID, 5, 5L, "UTC", null, null));
        writeOffOneDollar();
        assertThat(story.book().budget().freeNanoUsd(story.book().today())).isEqualTo(5 * DOLLAR);

        story.upgrade();
        story.put(Story.campaign(Story.ID, 100, 5L, "UTC", null, null));

        assertThat(story.holder().want(5).granted).isEqualTo(4);
    }

    @Test
    void aCorrectionThatLowersAWriteOffFreesItsMoney() {
        Story.Holder holder = story.holder().want(5);
        Bid bid = holder.bid();
        story.pass(Story.UNTIL_CLOSED + 10_000);
        story.holder().want(5);
        story.notify(new Notice(Notice.Kind.UNPRICED_WIN, bid, DOLLAR, 0));
        story.pass(Story.UNTIL_CLOSED + 10_000);

        story.win(bid, 0.25);

        assertThat(story.book().budget().freeNanoUsd(story.book().today())).isEqualTo(4_750_000_000L);
    }

    /** Leaves nothing held or charged. */
    private void writeOffOneDollar() {
        Story.Holder holder = story.holder().want(5);
        Bid bid = holder.bid();
        story.lose(bid);
        holder.want(6);
        story.win(bid, 1);
        assertThat(story.spend().totals().afterLossNanoUsd()).isEqualTo(DOLLAR);
        story.pass(Story.UNTIL_RETURNED + 1_000);
    }
}
