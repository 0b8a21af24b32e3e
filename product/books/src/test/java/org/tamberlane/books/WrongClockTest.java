package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;
import static org.tamberlane.books.Story.campaign;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.leader.SteadyClock;
import org.tamberlane.books.report.Totals;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.wire.Format;

/** A majority of wrong clocks destroys nothing, and the date comes back with them. */
class WrongClockTest {
    private static final String NEXT_YEAR = "2028-01-04T12:00:00Z";
    private static final String LAST_MONTH = "2026-12-04T12:00:00Z";
    private static final String AGAIN = "2027-01-04T12:00:10Z";

    private final Story story = new Story(10);

    @Test
    void theDayAndItsFlightComeBackWithTheirSpend() {
        story.put(campaign(Story.ID, 10, null, "UTC", null, "2027-02-01T00:00:00Z"));
        story.win(story.holder().want(1).bid(), 1);

        story.wall(NEXT_YEAR);
        story.pass(4_000);
        assertThat(story.book().listing().open()).isFalse();
        story.wall(AGAIN);

        assertThat(story.spend().day()).isEqualTo("2027-01-04");
        assertThat(story.charged()).isEqualTo(1);
        assertThat(story.holder().want(10).granted).isEqualTo(9);
    }

    @Test
    void whatWasSpentOnAFalseDateCountsWhenThatDateComes() {
        story.wall("2027-01-06T12:00:00Z");
        story.win(story.holder().want(1).bid(), 1);
        story.wall(AGAIN);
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
        story.wall(NEXT_YEAR);
        story.pass(7_200_000);
        story.wall("2027-01-04T14:00:00Z");

        assertThat(story.spend().day()).isEqualTo("2027-01-05");
        assertThat(story.spend("2027-01-04").isFinal()).isTrue();
        assertThat(story.spend("2027-01-04").totals().chargedNanoUsd()).isEqualTo(DOLLAR);
    }

    @Test
    void aCampaignCreatedMeanwhileGetsTheRightDate() {
        story.wall(NEXT_YEAR);
        story.put(campaign("new", 10, null, "UTC", null, null));
        story.wall(AGAIN);

        assertThat(story.books.reports().spend("new", null).orElseThrow().day()).isEqualTo("2027-01-04");
    }

    @Test
    void neitherAMinorityNorClocksThatLedgerTimeRulesOutTakeTheDateBack() {
        story.wall("2027-01-05T00:05:00Z");
        story.wall("a", "2027-01-04T23:00:00Z");
        story.wall("b", "2027-01-04T23:00:00Z");
        assertThat(story.spend().day()).isEqualTo("2027-01-05");

        story.wall("2026-01-04T12:00:00Z");
        assertThat(story.spend().day()).isEqualTo("2027-01-05");
    }

    @Test
    void oneSlowClockAndTwoLostReplicasDoNotStopTheDate() {
        story.wall("2027-01-04T23:59:00Z");
        reportWithoutTwo(0, 30, -3_600);
        story.restart();
        reportWithoutTwo(30, 59, -3_600);
        assertThat(story.spend().day()).isEqualTo("2027-01-04");
        reportWithoutTwo(59, 61, -3_600);
        assertThat(story.spend().day()).isEqualTo("2027-01-05");
    }

    @Test
    void oneFastClockAndTwoLostReplicasStartNoDayEarly() {
        story.wall("2027-01-04T23:59:00Z");
        reportWithoutTwo(0, 59, 3_600);
        assertThat(story.spend().day()).isEqualTo("2027-01-04");
        reportWithoutTwo(59, 60, 3_600);
        assertThat(story.spend().day()).isEqualTo("2027-01-05");
    }

    @Test
    void aLostReplicasFastClockDoesNotStayAhead() {
        story.wall("2027-01-04T23:59:00Z");
        story.wall("d", "2027-01-04T23:59:20Z");
        story.wall("e", "2027-01-04T23:59:20Z");
        reportWithoutTwo(0, 30, 0);
        reportWithoutTwo(30, 59, 3_600);
        assertThat(story.spend().day()).isEqualTo("2027-01-04");
    }

    /** Three replicas report each second after 23:59, one of them with an error. */
    private void reportWithoutTwo(int afterSecond, int lastSecond, int errorSeconds) {
        for (int second = afterSecond + 1; second <= lastSecond; second++) {
            Instant now = Instant.parse("2027-01-04T23:59:00Z").plusSeconds(second);
            story.pass(1_000);
            story.wall("a", now.plusSeconds(errorSeconds).toString());
            story.wall("b", now.toString());
            story.wall("c", now.toString());
        }
    }

