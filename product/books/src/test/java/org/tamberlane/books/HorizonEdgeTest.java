package org.tamberlane.books;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.message.TakenBy;

/** The last millisecond at which a win is recorded, and the first at which it is refused, as docs/finance.md states them. */
@ParameterizedClass
@CsvSource({"300, 3600, 3600", "10, 100, 100", "2, 5, 22"})
class HorizonEdgeTest {
    /** What a stamp that a bidder hears is ahead of the ledger's time. */
    private static final long LEAD_MILLIS = 1_500;

    private final Story story = new Story();
    private final Bid first;
    private final Bid second;
    private final long horizonMillis;

    HorizonEdgeTest(int windowSeconds, int horizonSeconds, int countsAsSeconds) {
        story.apply(new TimeCommand.Configure(new BooksSettings(ofSeconds(windowSeconds), ofSeconds(horizonSeconds))));
        story.put(Story.campaign(10));
        story.pass(10_000);
        Story.Holder holder = story.holder().want(2);
        first = holder.bid();
        second = holder.bid();
        horizonMillis = first.stampMillis() + 1_000L * countsAsSeconds;
    }

    @Test
    void aWinThatWaitsAsLongAsItsSenderCanIsJudgedByItsStamp() {
        passUntil(horizonMillis + 7_000);

        assertThat(win(first, horizonMillis + LEAD_MILLIS, false)).isEqualTo(Receipt.SAVED);
        assertThat(win(second, horizonMillis + LEAD_MILLIS + 1, false)).isEqualTo(Receipt.GONE);
    }

    @Test
    void soIsOneThatWaitedInASpool() {
        passUntil(horizonMillis + 600_000);

        assertThat(win(first, horizonMillis + LEAD_MILLIS, true)).isEqualTo(Receipt.SAVED);
        assertThat(win(second, horizonMillis + LEAD_MILLIS + 1, true)).isEqualTo(Receipt.GONE);
    }

    @Test
    void oneWhoseBidderWasCutOffIsRecordedForAsLongAsItMayHaveComeInTime() {
        long staleMillis = first.stampMillis();

        passUntil(horizonMillis + LEAD_MILLIS + 10_000);
        assertThat(win(first, staleMillis, false)).isEqualTo(Receipt.SAVED);
        story.pass(1);
        assertThat(win(second, staleMillis, false)).isEqualTo(Receipt.GONE);
    }

    private void passUntil(long ledgerMillis) {
        story.pass(ledgerMillis - story.books.state().timeline().ledgerMillis());
    }

    private Receipt win(Bid bid, long takenStampMillis, boolean isSpooled) {
        return story.notify(new Notice(Notice.Kind.WIN, bid, DOLLAR, 0, new TakenBy(7, takenStampMillis, isSpooled)));
    }
}
