package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.wire.Format;

class BillingWindowsTest {
    private static final int HOUR = 3_600;
    private static final long HOUR_MILLIS = 3_600_000;

    @Test
    void aDeadBrokersOrdinaryMoneyReturnsAsEverAndOnlyItsLongMoneyWaits() {
        var story = new Story(100);
        story.holder().want(30);
        Bid bid = story.holder(HOUR).want(20).bid();
        assertThat(story.spend().heldLongNanoUsd()).isEqualTo(20 * DOLLAR);

        story.pass(Story.UNTIL_RETURNED);
        assertThat(story.held()).isEqualTo(20);
        story.restart();
        story.pass(HOUR_MILLIS - Story.UNTIL_RETURNED);
        story.win(bid, 1);
        assertThat(story.wins.getLast().timing()).isEqualTo(WinRow.Timing.IN_WINDOW);
        assertThat(story.held()).isEqualTo(19);

        story.pass(Story.UNTIL_RETURNED + HOUR_MILLIS / 60);
        assertThat(story.held()).isZero();
    }

    @Test
    void midnightLeavesLongHoldsOnTheirOwnDayWhichIsFinalOnlyAfterTheirHorizon() {
        var story = new Story(10);
        story.confirm("2027-01-04T23:59:40Z");
        Story.Holder broker = story.holder(6 * HOUR).want(10);
        Bid won = broker.bid();
        Bid late = broker.bid();
        Bid refused = broker.bid();
        story.pass(1_000, broker);
        story.confirm("2027-01-04T23:59:55Z");
        story.pass(1_000, broker);
        story.confirm("2027-01-05T00:00:01Z");
        story.pass(10_000, broker);

        assertThat(story.spend().day()).hasToString("2027-01-05");
        assertThat(story.held()).isZero();
        assertThat(story.spend("2027-01-04").heldLongNanoUsd()).isEqualTo(10 * DOLLAR);
        assertThat(story.holder(6 * HOUR).want(10).granted).isEqualTo(10);

        story.pass(6 * HOUR_MILLIS - 20_000);
        story.win(won, 1);
        story.pass(HOUR_MILLIS / 2);
        assertThat(story.spend("2027-01-04").heldNanoUsd()).isZero();
        assertThat(story.spend("2027-01-04").isFinal()).isFalse();
        assertThat(story.win(late, 1)).isEqualTo(Receipt.SAVED);
        assertThat(story.spend("2027-01-04").totals().chargedNanoUsd()).isEqualTo(2 * DOLLAR);

        story.pass(HOUR_MILLIS / 2 + 6 * HOUR_MILLIS / 60 + 20_000);
        assertThat(story.spend("2027-01-04").isFinal()).isTrue();
        assertThat(story.win(refused, 1)).isEqualTo(Receipt.GONE);
    }

    @Test
    void nothingIsLeasedForALongWindowBeforeTheUpgrade() {
        var story = new Story(10, Format.LONG_WINDOWS - 1);
        Story.Holder broker = story.holder(HOUR).want(5);
        assertThat(broker.granted).isZero();

        story.upgrade();
        assertThat(broker.want(5).granted).isEqualTo(5);
    }

    @Test
    void anyOrderRepeatOrLossOfNoticesGivesExactBooks() {
        for (int seed = 0; seed < 20; seed++) {
            var random = new Random(seed);
            var story = new Story(100);
            Story.Holder broker = story.holder(600).want(100);
            List<Runnable> notices = new ArrayList<>();
            int won = 0;
            int heard = 0;
            for (int i = 0; i < 100; i++) {
                Bid bid = broker.bid();
                boolean wins = random.nextInt(4) == 0;
                int copies = random.nextInt(3);
                won += wins && copies > 0 ? 1 : 0;
                heard += copies > 0 ? 1 : 0;
                notices.addAll(Collections.nCopies(copies, wins ? () -> story.win(bid, 1) : () -> story.lose(bid)));
                story.pass(1_000, broker);
            }
            Collections.shuffle(notices, random);
            for (Runnable notice : notices) {
                notice.run();
                story.pass(2_000, broker);
            }

            assertThat(story.charged()).isEqualTo(won);
            assertThat(story.held()).isEqualTo(100 - heard);
            story.pass(610_000 + Story.UNTIL_CLOSED, broker);
            assertThat(story.held()).isZero();
        }
    }

    @Test
    void lossesThatWinsKeepFollowingFreeNothingUntilThatStops() {
        var story = new Story(10_000);
        Story.Holder broker = story.holder(HOUR).want(9_000);
        for (int i = 0; i < 20; i++) {
            Bid bid = broker.bid();
            story.lose(bid);
            story.win(bid, 1);
        }
        assertThat(story.held()).isEqualTo(8_980);

        Bid doubted = broker.bid();
        story.lose(doubted);
        story.restart();
        assertThat(story.held()).isEqualTo(8_980);
        story.win(doubted, 1);
        assertThat(story.wins.getLast().timing()).isEqualTo(WinRow.Timing.IN_WINDOW);

        while (story.wins.size() < 21 * 200) {
            assertThat(story.books.state().doubtedSources()).containsExactly(Bid.NO_SOURCE);
            story.win(broker.bid(), 1);
        }
        story.lose(broker.bid());
        assertThat(story.held()).isEqualTo(9_000 - 21 * 200 - 1);
    }

    @Test
    void winsAfterLossesAreWeighedAgainstTheWinsBeforeThemToo() {
        var story = new Story(10_000);
        Story.Holder broker = story.holder().want(9_000);
        for (int i = 0; i < 4_041; i++) {
            assertThat(story.books.state().doubtedSources()).isEmpty();
            Bid bid = broker.bid();
            if (i >= 4_000) {
                story.lose(bid);
            }
            story.win(bid, 1);
        }
        assertThat(story.books.state().doubtedSources()).containsExactly(Bid.NO_SOURCE);
    }
}
