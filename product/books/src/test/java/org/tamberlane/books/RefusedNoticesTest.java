package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.report.Refusals;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.message.TakenBy;

/** The count of refusals is of what exchanges sent, whatever copies our own nodes make. */
class RefusedNoticesTest {
    private static final long TWO_HOURS = 7_200_000;

    private final Story story = new Story(10);
    private final Bid bid = story.holder().want(1).bid();
    private final Notice inTime = new Notice(Notice.Kind.WIN, bid, DOLLAR, 1, new TakenBy(7, bid.stampMillis(), false));

    @Test
    void copiesOfOneArrivalCountOnceAndTheExchangesRepeatCountsAgain() {
        story.pass(TWO_HOURS);
        assertThat(story.notify(late(1, false))).isEqualTo(Receipt.GONE);
        story.restart();
        assertThat(story.notify(late(1, false))).isEqualTo(Receipt.GONE);
        assertThat(story.notify(late(1, true))).isEqualTo(Receipt.GONE);
        assertRefused(1);

        story.notify(late(2, false));
        assertRefused(2);
    }

    @Test
    void aStrayCopyOfAChargedWinIsNoRefusal() {
        story.notify(inTime);
        story.pass(TWO_HOURS);
        story.notify(inTime);

        assertThat(story.charged()).isEqualTo(1);
        assertRefused(0);
    }

    @Test
    void aStrayCopyStopsCountingWhenTheSpoolBringsItsWin() {
        story.pass(TWO_HOURS);
        story.notify(inTime);
        assertRefused(1);
        story.restart();

        Notice spooled = inTime.in(new TakenBy(7, bid.stampMillis(), true));
        assertThat(new Spool(story).forward(spooled, spooled)).containsOnly(Receipt.SAVED);
        assertRefused(0);
        assertThat(story.books.reports().refusals()).isEmpty();
    }

    /** Expected to fail. */
    @Test
    void aCopyCountsOnceHoweverManyOthersCameBetween() {
        story.pass(TWO_HOURS);
        LongStream.range(0, 33_000).forEach(time -> story.notify(late(time, false)));

        story.notify(late(0, true));

        expectToFail(() -> assertRefused(33_000));
    }

    @Test
    void aFloodIsCountedInFullAndLeavesASmallSnapshot() {
        story.pass(TWO_HOURS);
        for (long from = 0; from < 200_000; from += 1_000) {
            List<Notice> batch = LongStream.range(from, from + 1_000)
                    .mapToObj(time -> late(time, false))
                    .toList();
            story.apply(new NoticeCommand.Settle("broker", new Notices(0, 1, batch)));
        }
        story.restart();
        story.notify(late(180_000, true));

        assertRefused(200_000);
        assertThat(Story.bytes(story.books.capture())).hasSizeLessThan(1 << 20);
    }

    private Notice late(long timeMillis, boolean forwarded) {
        return new Notice(Notice.Kind.WIN, bid, DOLLAR, timeMillis, new TakenBy(7, TWO_HOURS, forwarded));
    }

    private void assertRefused(long notices) {
        assertThat(story.books.reports().refusals().stream()
                        .mapToLong(Refusals::notices)
                        .sum())
                .isEqualTo(notices);
        assertThat(story.book().refusedNotices()).isEqualTo(notices);
    }
}
