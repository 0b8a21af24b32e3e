package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Finding;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.leader.Leader;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.wins.BidKey;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.NoticeMessage.Receipts;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.wire.Format;

/** A bidder forwards wins from its spool after a partition that outlasted the horizon. */
@ParameterizedClass
@ValueSource(ints = {Format.KEPT_FOR_CORRECTIONS, Format.LASTING_WINS, Format.NEWEST})
class PastHorizonTest {
    private static final long TWO_HOURS = 7_200_000;

    private final int format;
    private final Story story;
    private final Story.Holder holder;
    private final Bid first;
    private final Bid second;
    private final Spool spool;

    PastHorizonTest(int format) {
        this.format = format;
        story = new Story(10, format);
        spool = new Spool(story);
        holder = story.holder().want(2);
        first = holder.bid();
        second = holder.bid();
    }

    @Test
    void eachIsRecordedOnceThoughCommittedBeforeOrForwardedTwice() {
        story.win(first, 0.5);
        story.pass(TWO_HOURS);

        for (int i = 0; i < 2; i++) {
            assertThat(spool.forward(spooled(first), spooled(second), spooled(second)))
                    .containsExactly(Receipt.SAVED, Receipt.SAVED, Receipt.SAVED);
        }

        assertThat(story.wins).extracting(WinRow::bid).containsExactly(first, second);
        assertThat(story.spend().totals()).isEqualTo(new Totals(DOLLAR, 0, 0, 0, 2, 1));
        assertThat(story.books.reports().refusals()).isEmpty();
    }

