package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;
import static org.tamberlane.books.Story.campaign;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.Refused;
import org.tamberlane.escrow.message.Bid;

class DayTest {
    private final Story story = new Story(10);

    private void moveTo(String zone) {
        story.put(campaign(Story.ID, 10, null, zone, null, null));
    }

    private Duration lengthOfToday() {
        return Duration.ofMillis(
                story.book().today().endMillis() - story.book().today().startMillis());
    }

    @Test
    void aDayTurnsWhenAMajorityHasPassedMidnight() {
        story.wall("a", "2027-01-05T12:00:00Z");
        story.wall("b", "2027-01-05T12:00:00Z");
        assertThat(story.spend().day()).as("two clocks are a day ahead").isEqualTo("2027-01-04");

        story.wall("c", "2027-01-05T00:00:00Z");
        assertThat(story.spend().day()).isEqualTo("2027-01-05");
        assertThat(story.book().listing().day()).isEqualTo(story.book().today().epochDay());

        story.wall("2027-01-04T23:59:30Z");
        assertThat(story.spend().day()).as("a small step back is waited out").isEqualTo("2027-01-05");
    }

    @Test
    void aReplicaThatHasLeftHasNoSay() {
        story.wall("a", "2027-01-05T12:00:00Z");
        story.wall("b", "2027-01-05T12:00:00Z");

        story.apply(new TimeCommand.WallTime(
                "f", Instant.parse("2027-01-05T12:00:00Z").toEpochMilli(), List.of("b", "c", "d", "e", "f")));

        assertThat(story.spend().day()).isEqualTo("2027-01-04");
    }

    @Test
    void daysFollowTheClocksForwardAndBack() {
        moveTo("America/New_York");

        story.wall("2027-03-14T05:00:00Z");
        assertThat(lengthOfToday()).hasHours(23);
        story.wall("2027-11-07T04:00:00Z");
        assertThat(lengthOfToday()).hasHours(25);
        story.wall("2027-11-08T04:59:59Z");
        assertThat(story.spend().day()).isEqualTo("2027-11-07");
    }

    @Test
    void aMoveWestLetsTodayRunOnRatherThanOpenItTwice() {
        story.holder().want(10);
        moveTo("America/Los_Angeles");

        story.wall("2027-01-05T00:00:00Z");
        assertThat(story.spend().day()).isEqualTo("2027-01-04");
        assertThat(story.holder().want(10).granted).isZero();

        story.wall("2027-01-05T08:00:00Z");
        story.pass(Story.UNTIL_RETURNED);
        assertThat(story.holder().want(10).granted).isEqualTo(10);
    }

    @Test
    void aMoveEastWaitsForTodayToEnd() {
        moveTo("Asia/Tokyo");

        story.wall("2027-01-04T16:00:00Z");
        assertThat(story.spend().day()).isEqualTo("2027-01-04");
        story.wall("2027-01-05T00:00:00Z");
        story.wall("2027-01-05T15:00:00Z");
        assertThat(story.spend().day()).isEqualTo("2027-01-06");
    }

    @Test
    void aWinBelongsToTheDayOfItsBidWhoseBudgetIsFrozen() {
        Bid bid = story.holder().want(10).bid();
        story.wall("2027-01-05T00:00:00Z");
        story.put(campaign(0));

        story.win(bid, 1);

        assertThat(story.charged()).isZero();
        assertThat(story.spend("2027-01-04").totals().chargedNanoUsd()).isEqualTo(DOLLAR);
        assertThat(story.spend("2027-01-04").budgetNanoUsd()).isEqualTo(10 * DOLLAR);
    }

    @Test
    void aDayIsFinalOnceItsLastBidIsPastTheHorizonAndIsKeptFor92Days() {
        story.win(story.holder().want(10).bid(), 1);
        story.wall("2027-01-05T00:00:00Z");
        story.put(campaign(3));
        // A broker may have gone on giving permits for 5 s without the leader.
        story.pass(3_604_500);
        assertThat(story.spend("2027-01-04").isFinal()).isFalse();
        story.pass(1_000);
        DaySpend monday = story.spend("2027-01-04");
        assertThat(monday.isFinal()).isTrue();

        story.wall("2027-01-06T00:00:00Z");
        story.pass(3_605_500);
        story.wall("2027-01-07T00:00:00Z");

        assertThat(story.book().recentDays()).hasSize(2);
        assertThat(story.history().spend(LocalDate.parse("2027-01-01"), LocalDate.parse("2027-01-05")))
                .containsExactly(
                        monday,
                        new DaySpend(
                                Story.ID,
                                "acme",
                                LocalDate.parse("2027-01-05"),
                                3 * DOLLAR,
                                0,
                                0,
                                new TreeMap<>(),
                                0,
                                Refused.NONE,
                                true));
        story.wall("2027-04-06T00:00:00Z");
        assertThat(story.spend("2027-01-04")).isEqualTo(monday);
        story.wall("2027-04-07T00:00:00Z");
        assertThat(story.history().spend(monday.day())).isEmpty();
    }

    @Test
    void aCampaignGetsMoneyOnlyWithinItsFlight() {
        story.put(campaign(Story.ID, 10, null, "UTC", "2027-01-04T13:00:00Z", "2027-01-04T14:00:00Z"));
        assertThat(story.holder().want(1).granted).isZero();

        story.wall("2027-01-04T13:00:00Z");
        Story.Holder inFlight = story.holder().want(1);
        assertThat(inFlight.granted).isOne();

        story.wall("2027-01-04T14:00:00Z");
        assertThat(story.book().listing().generation()).isGreaterThan(inFlight.listing.generation());
        assertThat(story.holder().want(1).granted).isZero();
    }
}