    @Test
    void booksFoundedOnAFalseDateComeBackAtOnceWhileTheyAreEmpty() {
        var empty = new Story();
        empty.wall(LAST_MONTH);
        empty.put(campaign(Story.ID, 10, null, "UTC", null, "2026-12-07T00:00:00Z"));

        assertThat(empty.spend().day()).isEqualTo("2026-12-04");
        assertThat(empty.book().listing().open()).isTrue();
        empty.wall("2026-12-04T12:00:04Z");
        empty.pass(8_000);
        assertThat(Instant.ofEpochMilli(empty.books.state().timeline().reachedWallMillis()))
                .as("the time by which data is deleted runs on")
                .isEqualTo("2027-01-04T12:00:04Z");
    }

    @Test
    void withCampaignsClocksThatFallBehindLeaveTheDateStandingHoweverLong() {
        story.wall(LAST_MONTH);
        story.pass(3_600_000);
        story.wall(LAST_MONTH);
        assertThat(story.spend().day()).isEqualTo("2027-01-04");
    }

    @Test
    void soBooksThatHaveCampaignsStillKeepAFalseFirstDate() {
        story.wall(LAST_MONTH);
        story.pass(7_200_000);
        story.wall("2026-12-04T14:00:00Z");
        expectToFail(() -> assertThat(story.spend().day()).isEqualTo("2026-12-04"));
    }

    @ParameterizedTest
    @ValueSource(strings = {NEXT_YEAR, "2027-01-05T00:30:00Z"})
    void aFalseDateGetsOnlyWhatTheRealDayHasLeftAndTheRealDayThenNoMore(String falseTime) {
        Story.Holder first = story.holder().want(4);
        IntStream.range(0, 4).forEach(_ -> story.win(first.bid(), 1));
        story.pass(1_000, first);
        story.wall(falseTime);
        story.pass(6_000);
        assertThat(story.grantAt(AGAIN)).isEqualTo(6);
        story.restart();
        assertThat(story.books.reports().standing(Story.ID).orElseThrow())
                .matches(standing -> standing.freeNanoUsd() == 0 && standing.limitedByOtherDates());

        story.wall(AGAIN);
        assertThat(story.spend().day()).isEqualTo("2027-01-04");
        assertThat(story.grantAt(AGAIN)).isZero();
    }

    @Test
    void thatHoldsOnceTheRealDayIsFinalAndEndsWithIt() {
        story.win(story.holder().want(1).bid(), 1);
        story.wall(NEXT_YEAR);
        story.pass(7_200_000);
        story.wall("2028-01-05T12:00:00Z");
        story.pass(20_000);
        story.put(Story.campaign(20));
        assertThat(story.book().recentDays()).noneMatch(day -> day.date().getYear() == 2027);
        assertThat(story.grantAt("2027-01-04T14:00:00Z")).isEqualTo(19);

        story.wall("2027-01-04T14:00:00Z");
        assertThat(story.grantAt("2027-01-04T14:00:00Z")).isZero();
        story.pass(120_000);
        story.wall("2027-01-05T00:01:00Z");
        assertThat(story.grantAt("2027-01-05T00:01:00Z")).isEqualTo(20);
    }