    @Test
    void theStaleStampOfABidderThatWasCutOffMakesNoLateWinTimely() {
        story.pass(TWO_HOURS);
        var takenBy = new TakenBy(7, first.stampMillis() + TWO_HOURS / 2 - 500, false);

        assertThat(story.notify(new Notice(Notice.Kind.WIN, first, DOLLAR, 0, takenBy)))
                .isNotEqualTo(Receipt.SAVED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWinThatWaitedInMemoryIsJudgedByWhenItsBidderTookIt(boolean dayEnds) {
        if (dayEnds) {
            story.wall("2027-01-05T00:00:01Z");
        }
        story.pass(TWO_HOURS / 2 + 10_000);
        assertThat(story.spend("2027-01-04").isFinal()).isEqualTo(dayEnds);
        long horizonMillis = first.stampMillis() + TWO_HOURS / 2;

        Receipt timely =
                story.notify(new Notice(Notice.Kind.WIN, first, DOLLAR, 0, new TakenBy(7, horizonMillis - 500, false)));
        Receipt late = story.notify(
                new Notice(Notice.Kind.WIN, second, DOLLAR, 0, new TakenBy(7, horizonMillis + 2_000, false)));

        assertThat(timely == Receipt.SAVED).isEqualTo(format >= Format.TAKEN_IN_TIME);
        assertThat(story.charged()).isEqualTo(format >= Format.TAKEN_IN_TIME ? 1 : 0);
        assertThat(late).isNotEqualTo(Receipt.SAVED);
    }

    @Test
    void aFinalDayStaysAsItWasAndTheWinGoesOnTodaysLine() {
        story.wall("2027-01-05T00:00:01Z");
        story.pass(TWO_HOURS);
        DaySpend ofBid = story.spend("2027-01-04");
        assertThat(ofBid.isFinal()).isTrue();

        spool.forward(spooled(first));

        assertThat(story.spend("2027-01-04")).isEqualTo(ofBid);
        assertThat(story.spend().totals()).isEqualTo(ofFinalDaysWin());
        assertThat(story.wins.getFirst().day()).isEqualTo(LocalDate.parse("2027-01-05"));
        assertThat(story.wins.getFirst().flags()).containsExactly("late", "after_final_day");
    }

    @Test
    void thePriceOfAZeroWhoseDayWasFinalGoesThereToo() {
        story.wall("2027-01-05T00:00:01Z");
        story.pass(TWO_HOURS);

        spool.forward(new Notice(
                Notice.Kind.WIN_WITHOUT_MULTIPLIER, first, 0, 0, spooled(first).takenBy()));
        spool.forward(spooled(first));

        assertThat(story.spend().totals()).isEqualTo(ofFinalDaysWin());
    }

    private Totals ofFinalDaysWin() {
        long charged = format >= Format.FINAL_DAYS_PAY ? DOLLAR / 2 : 0;
        return new Totals(charged, 0, 0, DOLLAR / 2 - charged, 1, 1);
    }

    @Test
    void aSpooledPriceStillCorrectsAnUnpricedWin() {
        story.notify(new Notice(Notice.Kind.UNPRICED_WIN, first, DOLLAR, 0));
        story.pass(TWO_HOURS);

        spool.forward(spooled(first));
        spool.forward(spooled(first));

        assertThat(story.wins).extracting(WinRow::chargedNanoUsd).containsExactly(DOLLAR, -DOLLAR / 2);
    }

    @Test
    void oneThatFirstArrivedPastTheHorizonIsRefusedAndCounted() {
        story.pass(TWO_HOURS);

        Receipt refusal = format >= Format.REFUSED_WINS ? Receipt.GONE : Receipt.REFUSED;
        assertThat(story.win(first, 0.5)).isEqualTo(refusal);
        assertThat(spool.forward(spooled(second).in(new TakenBy(7, TWO_HOURS, true))))
                .containsExactly(refusal);

        assertThat(story.wins).isEmpty();
        assertThat(story.books.reports().refusals().getFirst().notices()).isEqualTo(2);
    }

    @Test
    void oneThatTheWinLogIsTooShortToRuleOutIsChargedOnlyIfTheArchiveCan() {
        story.pass(TWO_HOURS);
        spool.expireWinLog();

        spool.forward(spooled(first));

        assertThat(story.spend().totals())
                .isEqualTo(
                        format < Format.LASTING_WINS
                                ? new Totals(0, 0, 0, DOLLAR / 2, 1, 1)
                                : new Totals(DOLLAR / 2, 0, 0, 0, 1, 1));
    }

    @Test
    void aFindingIsNoUseOnceTheBooksHaveForgottenWhatItMissed() {
        story.pass(TWO_HOURS);
        NoticeCommand.Settle stale = notFound(first, 0);
        story.apply(stale);
        story.apply(stale);
        assertThat(story.wins).hasSize(1);

        for (int i = 0; i < 100_000; i++) {
            story.apply(notFound(holder.bid(), Long.MAX_VALUE));
        }

        // The archive forgets nothing, and so needs no finding.
        assertThat(story.apply(stale))
                .isInstanceOf(format < Format.LASTING_WINS ? Result.Done.class : Result.Answer.class);
        assertThat(spool.forward(spooled(first))).containsExactly(Receipt.SAVED);
        assertThat(story.wins).hasSize(100_001);
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_000, 0, 3_000, 150_000})
    void aBatchIsAnsweredSoonThoughOneWinAfterAnotherCrossesTheHorizon(long oldestPastMillis) {
        story.put(Story.campaign(10_000));
        story.upgrade();
        holder.want(10_000);
        List<Notice> batch = new ArrayList<>();
        for (int i = 0; i < 6_000; i++) {
            batch.add(spooled(holder.bid()));
            story.pass(50, holder);
        }
        story.win(batch.get(7).bid(), 0.5);
        story.pass(3_600_000 - 300_000 + Terms.PERMIT_MILLIS + oldestPastMillis);
        List<Receipts> answers = new ArrayList<>();
        var leader =
                new Leader(story.books, (_, _, _) -> List.of(), (_, message) -> answers.add((Receipts) message), 0);

        for (long millis = 0; millis < 3_000 && answers.isEmpty(); millis += 10) {
            if (millis % 750 == 0) {
                leader.receive("broker", new Notices(0, 1, batch));
            }
            List<Command> entry = leader.poll(millis * Terms.NANOS_PER_MILLI);
            if (!entry.isEmpty()) {
                leader.applied(entry.stream().map(story::apply).toList(), 0);
            }
        }

        assertThat(answers).containsExactly(new Receipts(0, 1, Collections.nCopies(6_000, Receipt.SAVED), 1, false, 0));
        assertThat(story.wins).map(WinRow::bid).hasSize(6_000).doesNotHaveDuplicates();
    }

    private NoticeCommand.Settle notFound(Bid bid, long asOf) {
        var finding = new Finding(BidKey.of(bid), asOf, true, null);
        return new NoticeCommand.Settle("broker", new Notices(0, 1, List.of(spooled(bid))), List.of(finding));
    }

    private static Notice spooled(Bid bid) {
        return Spool.spooled(Notice.Kind.WIN, bid, DOLLAR / 2);
    }
}
