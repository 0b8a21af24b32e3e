package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;
import static org.tamberlane.books.Story.campaign;

import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.report.Totals;
import org.tamberlane.campaign.Currencies;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.wire.Format;

/** A false date that an operator has confirmed destroys nothing, and can be taken back. */
class FalseDateTest {
    private static final String NEXT_YEAR = "2028-01-04T12:00:00Z";
    private static final String LAST_MONTH = "2026-12-04T12:00:00Z";
    private static final String AGAIN = "2027-01-04T12:00:10Z";

    private final Story story = new Story(10);

    @Test
    void theDayAndItsFlightComeBackWithTheirSpend() {
        story.put(campaign(Story.ID, 10, null, "UTC", null, "2027-02-01T00:00:00Z"));
        story.win(story.holder().want(1).bid(), 1);

        story.confirm(NEXT_YEAR);
        story.pass(4_000);
        assertThat(story.book().listing().open()).isFalse();
        story.confirm(AGAIN);

        assertThat(story.spend().day()).isEqualTo("2027-01-04");
        assertThat(story.charged()).isEqualTo(1);
        assertThat(story.holder().want(10).granted).isEqualTo(9);
    }

    @Test
    void whatWasSpentOnAFalseDateCountsWhenThatDateComes() {
        story.wall("2027-01-06T12:00:00Z");
        story.win(story.holder().want(1).bid(), 1);
        story.confirm(AGAIN);
        story.pass(4_000_000);
        assertThat(story.spend("2027-01-06").isFinal()).isFalse();

        story.wall("2027-01-05T00:00:00Z");
        assertThat(story.charged()).isZero();
        story.pass(4_000_000);
        story.wall("2027-01-06T00:00:00Z");
        story.pass(2_000);
        assertThat(story.holder().want(10).granted).isEqualTo(9);
    }

    @Test
    void aDayThatBecameFinalMeanwhileStaysSoAndTheNextOneOpens() {
        story.win(story.holder().want(1).bid(), 1);
        leapTo(NEXT_YEAR);
        story.pass(7_200_000);
        story.confirm("2027-01-04T14:00:00Z");

        assertThat(story.spend().day()).isEqualTo("2027-01-05");
        assertThat(story.spend("2027-01-04").isFinal()).isTrue();
        assertThat(story.spend("2027-01-04").totals().chargedNanoUsd()).isEqualTo(DOLLAR);
    }

