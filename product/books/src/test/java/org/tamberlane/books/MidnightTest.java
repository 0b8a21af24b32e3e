package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;
import static org.tamberlane.books.Story.campaign;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Listing;

/** Leased money crosses midnight without a recall, and neither day's budget is passed. */
class MidnightTest {
    private static final String MONDAY = "2027-01-04";
    private static final String TUESDAY = "2027-01-05";
    private static final long MIDNIGHT = Instant.parse("2027-01-05T00:00:00Z").toEpochMilli();

    private final Story story = new Story(10);
    private final Story.Holder broker = story.holder().want(4);

    private Bid bidAt(long wallMillis) {
        return broker.bidOn(story.book().listing().dayAt(wallMillis));
    }

    private List<Long> chargedAndHeld(String day) {
        return List.of(
                story.spend(day).totals().chargedNanoUsd() / DOLLAR,
                story.spend(day).heldNanoUsd() / DOLLAR);
    }

    @Test
    void biddersLearnOfMidnightAheadAndKeepTheirMoney() {
        story.wall("2027-01-04T23:59:55Z");
        Listing ahead = story.book().listing();
        assertThat(LocalDate.ofEpochDay(ahead.dayAt(MIDNIGHT - 1))).isEqualTo(MONDAY);
        assertThat(LocalDate.ofEpochDay(ahead.dayAt(MIDNIGHT))).isEqualTo(TUESDAY);
        assertThat(story.spend().day()).isEqualTo(MONDAY);

        story.wall("2027-01-05T00:00:00Z");
        assertThat(story.spend().day()).isEqualTo(TUESDAY);
        assertThat(LocalDate.ofEpochDay(story.book().listing().dayAt(0))).isEqualTo(TUESDAY);
        assertThat(story.book().listing().generation()).isEqualTo(broker.listing.generation());
    }

    @Test
    void aDayThatCannotOpenTheNextTellsBiddersToStopAtItsEnd() {
        story.wall("2027-01-05T00:00:00Z");
        long secondMidnight = MIDNIGHT + 86_400_000;
        story.wall("2027-01-05T23:59:55Z");
        Listing ending = story.book().listing();
        assertThat(ending.dayAt(secondMidnight)).as("Monday still has a share").isEqualTo(ending.day());
        assertThat(Listing.hasEnded(ending.days(), secondMidnight - 1)).isFalse();
        assertThat(Listing.hasEnded(ending.days(), secondMidnight)).isTrue();

        story.wall("2027-01-06T00:00:00Z");
        assertThat(story.book().listing().day()).isEqualTo(ending.day() + 1);
        assertThat(Listing.hasEnded(story.book().listing().days(), secondMidnight))
                .isFalse();
    }

    @Test
    void eachWinIsChargedToItsOwnDayAndTheOldDayEndsHoldingNothing() throws IOException {
        story.wall("2027-01-04T23:59:55Z");
        Bid before = bidAt(MIDNIGHT - 1);
        Bid after = bidAt(MIDNIGHT);
        story.win(after, 1);
        assertThat(chargedAndHeld(MONDAY)).containsExactly(0L, 3L);
        assertThat(chargedAndHeld(TUESDAY)).containsExactly(1L, 3L);

        story.wall("2027-01-05T00:00:00Z");
        story.pass(60_000, broker);
        story.books = Books.read(new ByteArrayInputStream(Story.bytes(story.books.capture())));
        story.win(before, 1);
        assertThat(chargedAndHeld(MONDAY)).containsExactly(1L, 2L);

        story.pass(Story.UNTIL_CLOSED, broker);
        assertThat(chargedAndHeld(MONDAY)).containsExactly(1L, 0L);
        assertThat(chargedAndHeld(TUESDAY)).containsExactly(1L, 2L);
        assertThat(story.wins).extracting(WinRow::flags).containsOnly(List.of());
        assertThat(story.book().budget().lifetimeCommittedNanoUsd()).isEqualTo(4 * DOLLAR);
    }

    @Test
    void moneyThatCouldBeBidOnTheOldDayNeedsRoomInIt() {
        IntStream.range(0, 4).forEach(_ -> story.win(broker.bid(), 1));
        story.wall("2027-01-04T23:59:55Z");
        assertThat(broker.want(14).granted).isEqualTo(10);

        story.wall("2027-01-05T00:00:00Z");
        story.pass(1_000, broker);
        assertThat(broker.granted)
                .as("a permit under the old listing may still run")
                .isEqualTo(10);

        story.pass(5_000, broker);
        assertThat(broker.granted).isEqualTo(14);
        assertThat(chargedAndHeld(MONDAY)).containsExactly(4L, 6L);
        assertThat(chargedAndHeld(TUESDAY)).containsExactly(0L, 10L);
    }

