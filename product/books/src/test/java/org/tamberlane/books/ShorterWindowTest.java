package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.books.wins.WinRow.Timing;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.wire.Format;

/** Bids with a billing window of ten minutes are made under a win window of five, which is then shortened. */
class ShorterWindowTest {
    private static final long TAKER = 7;
    private static final long TIMELY_MILLIS = 900_000;

    private final Story story = new Story(100);
    private final Story.Holder holder = story.holder(600);

    @ParameterizedTest
    @ValueSource(strings = {"10", "297", "100 10", "10 300 7", "1800 10"})
    void anOpenBidKeepsItsWindowAndItsMoney(String windows) {
        Bid won = holder.want(2).bid();
        holder.bid();
        for (String seconds : windows.split(" ", -1)) {
            setWindow(Long.parseLong(seconds));
            story.pass(20_000, holder);
        }
        passUntil(TIMELY_MILLIS - 100_000);
        story.restart();
        passUntil(TIMELY_MILLIS + 15_000);
        assertThat(story.held()).isEqualTo(2);

        story.win(won, 1);
        assertThat(story.wins.getLast().timing()).isEqualTo(Timing.IN_WINDOW);
        story.pass(windows.startsWith("1800") ? 1_520_000 : 20_000, holder);
        assertThat(story.held()).isZero();
    }

    @Test
    void laterBidsOfTheSamePeriodsHaveOnlyTheShorterWindow() {
        Bid old = holder.want(1).bid();
        setWindow(10);
        passUntil(540_000);
        Bid ofAMinute = story.holder(60).want(1).bid();
        passUntil(600_000);
        Bid ordinary = story.holder().want(1).bid();
        assertThat(List.of(ofAMinute, ordinary)).allMatch(bid -> bid.stampMillis() == old.stampMillis());

        passUntil(660_000);
        assertThat(story.held()).isEqualTo(1);
        List.of(ofAMinute, ordinary, old).forEach(bid -> story.win(bid, 1));
        assertThat(story.wins)
                .map(WinRow::timing)
                .containsExactly(Timing.AFTER_WINDOW, Timing.AFTER_WINDOW, Timing.IN_WINDOW);
    }

    @Test
    void aBidKeepsItsMoneyThoughItIsReportedUnderALaterStamp() {
        holder.want(1).bid();
        holder.used--;
        setWindow(10);
        story.pass(40_000, holder);
        holder.used++;

        passUntil(TIMELY_MILLIS);
        assertThat(story.held()).isEqualTo(1);
        story.pass(35_000, holder);
        assertThat(story.held()).isZero();
    }

    @Test
    void aPriceThatMayBeCorrectedKeepsItsBidsMoney() {
        story.notify(
                new Notice(Notice.Kind.WIN_WITHOUT_MULTIPLIER, holder.want(1).bid(), 0, 0));
        holder.renew();
        setWindow(10);

        passUntil(TIMELY_MILLIS);
        assertThat(story.held()).isEqualTo(1);
        story.pass(35_000, holder);
        assertThat(story.held()).isZero();
    }

    @Test
    void aClaimThatBeginsBetweenThePeriodsClosingsCoversOnlyWinsTakenBeforeTheSecond() {
        Bid timely = holder.want(2).bid();
        Bid late = holder.bid();
        setWindow(10);
        passUntil(TIMELY_MILLIS);
        List<Claim> claims = List.of(new Claim(AccountId.of(timely), DOLLAR));
        while (now() < TIMELY_MILLIS + 60_000) {
            story.apply(
                    new NoticeCommand.Keep(new Claims(0, TAKER, now() + Terms.PERMIT_MILLIS, claims, new BitSet(), 0)));
            story.pass(1_000, holder);
        }
        story.restart();
        assertThat(story.held()).isEqualTo(1);

        story.notify(new Notice(Notice.Kind.WIN, late, DOLLAR, 0, new TakenBy(TAKER, now() - 5_000, false)));
        story.notify(new Notice(Notice.Kind.WIN, timely, DOLLAR, 0, new TakenBy(TAKER, TIMELY_MILLIS, false)));
        assertThat(story.wins).map(WinRow::timing).containsExactly(Timing.AFTER_WINDOW, Timing.IN_WINDOW);
    }

    @Test
    void aSilentBrokerKeepsTheMoneyThroughTheSecondClosing() {
        Bid bid = holder.want(1).bid();
        setWindow(10);
        passUntil(TIMELY_MILLIS + 15_000);
        story.pass(9_000);

        story.notify(new Notice(Notice.Kind.WIN, bid, DOLLAR, 0, new TakenBy(TAKER, TIMELY_MILLIS, false)));
        assertThat(story.wins.getLast().timing()).isEqualTo(Timing.IN_WINDOW);
    }

    /** The bidder that has the win is behind another broker, which has been silent since just before the closing. */
    @Test
    void theSecondClosingWaitsForAnotherSilentBrokerAsTheFirstDoes() {
        Bid won = holder.want(2).bid();
        holder.bid();
        setWindow(10);
        passUntil(TIMELY_MILLIS + 13_000);
        Story.Holder silent = story.holder();
        silent.renew();
        for (int second = 0; second < 9; second++) {
            story.apply(new TimeCommand.Step(now(), 1_000, false, true, Format.REVISION));
            holder.renew();
            story.restart();
        }

        story.win(won, 1);
        assertThat(story.wins.getLast().timing()).isEqualTo(Timing.IN_WINDOW);
        assertThat(story.held()).isEqualTo(1);
        story.pass(1_000, holder, silent);
        assertThat(story.held()).isZero();
    }

    private long now() {
        return story.books.state().timeline().ledgerMillis();
    }

    private void passUntil(long ledgerMillis) {
        story.pass(ledgerMillis - now(), holder);
    }

    private void setWindow(long seconds) {
        story.apply(new TimeCommand.Configure(new BooksSettings(Duration.ofSeconds(seconds), Duration.ofHours(1))));
    }
}
