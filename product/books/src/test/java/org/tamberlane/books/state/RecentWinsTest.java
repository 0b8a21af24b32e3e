package org.tamberlane.books.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.books.wins.WinRow.Timing;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;

class RecentWinsTest {
    @Test
    void winsWithoutAMultiplierPushOutOnlyEachOther() {
        var recent = new RecentWins();
        recent.put(bid(0), win(Notice.Kind.UNPRICED_WIN), false);
        for (int number = 1; number <= 100_001; number++) {
            recent.put(bid(number), win(Notice.Kind.WIN_WITHOUT_MULTIPLIER), false);
        }

        assertThat(recent.get(bid(0))).isEqualTo(win(Notice.Kind.UNPRICED_WIN));
        assertThat(recent.get(bid(1))).isNull();
        assertThat(recent.get(bid(2))).isEqualTo(win(Notice.Kind.WIN_WITHOUT_MULTIPLIER));
    }

    private static NoticeFields bid(int number) {
        var bid = new Bid(0, 0, 1, 0, 1, 0, number, 0, 40, 40_000_000, 0, "default", "creative", "request", "1");
        return new NoticeFields().set(new Notice(Notice.Kind.WIN, bid, 0, 0));
    }

    private static RecordedWin win(Notice.Kind basis) {
        return new RecordedWin(0, 10, 10, 0, Timing.IN_WINDOW, basis);
    }
}
