package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.report.Refusals;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.BidField;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.wire.Format;

/** Only a win that is not on record is refused, and its bid counts once. */
class RefusedNoticesTest {
    private static final long TWO_HOURS = 7_200_000;

    private final Story story = new Story(10);
    private final Bid bid = story.holder().want(1).bid();
    private final Notice inTime = new Notice(Notice.Kind.WIN, bid, DOLLAR, 1, new TakenBy(7, bid.stampMillis(), false));

    @Test
    void aBidCountsOnceHoweverManyNoticesCome() {
        story.pass(TWO_HOURS);
        assertThat(story.notify(late(bid, 1, false))).isEqualTo(Receipt.GONE);
        story.restart();
        assertThat(story.notify(late(bid, 1, true))).isEqualTo(Receipt.GONE);
        assertThat(story.notify(late(bid, 2, false))).isEqualTo(Receipt.GONE);
        assertRefused(1);

        story.notify(late(numbered(1), 2, false));
        assertRefused(2);
    }

    @Test
    void aRepeatOfAChargedWinIsSavedAtAnyAge() {
        story.notify(inTime);
        story.pass(TWO_HOURS);
        assertThat(story.notify(inTime)).isEqualTo(Receipt.SAVED);
        story.wall("2027-01-05T00:00:01Z");
        story.pass(TWO_HOURS);
        story.restart();

        assertThat(story.notify(late(bid, 2, false))).isEqualTo(Receipt.SAVED);
        assertThat(story.wins).hasSize(1);
        assertRefused(0);
    }

    /** It is acknowledged, so it must count. */
    @Test
    void aPricePastTheHorizonCorrectsAWinThatIsOnRecord() {
        story.notify(new Notice(Notice.Kind.UNPRICED_WIN, bid, 0, 0));
        story.pass(TWO_HOURS);

        assertThat(story.notify(late(bid, 2, false))).isEqualTo(Receipt.SAVED);
        assertThat(story.charged()).isEqualTo(1);
        assertRefused(0);
    }

    @Test
    void aRefusalStopsCountingWhenTheSpoolBringsItsWin() {
        story.pass(TWO_HOURS);
        story.notify(late(bid, 1, false));
        story.notify(late(bid, 2, false));
        assertRefused(1);
        story.restart();

        assertThat(new Spool(story).forward(spooled(), spooled())).containsOnly(Receipt.SAVED);
        assertRefused(0);
        assertThat(story.books.reports().refusals()).isEmpty();
    }

    @Test
    void soDoesOneFromBeforeTheUpgrade() {
        var old = new Story(10, Format.REFUSED_WINS - 1);
        Bid ofOld = old.holder().want(1).bid();
        var stray = new Notice(Notice.Kind.WIN, ofOld, DOLLAR, 1, new TakenBy(7, ofOld.stampMillis(), false));
        old.pass(TWO_HOURS);
        assertThat(old.notify(stray)).isEqualTo(Receipt.REFUSED);
        assertThat(old.book().refusedNotices()).isOne();
        old.upgrade();

        new Spool(old).forward(stray.in(new TakenBy(7, ofOld.stampMillis(), true)));
        assertThat(old.book().refusedNotices()).isZero();
    }

    @Test
    void aCopyCountsOnceHoweverManyOthersCameBetween() {
        story.pass(TWO_HOURS);
        for (long from = 0; from < 200_000; from += 1_000) {
            List<Notice> batch = LongStream.range(from, from + 1_000)
                    .mapToObj(number -> late(numbered(number), 1, false))
                    .toList();
            story.apply(new NoticeCommand.Settle("broker", new Notices(0, 1, batch)));
        }
        story.restart();
        story.notify(late(numbered(0), 1, true));

        assertRefused(200_000);
    }

    /** Its bidder offers it again at each start. Our own bid has the same lease, thread and number. */
    @Test
    void aBidOfOtherBooksCountsOnceAndApartFromOurOwn() {
        var fields = new NoticeFields().set(spooled());
        fields.set(BidField.EPOCH, 12_345);
        for (int start = 0; start < 3; start++) {
            assertThat(story.notify(fields.notice())).isEqualTo(Receipt.REFUSED);
            story.pass(TWO_HOURS);
            story.restart();
        }
        assertThat(story.books.reports().refusals()).map(Refusals::notices).containsExactly(1L);

        story.notify(late(bid, 1, false));
        assertThat(story.books.reports().refusals()).map(Refusals::notices).containsExactly(2L);
    }

    private Notice spooled() {
        return inTime.in(new TakenBy(7, bid.stampMillis(), true));
    }

    private Bid numbered(long more) {
        var fields = new NoticeFields().set(inTime);
        fields.set(BidField.NUMBER, bid.number() + more);
        return fields.notice().bid();
    }

    private static Notice late(Bid bid, long timeMillis, boolean forwarded) {
        return new Notice(Notice.Kind.WIN, bid, DOLLAR, timeMillis, new TakenBy(7, TWO_HOURS, forwarded));
    }

    private void assertRefused(long wins) {
        assertThat(story.books.reports().refusals().stream()
                        .mapToLong(Refusals::notices)
                        .sum())
                .isEqualTo(wins);
        assertThat(story.book().refusedNotices()).isEqualTo(wins);
    }
}
