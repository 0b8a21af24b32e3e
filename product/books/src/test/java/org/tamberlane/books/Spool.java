package org.tamberlane.books;

import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.books.command.Finding;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.wins.BidKey;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.NoticeMessage.Receipts;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.wire.Format;

/**
 * Forwards a bidder's spooled wins to a story's books. For an older format it logs findings, as that release's leader did
 * from a win log that may have lost its start.
 */
final class Spool {
    private final Story story;
    private int expiredRows;
    private long keptFromMillis;

    Spool(Story story) {
        this.story = story;
    }

    /** One that a bidder took just after its bid. */
    static Notice spooled(Notice.Kind kind, Bid bid, long costNanoUsd) {
        return new Notice(kind, bid, costNanoUsd, 0, new TakenBy(7, bid.stampMillis(), true));
    }

    /** All that is in the win log so far passes its retention. */
    void expireWinLog() {
        expiredRows = story.wins.size();
        keptFromMillis = story.books.state().timeline().ledgerMillis() + 1;
    }

    List<Receipt> forward(Notice... notices) {
        List<Finding> findings = story.books.state().timeline().format() < Format.UNVERIFIED_WINS
                ? Stream.of(notices).map(notice -> find(notice.bid())).toList()
                : List.of();
        var answer = (Result.Answer)
                story.apply(new NoticeCommand.Settle("broker", new Notices(0, 1, List.of(notices)), findings));
        return ((Receipts) answer.message()).receipts();
    }

    private Finding find(Bid bid) {
        RecordedWin last = story.wins.stream()
                .skip(expiredRows)
                .filter(row -> BidKey.of(row.bid()).equals(BidKey.of(bid)))
                .map(WinRow::recorded)
                .reduce(null, (_, later) -> later);
        boolean certain = Math.max(0, bid.stampMillis() - Terms.MOST_STAMP_LEAD_MILLIS) >= keptFromMillis;
        return new Finding(BidKey.of(bid), Long.MAX_VALUE, certain, last);
    }
}