    @Test
    void aCutHoldsOnceTheRealDayIsFinal() {
        Story.Holder first = story.holder().want(4);
        IntStream.range(0, 4).forEach(_ -> story.win(first.bid(), 1));
        story.wall(NEXT_YEAR);
        story.pass(7_200_000);
        story.wall("2028-01-05T12:00:00Z");
        story.put(Story.campaign(5));
        story.restart();
        assertThat(story.grantAt("2027-01-04T14:00:00Z")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {AGAIN, NEXT_YEAR})
    void aFalseDateLeavesTheNextRealDayItsBudgetAfterAnOutage(String brokersTime) {
        story.wall(NEXT_YEAR);
        story.pass(6_000);
        assertThat(story.grantAt(brokersTime)).isEqualTo(10);
        story.wall(AGAIN);
        story.pass(30_000);
        story.restart();

        story.wall("2027-01-05T09:00:00Z");
        assertThat(story.grantAt("2027-01-05T09:00:00Z")).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFalseDateThatLastsPastMidnightCountsOnEachRealDayWhatItGotThen(boolean bidsAfterMidnight) {
        story.wall(NEXT_YEAR);
        story.pass(6_000);
        Story.Holder first = story.holder().want(4);
        IntStream.range(0, 4).forEach(_ -> story.win(first.bid(), 1));
        story.pass(1_000, first);
        story.put(Story.campaign(5));
        assertThat(story.grantAt("2027-01-04T23:59:00Z")).isEqualTo(1);
        story.put(Story.campaign(10));
        story.pass(120_000);
        if (bidsAfterMidnight) {
            assertThat(story.grantAt("2027-01-05T00:01:00Z")).isEqualTo(5);
        }
        story.restart();

        story.wall("2027-01-05T00:01:10Z");
        // The dollar that is still held may have been bid on either day.
        assertThat(story.grantAt("2027-01-05T00:01:10Z")).isEqualTo(bidsAfterMidnight ? 4 : 10);
    }

    @Test
    void aLeapInTheLastMinutesOfADayOpensNoBudget() {
        Story.Holder first = story.holder().want(10);
        IntStream.range(0, 10).forEach(_ -> story.win(first.bid(), 1));
        story.wall(NEXT_YEAR);
        story.pass(6_000);

        assertThat(story.grantAt("2027-01-04T23:58:00Z")).isZero();
        story.pass(120_000);
        assertThat(story.grantAt("2027-01-05T00:00:01Z")).isEqualTo(10);
    }

    @Test
    void oneClockOutsideTheLedgerThatHasReachedTheDateOpensItsWholeBudget() {
        Story.Holder first = story.holder().want(10);
        IntStream.range(0, 10).forEach(_ -> story.win(first.bid(), 1));
        story.wall(NEXT_YEAR);
        story.pass(6_000);

        assertThat(story.grantAt(AGAIN)).isZero();
        assertThat(story.grantAt(NEXT_YEAR)).isEqualTo(10);
    }

    /** For nothing then tells a leap from an outage. */
    @Test
    void soALeapThatABrokersClockSharesStillOpensASecondBudget() {
        Story.Holder first = story.holder().want(10);
        IntStream.range(0, 10).forEach(_ -> story.win(first.bid(), 1));
        story.wall(NEXT_YEAR);
        story.pass(6_000);
        long granted = story.grantAt(NEXT_YEAR);
        expectToFail(() -> assertThat(granted).isZero());
    }

    @Test
    void aLagOfEmptyBooksIsForgottenOnceTheClocksAreRight() {
        var empty = new Story();
        empty.wall(LAST_MONTH);
        empty.wall("2027-01-04T12:00:05Z");
        empty.put(campaign(10));
        empty.wall("2027-01-01T12:00:00Z");
        assertThat(empty.spend().day()).isEqualTo("2027-01-04");
    }

    @Test
    void clocksThatHaveLostTheirSettingNeverTakeTheDateBack() {
        var empty = new Story();
        empty.wall("2000-01-01T00:00:00Z");
        empty.put(campaign(10));
        assertThat(empty.spend().day()).isEqualTo("2027-01-04");
    }

    @Test
    void theTimeThatDecidesWhatIsDeletedFollowsLedgerTimeAlone() {
        story.wall(NEXT_YEAR);
        story.pass(4_000);

        assertThat(Instant.ofEpochMilli(story.books.state().timeline().reachedWallMillis()))
                .isEqualTo("2027-01-04T12:00:04Z");
    }

    @Test
    void aRunningReplicaBelievesALeapOnlyOnceItHasLasted() {
        long year = Duration.ofDays(365).toMillis();
        var clock = new SteadyClock(1_000_000, 0);

        assertThat(clock.read(1_004_000 + year, Duration.ofSeconds(4).toNanos()))
                .isEqualTo(1_004_000);
        assertThat(clock.read(5_000, Duration.ofSeconds(5).toNanos())).isEqualTo(5_000);
        assertThat(clock.read(1_006_000, Duration.ofSeconds(6).toNanos())).isEqualTo(1_006_000);
        assertThat(clock.read(1_035_000 + year, Duration.ofSeconds(35).toNanos()))
                .isEqualTo(1_035_000);
        assertThat(clock.read(1_036_000 + year, Duration.ofSeconds(36).toNanos()))
                .isEqualTo(1_036_000 + year);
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
}
