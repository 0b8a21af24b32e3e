package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;
import static org.tamberlane.escrow.message.Notice.Kind.UNPRICED_WIN;
import static org.tamberlane.escrow.message.Notice.Kind.WIN;
import static org.tamberlane.escrow.message.Notice.Kind.WIN_WITHOUT_MULTIPLIER;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.books.wins.WinRows;
import org.tamberlane.campaign.Conversion;
import org.tamberlane.campaign.Currencies;
import org.tamberlane.campaign.Fees;
import org.tamberlane.campaign.Rates;
import org.tamberlane.escrow.message.BidField;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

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

    @ParameterizedTest
    @CsvSource({
        "WIN_WITHOUT_MULTIPLIER, 4, true",
        "WIN_WITHOUT_MULTIPLIER, 4, false",
        "UNPRICED_WIN, 0, true",
        "UNPRICED_WIN, 0, false"
    })
    void aZeroMultiplierCostsNothingAndIsDoubtedUntilANoticeHasBothFigures(
            Notice.Kind kind, long cpm, boolean zeroFirst) {
        screen.setFees(new Fees(0, 10_000).packed());
        List<Notice> notices = List.of(
                notice(UNPRICED_WIN, 0, Notice.ZERO_MULTIPLIER, 0), priced(kind, cpm * DOLLAR, Rates.OF_DOLLAR));
        for (int round = 0; round < 2; round++) {
            for (Notice notice : zeroFirst ? notices : notices.reversed()) {
                story.notify(notice);
                story.restart();
            }
            assertThat(story.spend().totals()).isEqualTo(new Totals(0, 0, 0, 0, 1, 0));
            assertThat(story.book().today().doubtedNanoUsd()).isEqualTo(DOLLAR);
        }

        story.notify(notice(WIN, 4 * CENT, 10 * ONE, 0));
        assertThat(story.spend().totals().chargedNanoUsd()).isEqualTo(5 * CENT);
        assertThat(story.book().today().doubtedNanoUsd()).isZero();
        assertThat(story.held()).isZero();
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
        story.notify(priced(UNPRICED_WIN, CENT, Rates.OF_DOLLAR));
        story.notify(notice(UNPRICED_WIN, 50 * CENT, 50 * ONE, 0));

        assertThat(story.spend().totals().chargedNanoUsd()).isEqualTo(CENT / 20);
    }

    @Test
    void aDoubtedZeroKeepsALaterMultiplierForThePriceThatFollows() {
        story.notify(priced(UNPRICED_WIN, 0, Rates.OF_DOLLAR));
        story.notify(notice(UNPRICED_WIN, 50 * CENT, 50 * ONE, 0));
        assertThat(story.spend().totals().chargedNanoUsd()).isZero();
        assertThat(story.book().today().doubtedNanoUsd()).isEqualTo(DOLLAR);

        story.notify(priced(WIN_WITHOUT_MULTIPLIER, 4 * DOLLAR, Rates.OF_DOLLAR));
        assertThat(story.spend().totals()).isEqualTo(new Totals(20 * CENT, 0, 0, 0, 1, 0));
        assertThat(story.book().today().doubtedNanoUsd()).isZero();
    }

    @Test
    void aLowerDoubtedPriceThatBringsTheMultiplierCounts() {
        story.notify(priced(UNPRICED_WIN, CENT, Rates.OF_DOLLAR));
        story.notify(notice(UNPRICED_WIN, CENT / 100, 50 * ONE, 0));

        assertThat(story.spend().totals().chargedNanoUsd()).isEqualTo(CENT / 100);
    }

    @Test
    void aPriceAndAMultiplierThatComeApartAreRoundedOnceInEitherOrder() {
        var random = new Random(1);
        screen.set(BidField.CURRENCY, Currencies.of("EUR"));
        screen.set(BidField.FOREIGN_COST, DOLLAR);
        for (int i = 0; i < 400; i++) {
            screen.setBid(screen.lease(), 0, screen.number() + 1, screen.stampMillis(), 0);
            long cpmNanos = random.nextLong(1, 100_000);
            long rate = random.nextLong(Rates.OF_DOLLAR / 2, 2 * Rates.OF_DOLLAR);
            long millionths = random.nextLong(ONE, 300 * ONE);
            List<Notice> notices = List.of(
                    priced(i % 4 < 2 ? WIN_WITHOUT_MULTIPLIER : UNPRICED_WIN, cpmNanos, rate),
                    notice(UNPRICED_WIN, 10 * millionths, millionths, 10 * millionths));
            int rowsBefore = story.wins.size();
            for (Notice notice : i % 2 == 0 ? notices : notices.reversed()) {
                story.notify(notice);
                if (i < 4) {
                    story.restart();
                }
            }

            List<WinRow> rows = story.wins.subList(rowsBefore, story.wins.size());
            BigDecimal bill = BigDecimal.valueOf(cpmNanos, 3).multiply(BigDecimal.valueOf(millionths, 6));
            assertThat(rows.stream().mapToLong(WinRow::exchangeCostNanos).sum()).isEqualTo(roundedUp(bill));
            assertThat(rows.stream().mapToLong(WinRow::costNanoUsd).sum())
                    .isEqualTo(roundedUp(bill.multiply(BigDecimal.valueOf(rate, Rates.DECIMALS))));
        }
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

    private static long roundedUp(BigDecimal amount) {
        return amount.setScale(0, RoundingMode.CEILING).longValueExact();
    }

    /** One with a price and no multiplier. */
    private Notice priced(Notice.Kind kind, long cpmNanos, long ratePicoUsd) {
        return screen.setOutcome(kind, Conversion.costNanos(cpmNanos, 100 * ONE, ratePicoUsd), 0, 0)
                .setBilled(screen.get(BidField.CURRENCY) == 0 ? 0 : Conversion.billNanos(cpmNanos, 100 * ONE))
                .setPrice(cpmNanos, ratePicoUsd)
                .notice();
    }

    private Notice notice(Notice.Kind kind, long costNanoUsd, long statedMillionths, long billedNanos) {
        return screen.setOutcome(kind, costNanoUsd, 0, 0)
                .setBilled(billedNanos)
                .setStated(statedMillionths)
                .notice();
    }
}
