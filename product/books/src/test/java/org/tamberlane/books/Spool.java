package org.tamberlane.books;

import java.util.ArrayList;
import java.util.List;
import org.tamberlane.books.leader.Leader;
import org.tamberlane.books.leader.WinSearch;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Custody;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.NoticeMessage.Receipts;
import org.tamberlane.escrow.message.Receipt;

/** Forwards a bidder's spooled wins to a story's books, through a leader whose win log may have lost its start. */
final class Spool {
    private final Story story;
    private int expiredRows;
    private long keptFromMillis;
    private long nowNanos;

    Spool(Story story) {
        this.story = story;
    }

    /** One that a bidder took just after its bid. */
    static Notice spooled(Notice.Kind kind, Bid bid, long costNanoUsd) {
        return new Notice(kind, bid, costNanoUsd, 0, new Custody(7, bid.stampMillis(), true));
    }

    /** All that is in the win log so far passes its retention. */
    void expireWinLog() {
        expiredRows = story.wins.size();
        keptFromMillis = story.books.state().timeline().ledgerMillis() + 1;
    }

    /** Repeats a batch to a new leader until it answers. */
    List<Receipt> forward(Notice... notices) {
        List<Receipts> answers = new ArrayList<>();
        var leader = new Leader(
                story.books,
                this::search,
                (_, _, _) -> List.of(),
                (_, message) -> answers.add((Receipts) message),
                nowNanos);
        for (int tries = 0; tries < 5 && answers.isEmpty(); tries++) {
            leader.receive("broker", new Notices(0, 1, List.of(notices)));
            nowNanos += 750_000_000;
            leader.applied(leader.poll(nowNanos).stream().map(story::apply).toList(), nowNanos);
        }
        return answers.getFirst().receipts();
    }

    void search(WinSearch search) {
        story.wins.subList(expiredRows, story.wins.size()).forEach(search::offer);
        search.finish(keptFromMillis);
    }
}
