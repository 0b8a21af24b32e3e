package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;
import static org.tamberlane.books.Story.campaign;

import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.command.WriteOutcome.Kind;
import org.tamberlane.books.history.CampaignChange;
import org.tamberlane.books.history.CampaignChange.Budgets;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.escrow.message.DefinitionMessage.FetchDefinitions;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.wire.Format;

class EditTest {
    private final Story story = new Story(10);

    @Test
    void aStaleWriteIsRefusedUnlessItChangesNothing() {
        assertThat(story.put(campaign(5), 1)).isEqualTo(new WriteOutcome(Kind.UPDATED, 2));
        assertThat(story.put(campaign(10), 1)).isEqualTo(new WriteOutcome(Kind.STALE, 2));
        assertThat(story.put(campaign(10), CampaignWrite.ABSENT)).isEqualTo(new WriteOutcome(Kind.STALE, 2));
        assertThat(story.put(campaign(5), 1)).isEqualTo(new WriteOutcome(Kind.UNCHANGED, 2));

        assertThat(story.books.reports().campaign(Story.ID))
                .contains(campaign(5).withVersion(2));
    }

    @Test
    void theAdvertiserNeverChanges() {
        Campaign old = campaign(10);
        var other = new Campaign(old.offer(), "other", old.status(), old.dailyBudget(), null, old.pacing(), 1);

        assertThat(story.put(other)).isEqualTo(new WriteOutcome(Kind.ADVERTISER_CHANGED, 1));
    }

    @Test
    void onlyAChangedOfferIsDefinedAgain() {
        long revision = story.book().listing().revision();

        story.put(campaign(20));
        assertThat(story.books
                        .state()
                        .definitions(new FetchDefinitions(0, revision, false))
                        .definitions())
                .isEmpty();

        story.put(campaign(Story.ID, 20, null, "Europe/Paris", null, null));
        assertThat(story.books
                        .state()
                        .definitions(new FetchDefinitions(0, revision, false))
                        .definitions())
                .singleElement()
                .matches(definition ->
                        definition.sequence() == story.book().listing().revision());
    }

    @ParameterizedTest
    @ValueSource(ints = {Format.RECORDS, Format.LISTED_PRICES})
    void aNewPriceIsListedAndNeedsADefinitionOnlyBeforeItsFormat(int format) {
        var priced = new Story(10, format);
        Listing before = priced.book().listing();
        Campaign dearer = campaign(10).withOffer(campaign(10).offer().withBidCpm(Money.parse("7")));

        priced.put(dearer);

        Listing after = priced.book().listing();
        assertThat(after.sequence()).isGreaterThan(before.sequence());
        assertThat(after.bidNanoUsd()).isEqualTo(7_000_000);
        assertThat(after.revision() == before.revision()).isEqualTo(format == Format.LISTED_PRICES);
        assertThat(priced.book().campaign().sameSettings(dearer)).isTrue();
        assertThat(priced.books
                        .state()
                        .definitions(new FetchDefinitions(0, 0, false))
                        .definitions())
                .singleElement()
                .matches(definition ->
                        CampaignCodec.decodeOffer(definition.offer()).equals(dearer.offer()));
    }

    @Test
    void eachChangeOfBudgetIsOnRecord() {
        story.put(campaign(10).withStatus(Campaign.Status.PAUSED));
        story.wall("2027-01-05T09:00:00Z");
        story.put(campaign(Story.ID, 7, 70L, "UTC", null, null));

        assertThat(story.history().changes(LocalDate.MIN, LocalDate.MAX))
                .filteredOn(CampaignChange::changesBudgets)
                .hasSize(2)
                .last()
                .usingRecursiveComparison()
                .ignoringFields("others")
                .isEqualTo(new CampaignChange(
                        3,
                        "dana",
                        Instant.parse("2027-01-05T09:00:00Z").toEpochMilli(),
                        LocalDate.parse("2027-01-05"),
                        new Budgets(10 * DOLLAR, null),
                        new Budgets(7 * DOLLAR, 70 * DOLLAR),
                        List.of()));
    }

    @Test
    void idsComeInPages() {
        List.of("c", "a", "b").forEach(id -> story.put(campaign(id, 1, null, "UTC", null, null)));

        assertThat(story.books.reports().ids("", 2)).containsExactly("a", "b");
        assertThat(story.books.reports().ids("b", 5)).containsExactly("c", Story.ID);
    }
}
