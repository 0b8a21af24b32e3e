package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.message.BidField;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;

/** Wins from a bidder whose clock has just leapt a day ahead. */
class CappedWinTimesTest {
    private static final long DAY_MILLIS = 86_400_000;

    private final Story story = new Story(100);
    private final Story.Holder holder = story.holder();
    private final long nowMillis = story.books.state().timeline().wallClock().nowMillis();

    @Test
    void aCappedWinIsDatedNoFurtherAheadThanAnErasure() {
        assertThat(leadsOf(7, DAY_MILLIS, DAY_MILLIS + 200)).containsExactly(1_500L, 1_700L);
        assertThat(leadsOf(7, DAY_MILLIS, 200)).containsExactly(1_500L, 200L);
    }

    @Test
    void otherWinsKeepTheirTimes() {
        assertThat(leadsOf(0, DAY_MILLIS, DAY_MILLIS)).containsExactly(DAY_MILLIS, DAY_MILLIS);
        assertThat(leadsOf(7, 1_000, 60_000)).containsExactly(1_000L, 60_000L);
    }

    /** How far its row's bid and notice are ahead of the books. */
    private List<Long> leadsOf(long user, long bidLeadMillis, long noticeLeadMillis) {
        holder.want(1).renew();
        var win = new NoticeFields()
                .set(new Notice(Notice.Kind.WIN, holder.bid(), Story.DOLLAR, nowMillis + noticeLeadMillis));
        win.set(BidField.USER, user);
        win.set(BidField.TIME, nowMillis + bidLeadMillis);
        story.notify(win.notice());
        Notice row = story.wins.getLast().notice();
        return List.of(row.bid().timeMillis() - nowMillis, row.timeMillis() - nowMillis);
    }
}