    @Test
    void aSkippedDateIsFinalOnlyOnceNoCampaignCanReturnToIt() {
        leapTo("2027-01-07T12:00:00Z");
        story.pass(4_000_000);
        assertThat(story.spend("2027-01-04").isFinal()).isTrue();
        assertThat(story.spend("2027-01-05").isFinal()).isFalse();

        leapTo("2027-01-08T12:00:00Z");
        assertThat(story.spend("2027-01-06").isFinal()).isFalse();
        story.pass(4_000_000);
        assertThat(story.spend("2027-01-06").isFinal()).isTrue();
        story.confirm(AGAIN);
        assertThat(story.spend("2027-01-06").isFinal()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMonthCountsASkippedDatesBudgetOnce(boolean returns) {
        for (int day : returns ? List.of(7, 5, 6, 7, 8) : List.of(7, 8)) {
            leapTo("2027-01-0%dT12:00:00Z".formatted(day));
            story.pass(4_000_000);
            story.put(campaign(Story.ID, 10, null, "UTC", null, "2027-01-0%dT12:30:00Z".formatted(day)));
            // The flight's end moves the final days to the history.
            leapTo("2027-01-0%dT14:00:00Z".formatted(day));
            story.restart();
        }

        assertThat(story.books
                        .state()
                        .months()
                        .matching(_ -> true)
                        .getFirst()
                        .rows()
                        .map(row -> row.budget().longValueExact()))
                .containsExactly(40 * DOLLAR);
    }

    @Test
    void aDateThatAnOutageSkippedIsFinalWithTheDayBeforeAndStaysSo() {
        story.wall("2027-01-07T12:00:00Z");
        story.pass(4_000_000);
        assertThat(story.spend("2027-01-06").isFinal()).isTrue();

        leapTo("2027-02-04T12:00:00Z");
        story.restart();
        assertThat(story.spend("2027-01-06").isFinal()).isTrue();
    }

    /** Format 7 noted no leaps, so its false dates look like this outage. */
    @Test
    void goingBackReopensNoSkippedDateThatWasReportedAsFinal() {
        story.wall("2027-01-07T12:00:00Z");
        story.pass(4_000_000);
        var skipped = List.of(story.spend("2027-01-05"), story.spend("2027-01-06"));
        assertThat(skipped).allMatch(day -> day.isFinal());

        story.confirm(AGAIN);

        assertThat(story.spend().day()).isEqualTo("2027-01-07");
        assertThat(List.of(story.spend("2027-01-05"), story.spend("2027-01-06")))
                .isEqualTo(skipped);
    }

    @Test
    void ratesThatWereSetOnAFalseDateKeepTheirAge() {
        story.confirm(NEXT_YEAR);
        story.apply(new EditCommand.SetRates(new TreeMap<>(Map.of(Currencies.of("EUR"), 1_250_000_000_000L)), 0, 1));
        story.pass(4_000);
        story.restart();
        story.confirm(AGAIN);

        assertThat(Instant.ofEpochMilli(
                        story.books.state().timeline().terms().rates().setMillis()))
                .isEqualTo("2027-01-04T12:00:06Z");
    }

    @Test
    void aRestoreGrantsNothingOnItsBackupsFalseDateAndLeavesItOnceTheClocksAreConfirmed() {
        story.win(story.holder().want(1).bid(), 1);
        story.confirm(NEXT_YEAR);
        story.apply(new EpochCommand.Restore(Instant.parse(AGAIN).toEpochMilli(), 0, 7));
        story.wall(AGAIN);

        // Past the wait for lost bids, which would keep the money back by itself.
        story.pass(Story.UNTIL_RETURNED + 10_000);
        story.wall(AGAIN);
        assertThat(story.books.state().timeline().awaitsRestoredBids(0)).isFalse();
        assertThat(story.books.state().timeline().wallClock().awaitsTime()).isTrue();
        assertThat(story.holder().want(10).granted).isZero();

        story.confirm(AGAIN);
        assertThat(story.books.state().timeline().wallClock().awaitsTime()).isFalse();
        assertThat(Instant.ofEpochMilli(story.books.reports().wallMillis())).isEqualTo(AGAIN);
        assertThat(story.spend().day()).isEqualTo("2027-01-04");
        assertThat(story.charged()).isEqualTo(1);
        assertThat(story.holder().want(10).granted).isEqualTo(9);
    }

    @Test
    void everyRangeOfDatesFindsItsChangesOnceAFalseDateIsTakenBack() {
        story.confirm(NEXT_YEAR);
        story.put(campaign(20));
        story.confirm(AGAIN);
        story.put(campaign(30));
        story.restart();

        assertThat(versionsBetween("2027-01-05", "2029-01-01")).containsExactly(2L);
        assertThat(versionsBetween("2027-01-04", "2027-01-04")).containsExactly(1L, 3L);

        story.confirm(LAST_MONTH);
        story.put(campaign(40));
        assertThat(versionsBetween("2027-01-04", "2029-01-01")).containsExactly(1L, 2L, 3L);
    }

    @Test
    void aCampaignCreatedMeanwhileGetsTheRightDate() {
        story.confirm(NEXT_YEAR);
        story.put(campaign("new", 10, null, "UTC", null, null));
        story.confirm(AGAIN);

        assertThat(story.books.reports().spend("new", null).orElseThrow().day()).isEqualTo("2027-01-04");
    }

    @Test
    void booksThatWereFoundedOnAFalseDateLeaveIt() {
        story.pass(7_200_000);
        story.confirm(LAST_MONTH);

        assertThat(story.spend().day()).isEqualTo("2026-12-04");
        story.pass(4_000);
        assertThat(Instant.ofEpochMilli(story.books.state().timeline().reachedWallMillis()))
                .as("the time by which data is deleted runs on")
                .isEqualTo("2027-01-04T14:00:04Z");
    }

    @Test
    void theTimeThatDecidesWhatIsDeletedFollowsLedgerTimeAlone() {
        story.confirm(NEXT_YEAR);
        story.pass(4_000);

        assertThat(Instant.ofEpochMilli(story.books.state().timeline().reachedWallMillis()))
                .isEqualTo("2027-01-04T12:00:04Z");
    }

    @Test
    void aFalseDateJustBeforeMidnightWritesOffNoWinAndHoldsNothingForGood() {
        var late = new Story(100);
        List<Bid> bids = bidAfterAFalseDateBeforeMidnight(late);
        bids.forEach(bid -> late.win(bid, 1));
        late.pass(Story.UNTIL_CLOSED);

        assertThat(late.spend("2027-01-04").totals()).isEqualTo(new Totals(90 * DOLLAR, 0, 0, 0, 90, 0));
        assertThat(late.spend("2027-01-04").heldNanoUsd()).isZero();
    }

    @Test
    void theUpgradeFreesWhatAFalseDateLeftHeld() {
        var late = new Story(100, Format.RECORDS);
        bidAfterAFalseDateBeforeMidnight(late);
        late.pass(7_200_000);
        assertThat(late.spend("2027-01-04").heldNanoUsd()).isEqualTo(10 * DOLLAR);

        late.upgrade();

        assertThat(late.spend("2027-01-04").heldNanoUsd()).isZero();
        assertThat(late.spend("2027-01-04").isFinal()).isTrue();
    }

    /** Ten bids lose silently before the false date. Returns ninety that were sent 130 s ago, just before midnight. */
    private static List<Bid> bidAfterAFalseDateBeforeMidnight(Story late) {
        late.wall("2027-01-04T23:56:00Z");
        Story.Holder first = late.holder().want(10);
        Stream.generate(first::bid).limit(10).forEach(_ -> first.renew());
        late.wall(NEXT_YEAR);
        late.pass(3_000, first);
        late.wall("2027-01-04T23:56:03Z");
        if (late.books.state().timeline().isSteady()) {
            late.confirm("2027-01-04T23:56:03Z");
        }
        late.pass(210_000, first);
        late.wall("2027-01-04T23:59:33Z");
        Story.Holder second = late.holder().want(90);
        List<Bid> bids = Stream.generate(second::bid).limit(90).toList();
        late.pass(20_000, second);
        late.wall("2027-01-04T23:59:53Z");
        late.pass(10_000, second);
        late.wall("2027-01-05T00:00:03Z");
        late.pass(100_000, second);
        return bids;
    }

    private List<Long> versionsBetween(String from, String to) {
        List<Long> versions = new ArrayList<>();
        story.history()
                .changes(LocalDate.parse(from), LocalDate.parse(to))
                .forEach(change -> versions.add(change.version()));
        return versions;
    }

    /** Only the wall clocks move, and an operator confirms them. */
    private void leapTo(String time) {
        var clocks = new ClockReading(
                Instant.parse(time).toEpochMilli(),
                1,
                Instant.parse("2027-01-04T12:00:00Z").toEpochMilli());
        Story.REPLICAS.forEach(
                replica -> story.apply(new TimeCommand.WallTime(replica, clocks, 0, Story.REPLICAS, null)));
        story.apply(new TimeCommand.ConfirmTime(clocks.wallMillis()));
    }
}
