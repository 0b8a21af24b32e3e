package org.tamberlane.books;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Spool.spooled;
import static org.tamberlane.books.Story.DOLLAR;
import static org.tamberlane.escrow.message.Notice.Kind.UNPRICED_WIN;
import static org.tamberlane.escrow.message.Notice.Kind.WIN;
import static org.tamberlane.escrow.message.Notice.Kind.WIN_WITHOUT_MULTIPLIER;

import java.math.BigInteger;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.wire.Format;

/** A spooled notice does to a win what it would have done at once, whatever has expired or changed meanwhile. */
class LastingWinsTest {
    private static final long TWO_HOURS = 7_200_000;
    private static final long HALF = DOLLAR / 2;

    private Story story = new Story(10);
    private Spool spool = new Spool(story);
    private Story.Holder holder = story.holder().want(3);

    /** In the older format, the upgrade comes while the wins are within the horizon. */
    @ParameterizedTest
    @ValueSource(ints = {Format.KEPT_FOR_CORRECTIONS, Format.LASTING_WINS})
    void eachWinIsChargedOnceThoughTheWinLogHasExpired(int format) {
        startIn(format);
        Bid repeated = holder.bid();
        Bid corrected = holder.bid();
        Bid onlySpooled = holder.bid();
        story.win(repeated, 0.5);
        story.notify(new Notice(WIN_WITHOUT_MULTIPLIER, corrected, 0, 0));
        story.win(corrected, 0.5);
        story.upgrade();
        story.pass(TWO_HOURS);
        spool.expireWinLog();
        story.restart();

        spool.forward(spooled(WIN_WITHOUT_MULTIPLIER, corrected, 0));
        spool.forward(spooled(WIN, repeated, HALF), spooled(WIN, corrected, HALF), spooled(WIN, onlySpooled, HALF));

        assertThat(story.spend().totals()).isEqualTo(new Totals(3 * HALF, 0, 0, 0, 3, 1));
    }

    @Test
    void winsThatAwaitedTheirPriceAtTheUpgradeStillGetItPastTheHorizon() {
        startIn(Format.KEPT_FOR_CORRECTIONS);
        List<Bid> bids = List.of(holder.bid(), holder.bid(), holder.bid());
        story.notify(new Notice(UNPRICED_WIN, bids.get(0), DOLLAR, 0));
        story.notify(new Notice(WIN_WITHOUT_MULTIPLIER, bids.get(1), 0, 0));
        story.notify(new Notice(WIN_WITHOUT_MULTIPLIER, bids.get(2), DOLLAR / 4, 0));
        story.upgrade();
        story.pass(TWO_HOURS);
        spool.expireWinLog();

        bids.forEach(bid -> spool.forward(spooled(WIN, bid, HALF)));

        assertThat(story.spend().totals()).isEqualTo(new Totals(3 * HALF, 0, 0, 0, 3, 0));
    }

    @Test
    void aWinThatHadPassedTheHorizonBeforeTheArchiveIsListedOnceAndCountsNowhere() {
        startIn(Format.KEPT_FOR_CORRECTIONS);
        Bid bid = holder.bid();
        story.win(bid, 0.5);
        story.pass(TWO_HOURS);
        story.upgrade();

        spool.forward(spooled(WIN_WITHOUT_MULTIPLIER, bid, 0));
        story.restart();
        spool.forward(spooled(WIN, bid, HALF));

        assertOnlyListedAgain();
    }

    @Test
    void untilTheUpgradeSuchAWinGetsNoReceiptAndSoStaysInItsSpool() {
        startIn(Format.KEPT_FOR_CORRECTIONS);
        Bid bid = holder.bid();
        story.pass(TWO_HOURS);

        var batch = new NoticeCommand.Settle("broker", new Notices(0, 1, List.of(spooled(WIN, bid, HALF))));

        assertThat(story.apply(batch)).isEqualTo(Result.DONE);
        assertThat(story.wins).isEmpty();
    }

    @Test
    void aWinThatComesAfterItsFinalDayIsChargedIfThatLeftMoney() {
        Bid bid = holder.bid();
        DaySpend ofBid = endTheDay("2027-01-04");

        spool.forward(spooled(WIN, bid, HALF));

        assertThat(story.spend("2027-01-04")).isEqualTo(ofBid);
        assertThat(story.wins.getLast().writtenOffNanoUsd()).isZero();
    }

    @Test
    void theArchiveLastsAsLongAsTheHistory() {
        story.apply(new TimeCommand.Configure(new BooksSettings(300_000, 3_600_000, 2)));
        Bid bid = holder.bid();
        story.win(bid, 0.5);
        passDays(2);
        spool.forward(spooled(WIN, bid, HALF));
        assertThat(story.wins).hasSize(1);

        passDays(3);
        story.restart();
        spool.forward(spooled(WIN, bid, HALF));
        passDays(1);
        spool.forward(spooled(WIN, bid, HALF));

        assertOnlyListedAgain();
    }

    private void assertOnlyListedAgain() {
        assertThat(story.wins).map(WinRow::totals).containsExactly(new Totals(HALF, 0, 0, 0, 1, 0), Totals.NONE);
        assertThat(story.wins.getLast().flags()).contains("unverified").doesNotContain("late");
        assertThat(story.books.state().writtenOff()).isEqualTo(Totals.NONE);
    }

    @Test
    void aPriceThatEqualsTheChargeSettlesTheWinForGood() {
        Bid bid = holder.bid();
        story.notify(new Notice(UNPRICED_WIN, bid, DOLLAR, 0));
        story.win(bid, 1);
        story.pass(TWO_HOURS);

        spool.forward(spooled(WIN_WITHOUT_MULTIPLIER, bid, 0));

        assertThat(story.charged()).isEqualTo(1);
        assertThat(story.wins).hasSize(1);
    }

