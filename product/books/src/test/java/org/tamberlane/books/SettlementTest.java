package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;
import static org.tamberlane.books.Story.UNTIL_CLOSED;

import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.report.Refusals;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.books.wins.WinRows;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

class SettlementTest {
    private final Story story = new Story(10);
    private final Story.Holder broker = story.holder().want(10);

    @Test
    void aWinIsChargedOnceAndFreesTheRestOfItsBid() {
        Bid bid = broker.bid();

        assertThat(story.win(bid, 0.25)).isEqualTo(Receipt.SAVED);
        story.pass(3_000_000);
        assertThat(story.win(bid, 0.75)).isEqualTo(Receipt.SAVED);

        assertThat(story.charged()).isEqualTo(0.25);
        assertThat(story.wins)
                .singleElement()
                .satisfies(win -> assertThat(win.flags()).isEmpty());
        assertThat(story.books.state().winCount()).isOne();
    }

    @Test
    void aPriceAboveTheBidIsChargedAtTheBidAndTheRestWrittenOff() {
        story.win(broker.bid(), 3);

        assertThat(story.spend().totals()).isEqualTo(new Totals(DOLLAR, 2 * DOLLAR, 0, 0, 1, 0));
        assertThat(story.wins.getFirst().flags()).containsExactly("above_bid");
    }

    @Test
    void absurdPricesDoNotStopTheLedger() {
        for (int i = 0; i < 3; i++) {
            story.notify(new Notice(Notice.Kind.WIN, broker.bid(), Long.MAX_VALUE, 0));
        }

        assertThat(story.charged()).isEqualTo(3);
    }

    @Test
    void aLeaseShowsWhatItsAccountsHold() {
        story.win(broker.bid(), 0.25);

        assertThat(story.books.reports().leases().getFirst().heldNanoUsd()).isEqualTo(9 * DOLLAR);
    }

    @Test
    void aBidWithoutANoticeLapsesOnlyAfterItsWindowAndGrace() {
        broker.bid();
        broker.renew();

        story.pass(316_000, broker);
        assertThat(story.held()).isEqualTo(10);
        story.pass(5_000, broker);
        assertThat(story.held()).isEqualTo(9);
    }

    @Test
    void winsAndLossesAreToldApart() {
        Bid lostFirst = broker.bid();
        Bid wonFirst = broker.bid();

        story.lose(lostFirst);
        story.lose(lostFirst);
        assertThat(story.held()).isEqualTo(9);
        story.win(lostFirst, 1);
        story.win(wonFirst, 1);
        story.lose(wonFirst);

        assertThat(story.charged()).isEqualTo(2);
        assertThat(story.held()).as("each bid is resolved once").isEqualTo(8);
        assertThat(story.wins.getFirst().flags()).containsExactly("late", "after_loss");
    }

    @Test
    void aWinAfterALossIsWrittenOffIfItsMoneyHasGoneElsewhere() {
        Bid bid = broker.bid();
        story.lose(bid);
        broker.want(11);

        story.win(bid, 0.5);

        assertThat(story.spend().totals()).isEqualTo(new Totals(0, 0, DOLLAR / 2, 0, 1, 1));
    }

    @Test
    void aNoticeCountsInThePeriodOfItsStampNotOfItsArrival() {
        Bid slow = broker.bid();
        story.pass(100_000, broker);
        story.win(slow, 1);

        story.pass(UNTIL_CLOSED - 100_000, broker);

        assertThat(story.held()).as("the won bid must not lapse as well").isEqualTo(9);
    }

    @Test
    void aWinAfterItsWindowIsChargedFromFreeMoneyAndResolvesNothing() {
        Bid covered = broker.bid();
        Bid uncovered = broker.bid();
        story.pass(UNTIL_CLOSED + 1_000, broker);
        broker.want(11);

        story.win(covered, 0.75);
        story.win(uncovered, 0.5);
        story.lose(uncovered);

        assertThat(story.held()).isEqualTo(9);
        assertThat(story.spend().totals()).isEqualTo(new Totals(3 * DOLLAR / 4, 0, 0, DOLLAR / 2, 2, 2));
    }

    @Test
    void usedMoneyIsDatedByTheNewestStampThatCouldHaveSpentIt() {
        story.pass(60_000, broker);
        Bid bid = broker.bid();
        story.pass(300_000, broker);

        story.win(bid, 1);

        assertThat(story.wins.getFirst().timing()).isEqualTo(WinRow.Timing.IN_WINDOW);
        assertThat(story.held()).isEqualTo(9);
    }

    @Test
    void aWinPastTheHorizonIsRefusedAndCounted() {
        Bid bid = broker.bid("openx");
        story.pass(3_602_000);

        assertThat(story.win(bid, 1)).isEqualTo(Receipt.GONE);

        assertThat(story.wins).isEmpty();
        assertThat(story.books.reports().refusals())
                .containsExactly(new Refusals(LocalDate.parse("2027-01-04"), "openx", 1));
        assertThat(story.books.reports().standing(Story.ID).orElseThrow().refusedNotices())
                .isOne();
    }

    @Test
    void aLongerHorizonDoesNotRevivePastWins() {
        Bid bid = broker.bid();
        Bid unbilled = broker.bid();
        story.win(bid, 1);
        story.pass(3_700_000);
        story.apply(new TimeCommand.Configure(new BooksSettings(Duration.ofMinutes(5), Duration.ofHours(2))));
        story.pass(1_000);

        assertThat(story.win(bid, 1)).isEqualTo(Receipt.SAVED);
        assertThat(story.win(unbilled, 1)).isEqualTo(Receipt.GONE);
        assertThat(story.charged()).isEqualTo(1);
    }

    @Test
    void aShorterWindowSparesTheBidsAlreadyMade() {
        Bid bid = broker.bid();
        story.apply(new TimeCommand.Configure(new BooksSettings(Duration.ofSeconds(5), Duration.ofSeconds(60))));
        story.pass(300_000, broker);

        story.win(bid, 1);

        assertThat(story.wins.getFirst().timing()).isEqualTo(WinRow.Timing.IN_WINDOW);
    }

    @Test
    void spendByExchangeSumsToTheWinLog() {
        story.win(broker.bid("a"), 0.5);
        story.win(broker.bid("b"), 0.25);
        story.notify(new Notice(Notice.Kind.UNPRICED_WIN, broker.bid("b"), DOLLAR, 0));

        assertThat(story.spend().totalsByExchange())
                .containsExactly(
                        Map.entry("a", new Totals(DOLLAR / 2, 0, 0, 0, 1, 0)),
                        Map.entry("b", new Totals(5 * DOLLAR / 4, 0, 0, 0, 2, 0)));
        WinRow last = story.wins.getLast();
        var out = new WireWriter();
        WinRows.write(out, List.of(last), Format.NEWEST);
        assertThat(WinRows.read(new WireReader(out.toBytes()))).containsExactly(last);
        assertThat(last.flags()).containsExactly("unpriced");
    }
}
