package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.pacing.BiddingHours;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.campaign.UserRules;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.DefinitionMessage.FetchDefinitions;

/** A new zone moves a campaign's hours only when its day ends. */
class MovedHoursTest {
    private static final String TOKYO = "Asia/Tokyo";

    private final Story story = new Story();

    @Test
    void biddersAndThePlanKeepTheOldZoneThroughEditsAndRestarts() {
        put("UTC", 1);
        put("Europe/Berlin", 1);
        put(TOKYO, 1);
        put(TOKYO, 2);
        assertHoursIn("UTC", 0);
        story.restart();
        assertHoursIn("UTC", 0);
        assertThat(story.book().campaign().offer().zoneName()).isEqualTo(TOKYO);

        story.wall("2027-01-04T23:59:55Z");
        assertHoursIn("UTC", 0);
        story.wall("2027-01-05T00:00:00Z");
        assertHoursIn(TOKYO, 9);
    }

    @Test
    void aMoveWestAppliesAtTheOldMidnightThoughTheDayRunsOn() {
        put("UTC", 1);
        put("America/New_York", 1);
        assertHoursIn("UTC", 0);
        story.wall("2027-01-05T00:00:00Z");
        assertHoursIn("America/New_York", -5);
    }

    private void assertHoursIn(String zone, int offsetHours) {
        Definition sent = story.books
                .state()
                .definitions(new FetchDefinitions(0, 0, false))
                .definitions()
                .getLast();
        assertThat(sent.sequence()).isEqualTo(story.book().listing().revision());
        assertThat(CampaignCodec.decodeOffer(sent.offer()).zoneName()).isEqualTo(zone);
        assertThat(BiddingHours.Schedule.of(story.book())
                        .zone()
                        .getOffset(Instant.parse("2027-01-04T12:00:00Z"))
                        .getTotalSeconds())
                .isEqualTo(offsetHours * 3_600);
    }

    private void put(String zone, long cpmDollars) {
        var hours = new Targeting(
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(12),
                UserRules.NONE);
        var offer = new Offer(Story.ID, new Money(cpmDollars * Story.DOLLAR), zone, null, null, hours, List.of());
        story.put(new Campaign(
                offer,
                "acme",
                Campaign.Status.ACTIVE,
                new Money(Story.DOLLAR),
                null,
                Campaign.Pacing.EVEN,
                Campaign.UNVERSIONED));
    }
}