    @Test
    void whatAPriceAddsAfterItsDayIsFinalIsChargedOnTodaysLine() {
        Bid bid = holder.bid();
        story.notify(new Notice(WIN_WITHOUT_MULTIPLIER, bid, 0, 0));
        DaySpend ofBid = endTheDay("2027-01-04");

        spool.forward(spooled(WIN, bid, HALF), spooled(WIN, bid, HALF));

        assertThat(story.spend("2027-01-04")).isEqualTo(ofBid);
        assertThat(story.spend().totals()).isEqualTo(new Totals(HALF, 0, 0, 0, 0, 0));
        assertThat(story.wins.getLast().flags()).containsExactly("correction", "after_final_day");
        assertThat(story.wins.getLast().day()).isEqualTo("2027-01-05");
    }

    @Test
    void whatAPriceTakesOffAfterItsDayIsFinalIsCreditedTodayAndFreesNoneOfTodaysBudget() {
        Bid unpriced = holder.bid();
        Bid aboveBid = holder.bid();
        story.notify(new Notice(UNPRICED_WIN, unpriced, DOLLAR, 0));
        story.notify(new Notice(WIN_WITHOUT_MULTIPLIER, aboveBid, 3 * DOLLAR, 0));
        DaySpend ofBid = endTheDay("2027-01-04");

        spool.forward(spooled(WIN, unpriced, HALF), spooled(WIN, aboveBid, DOLLAR));
        story.restart();

        var credit = new Totals(-HALF, -2 * DOLLAR, 0, 0, 0, 0);
        assertThat(story.spend("2027-01-04")).isEqualTo(ofBid);
        assertThat(story.spend().totals()).isEqualTo(credit);
        assertThat(story.book().budget().exactLifetimeChargedNanoUsd()).isEqualTo(BigInteger.valueOf(3 * HALF));
        assertThat(story.holder().want(20).granted).isEqualTo(10);
        assertThat(endTheDay("2027-01-05").totals()).isEqualTo(credit);
    }

    @Test
    void aLateWinIsChargedOnceFreeMoneyCoversItsRealPrice() {
        Bid spent = holder.bid();
        Bid late = holder.bid();
        story.win(spent, 0.5);
        story.put(Story.campaign(1));
        story.pass(2 * Story.UNTIL_CLOSED);

        story.notify(new Notice(UNPRICED_WIN, late, DOLLAR, 0));
        story.win(late, 0.5);

        assertThat(story.spend().totals()).isEqualTo(new Totals(DOLLAR, 0, 0, 0, 2, 1));
    }

    @Test
    void aShorterHorizonDropsNoWinThatWasTakenUnderTheLonger() {
        Bid before = holder.bid();
        story.pass(ofMinutes(30).toMillis(), holder);
        story.apply(new TimeCommand.Configure(new BooksSettings(ofMinutes(1), ofMinutes(10), 0, ofDays(35))));
        story.pass(ofMinutes(1).toMillis(), holder);
        Bid after = holder.bid();
        story.pass(ofHours(2).toMillis());
        story.restart();

        assertThat(spool.forward(takenAfter(before, 29), takenAfter(after, 9), takenAfter(holder.bid(), 11)))
                .containsExactly(Receipt.SAVED, Receipt.SAVED, Receipt.GONE);
        assertThat(story.charged()).isEqualTo(1);
    }

    @Test
    void aShorterWindowTakesNoMoneyFromAZeroWhoseLeaseHasEnded() {
        List<Bid> bids = List.of(holder.bid(), holder.bid(), holder.bid());
        holder.renew();
        bids.forEach(bid -> story.notify(new Notice(WIN_WITHOUT_MULTIPLIER, bid, 0, 0)));
        story.put(Story.campaign(0));
        story.pass(60_000);
        assertThat(story.books.state().leases()).isEmpty();
        var shorter = new BooksSettings(ofSeconds(10), ofHours(1), 1, ofDays(35));
        for (String replica : Story.REPLICAS) {
            story.apply(new TimeCommand.WallTime(replica, story.books.reports().wallMillis(), Story.REPLICAS, shorter));
        }
        story.pass(60_000);

        story.win(bids.getFirst(), 1);

        assertThat(story.charged()).isEqualTo(1);
    }

    @Test
    void aWinAfterAFinalLossIsShownAsSuchUntilTheHorizon() {
        Bid bid = holder.bid();
        story.lose(bid);
        story.put(Story.campaign(0));
        story.pass(ofMinutes(59).toMillis());
        story.restart();

        story.win(bid, 1);

        assertThat(story.wins.getFirst().flags()).containsExactly("late", "after_loss");
        assertThat(story.spend().totals()).isEqualTo(new Totals(0, 0, DOLLAR, 0, 1, 1));
    }

    private static Notice takenAfter(Bid bid, long minutes) {
        return new Notice(WIN, bid, HALF, 0, new TakenBy(7, bid.stampMillis() + minutes * 60_000, true));
    }

    private void startIn(int format) {
        story = new Story(10, format);
        spool = new Spool(story);
        holder = story.holder().want(3);
    }

    private DaySpend endTheDay(String day) {
        story.wall(LocalDate.parse(day).plusDays(1) + "T00:00:01Z");
        story.pass(TWO_HOURS);
        assertThat(story.spend(day).isFinal()).isTrue();
        return story.spend(day);
    }

    private void passDays(int days) {
        long start = story.books.state().timeline().ledgerMillis();
        story.books.apply(
                LongStream.range(0, days * 86_400L)
                        .<Command>mapToObj(second -> new TimeCommand.Step(start + second * 1_000, 1_000))
                        .toList(),
                story.wins::add);
    }
}