    @Test
    void aCampaignThatSpentTheOldDayGetsTheNewOnesMoneyAtOnce() {
        broker.want(10);
        IntStream.range(0, 9).forEach(_ -> story.win(broker.bid(), 1));
        story.wall("2027-01-04T23:59:55Z");
        Bid last = bidAt(MIDNIGHT - 1);
        broker.renew();
        story.wall("2027-01-05T00:00:00Z");
        story.restart();

        assertThat(story.holder().want(5).granted).isEqualTo(5);
        assertThat(broker.want(14).granted).as("to a holder of the old listing").isEqualTo(10);
        assertThat(chargedAndHeld(MONDAY)).containsExactly(9L, 1L);
        story.win(last, 1);
        assertThat(chargedAndHeld(MONDAY)).containsExactly(10L, 0L);
        assertThat(chargedAndHeld(TUESDAY)).containsExactly(0L, 5L);
    }

    /** A broker may lend new money to a dead bidder, and then report it as used under that bidder's last stamp. */
    @Test
    void newMoneyThatLapsesEarlyLeavesTheOldDaysBidsCovered() {
        story.wall("2027-01-04T23:59:55Z");
        long earlyStampMillis = broker.stampMillis;
        story.pass(10_000, broker);
        Bid open = bidAt(MIDNIGHT - 1);
        broker.renew();
        story.wall("2027-01-05T00:00:00Z");
        story.pass(6_000, broker);
        broker.want(10);
        broker.used += 6;
        broker.stampMillis = earlyStampMillis;
        broker.renew();

        story.pass(310_000, broker);
        story.win(open, 1);

        assertThat(story.wins).extracting(WinRow::flags).containsExactly(List.of());
    }

    @Test
    void aCutJustBeforeMidnightCutsBothDays() {
        story.wall("2027-01-04T23:59:55Z");
        story.put(campaign(2));

        assertThat(story.book().listing().generation()).isGreaterThan(broker.listing.generation());

        broker.returned = 4;
        broker.renew();
        Story.Holder next = story.holder().want(10);
        assertThat(next.granted).isEqualTo(2);

        story.wall("2027-01-05T00:00:00Z");
        story.pass(6_000, next);
        assertThat(story.spend(TUESDAY).budgetNanoUsd()).isEqualTo(2 * DOLLAR);
        assertThat(next.granted).isEqualTo(2);
    }

    @Test
    void manyCampaignsTurnInStepsAndPausedOnesAreNotListedAgain() {
        story.apply(new EditCommand.Edit(
                "dana",
                IntStream.range(0, 6_000)
                        .mapToObj(number -> campaign("c" + number, 10, null, "UTC", null, null)
                                .withStatus(number < 5_000 ? Campaign.Status.ACTIVE : Campaign.Status.PAUSED))
                        .map(campaign -> new CampaignWrite(campaign, CampaignWrite.ABSENT))
                        .toList()));
        Listing paused = story.books.state().campaigns().getLast().listing();
        story.wall("2027-01-04T23:59:50Z");
        story.pass(5_000, broker);

        story.wall("2027-01-05T00:00:00Z");
        assertThat(turned()).isBetween(1L, 1_000L);
        story.pass(5_000, broker);
        assertThat(turned()).isEqualTo(6_001);
        assertThat(story.books.state().campaigns().getLast().listing()).isEqualTo(paused);
        assertThat(story.books.state().campaigns())
                .allMatch(book -> book.listing().generation() == 1);
    }

    @Test
    void campaignsThatCannotOpenTomorrowDoNotKeepOthersFromIt() {
        for (String zone : List.of("UTC", "America/Los_Angeles")) {
            story.apply(new EditCommand.Edit(
                    "dana",
                    IntStream.range(0, 3_000)
                            .mapToObj(number -> campaign("moved" + number, 10, null, zone, null, null))
                            .map(campaign -> new CampaignWrite(campaign, CampaignWrite.ANY_VERSION))
                            .toList()));
        }
        story.put(campaign("last", 10, null, "UTC", null, null));

        story.wall("2027-01-04T23:59:50Z");
        for (int step = 0; step < 10; step++) {
            story.pass(100, broker);
        }

        assertThat(story.books.state().campaigns().getLast().listing().nextDayMillis())
                .isEqualTo(MIDNIGHT);
    }

    private long turned() {
        return story.books.state().campaigns().stream()
                .filter(book -> book.today().startMillis() == MIDNIGHT)
                .count();
    }
}
