package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;
import static org.tamberlane.escrow.message.Notice.Kind.UNPRICED_WIN;
import static org.tamberlane.escrow.message.Notice.Kind.WIN;
import static org.tamberlane.escrow.message.Notice.Kind.WIN_WITHOUT_MULTIPLIER;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.books.wins.WinRows;
import org.tamberlane.campaign.Currencies;
import org.tamberlane.escrow.message.BidField;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.knownissues.KnownIssues;

/** The notices of a bid that reserved a dollar for 100 impressions. */
class MultiplierTest {
    private static final long CENT = DOLLAR / 100;
    private static final long ONE = 1_000_000;

    private final Story story = new Story(1);
    private final NoticeFields screen = new NoticeFields()
            .set(new Notice(WIN, story.holder().want(1).bid(), 0, 0))
            .setAmounts(DOLLAR, 100 * ONE);

    @AfterEach
    void theRowsSumToTheSpendAndReadBack() {
        assertThat(story.wins.stream().map(WinRow::totals).reduce(Totals::plus))
                .contains(story.spend().totals());
        var out = new WireWriter();
        WinRows.write(out, story.wins, Format.NEWEST);
        assertThat(WinRows.read(new WireReader(out.toBytes()))).isEqualTo(story.wins);
    }

    @Test
    void aPriceIsChargedUpToTheBidForTheImpressionsWon() {
        story.notify(notice(WIN, 50 * CENT, 10 * ONE, 0));

        assertThat(story.spend().totals()).isEqualTo(new Totals(10 * CENT, 40 * CENT, 0, 0, 1, 0));
        assertThat(story.wins.getFirst().flags()).containsExactly("above_bid");
    }

    @ParameterizedTest
    @CsvSource({
        "4, 50, 2, 0, true",
        "4, 50, 2, 0, false",
        "4, 300, 4, 8, true",
        "4, 300, 4, 8, false",
        "300, 50, 100, 50, true",
        "300, 50, 100, 50, false"
    })
    void oneNoticesPriceIsForAnothersMultiplier(
            long won, long centsFor100, long charged, long aboveBid, boolean priceFirst) {
        List<Notice> notices = List.of(
                notice(WIN_WITHOUT_MULTIPLIER, centsFor100 * CENT, 0, 0),
                notice(UNPRICED_WIN, won * CENT, won * ONE, 0));
        for (int round = 0; round < 2; round++) {
            for (Notice notice : priceFirst ? notices : notices.reversed()) {
                story.notify(notice);
                story.restart();
            }
            assertThat(story.spend().totals()).isEqualTo(new Totals(charged * CENT, aboveBid * CENT, 0, 0, 1, 0));
            assertThat(story.wins).hasSize(2);
        }

        story.notify(notice(WIN, 70 * CENT, 80 * ONE, 0));
        assertThat(story.spend().totals()).isEqualTo(new Totals(70 * CENT, 0, 0, 0, 1, 0));
        assertThat(story.held()).isZero();
    }

    @Test
    void aLaterZeroGivesOnlyItsMultiplier() {
        story.notify(notice(WIN_WITHOUT_MULTIPLIER, 40 * CENT, 0, 0));
        story.notify(notice(WIN_WITHOUT_MULTIPLIER, 0, 50 * ONE, 0));

        assertThat(story.spend().totals()).isEqualTo(new Totals(20 * CENT, 0, 0, 0, 1, 0));
    }

    @Test
    void anUnpricedWinKeepsALaterAndLargerMultiplier() {
        story.notify(notice(UNPRICED_WIN, DOLLAR, 0, 0));
        story.notify(notice(UNPRICED_WIN, 2 * DOLLAR, 200 * ONE, 0));
        story.restart();
        story.notify(notice(WIN_WITHOUT_MULTIPLIER, 40 * CENT, 0, 0));

        assertThat(story.spend().totals()).isEqualTo(new Totals(80 * CENT, 0, 0, 0, 1, 0));
    }

    @Test
    void aDoubtedPriceIsForALaterMultiplier() {
        story.notify(notice(UNPRICED_WIN, CENT / 10, 0, 0));
        story.notify(notice(UNPRICED_WIN, 50 * CENT, 50 * ONE, 0));

        long charged = story.spend().totals().chargedNanoUsd();
        KnownIssues.expectToFail(() -> assertThat(charged).isEqualTo(CENT / 20));
    }

    @Test
    void aForeignBillIsExactWithoutItsMultiplierAndIsTakenBackAsListed() {
        screen.set(BidField.CURRENCY, Currencies.of("EUR"));
        screen.set(BidField.FOREIGN_COST, 922_764_600);

        story.notify(notice(WIN_WITHOUT_MULTIPLIER, 108_370_000, Notice.NO_MULTIPLIER, 10 * CENT));
        story.restart();
        story.notify(notice(WIN, 32_511_000, 30 * ONE, 3 * CENT));

        assertThat(story.wins).extracting(WinRow::exchangeCostNanos).containsExactly(10 * CENT, -7 * CENT);
    }

    private Notice notice(Notice.Kind kind, long costNanoUsd, long statedMillionths, long billedNanos) {
        return screen.setOutcome(kind, costNanoUsd, 0, 0)
                .setBilled(billedNanos)
                .setStated(statedMillionths)
                .notice();
    }
}
