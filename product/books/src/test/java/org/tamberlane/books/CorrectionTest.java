package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.tamberlane.books.Story.DOLLAR;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.books.wins.WinRows;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** A win with no readable price or multiplier, and the notices that follow it. The budget covers just that bid. */
class CorrectionTest {
    private static final long HALF = DOLLAR / 2;

    private final Story story = new Story(1);
    private final Story.Holder holder = story.holder().want(1);
    private final Bid bid = holder.bid();

    @AfterEach
    void theRowsSumToTheSpendAndReadBack() {
        assertThat(story.wins.stream().map(WinRow::totals).reduce(Totals::plus))
                .contains(story.spend().totals());
        for (int format : List.of(Format.RECORDS, Format.NEWEST)) {
            var out = new WireWriter();
            WinRows.write(out, story.wins, format);
            assertThat(WinRows.read(new WireReader(out.toBytes()))).isEqualTo(story.wins);
        }
    }

    @Test
    void theFirstReadablePriceCorrectsItWithALineOfItsOwn() throws IOException {
        unpriced(DOLLAR);
        unpriced(DOLLAR);
        story.books = Books.read(new ByteArrayInputStream(Story.bytes(story.books.capture())));
        story.win(bid, 0.5);
        story.win(bid, 0.5);
        story.win(bid, 0.25);
        unpriced(DOLLAR);

        assertThat(story.wins)
                .extracting(WinRow::costNanoUsd, WinRow::chargedNanoUsd, WinRow::flags)
                .containsExactly(
                        tuple(DOLLAR, DOLLAR, List.of("unpriced")), tuple(-HALF, -HALF, List.of("correction")));
        assertThat(story.spend().totals()).isEqualTo(new Totals(HALF, 0, 0, 0, 1, 0));
        assertThat(story.book().budget().freeNanoUsd(story.book().today())).isEqualTo(HALF);
    }

    @Test
    void aPriceAboveTheBidAddsAWriteOff() {
        unpriced(DOLLAR);
        story.win(bid, 1.5);

        assertThat(story.spend().totals()).isEqualTo(new Totals(DOLLAR, HALF, 0, 0, 1, 0));
        assertThat(story.books.state().writtenOff().aboveBidNanoUsd()).isEqualTo(HALF);
    }

    @Test
    void aPriceEqualToTheBidAddsNoLineAndEndsTheMatter() {
        unpriced(DOLLAR);
        story.win(bid, 1);
        story.win(bid, 0.5);

        assertThat(story.wins).hasSize(1);
    }

    @Test
    void aPricedWinIsNeverCorrected() {
        story.win(bid, 0.5);
        unpriced(DOLLAR);
        story.win(bid, 0.25);

        assertThat(story.wins).hasSize(1);
    }

    @Test
    void aWinThatWasWrittenOffHasItsWriteOffCorrected() {
        story.lose(bid);
        story.put(Story.campaign(0));
        unpriced(DOLLAR);
        story.win(bid, 0.5);
        story.win(bid, 0.25);

        assertThat(story.spend().totals()).isEqualTo(new Totals(0, 0, HALF, 0, 1, 1));
    }

    @Test
    void aWinThatWasChargedForLessThanItsBidIsRaisedFromItsBidsMoney() {
        unpriced(HALF);
        story.put(Story.campaign(0));
        story.win(bid, 1);
        assertThat(story.spend().totals()).isEqualTo(new Totals(DOLLAR, 0, 0, 0, 1, 0));
    }

    @Test
    void aZeroAfterAnUnpricedWinKeepsTheMoneyThoughItsAccountIsGone() throws IOException {
        unpriced(DOLLAR);
        story.put(Story.campaign(0));
        assertThat(story.book().accounts()).isEmpty();
        withoutMultiplier(0);
        assertThat(story.held()).isEqualTo(1);
        story.books = Books.read(new ByteArrayInputStream(Story.bytes(story.books.capture())));
        story.win(bid, 0.5);
        assertThat(story.charged()).isEqualTo(0.5);
        assertThat(story.held()).isZero();
    }

    @Test
    void aLatePriceThatFreeMoneyCoversOnlyInPartIsWrittenOffWhole() {
        withoutMultiplier(0);
        story.pass(Story.UNTIL_CLOSED, holder);
        story.win(holder.want(2).bid(), 0.5);
        story.win(bid, 1);
        assertThat(story.spend().totals()).isEqualTo(new Totals(HALF, 0, 0, DOLLAR, 2, 0));
    }

    @Test
    void aPriceAfterTheWindowIsWrittenOffAsLateAndCountsAgainstTheBudget() {
        withoutMultiplier(0);
        story.pass(Story.UNTIL_CLOSED, holder);
        assertThat(story.held()).isZero();
        holder.want(2);
        story.win(bid, 1);
        assertThat(story.spend().totals()).isEqualTo(new Totals(0, 0, 0, DOLLAR, 1, 0));
        holder.returned = 1;
        assertThat(holder.want(3).granted).isEqualTo(2);
    }

    @Test
    void theFirstMultiplierCorrectsAWinThatHadNone() throws IOException {
        withoutMultiplier(DOLLAR);
        withoutMultiplier(HALF);
        unpriced(HALF);
        story.books = Books.read(new ByteArrayInputStream(Story.bytes(story.books.capture())));
        story.win(bid, 0.25);
        story.win(bid, 0.125);
        withoutMultiplier(DOLLAR);

        assertThat(story.wins)
                .extracting(WinRow::chargedNanoUsd, WinRow::flags)
                .containsExactly(tuple(DOLLAR, List.of()), tuple(-3 * DOLLAR / 4, List.of("correction")));
    }

    @Test
    void aPriceWithNoMultiplierCorrectsAnUnpricedWinAndIsCorrectedInTurn() {
        unpriced(DOLLAR);
        withoutMultiplier(HALF);
        withoutMultiplier(DOLLAR / 4);
        story.win(bid, 0.125);

        assertThat(story.wins)
                .extracting(WinRow::chargedNanoUsd, WinRow::flags)
                .containsExactly(
                        tuple(DOLLAR, List.of("unpriced")),
                        tuple(-HALF, List.of("correction")),
                        tuple(-3 * DOLLAR / 8, List.of("correction")));
    }

    private void withoutMultiplier(long costNanoUsd) {
        story.notify(new Notice(Notice.Kind.WIN_WITHOUT_MULTIPLIER, bid, costNanoUsd, 0));
    }

    private void unpriced(long costNanoUsd) {
        story.notify(new Notice(Notice.Kind.UNPRICED_WIN, bid, costNanoUsd, 0));
    }

    @Test
    void aPriceCorrectsAZeroThoughBothLackTheMultiplier() {
        for (long cost : new long[] {0, 0, DOLLAR / 2, DOLLAR, 0}) {
            story.notify(new Notice(Notice.Kind.WIN_WITHOUT_MULTIPLIER, bid, cost, 0));
        }

        assertThat(story.wins).map(WinRow::chargedNanoUsd).containsExactly(0L, DOLLAR / 2);
    }
}
