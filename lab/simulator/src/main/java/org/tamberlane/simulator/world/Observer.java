package org.tamberlane.simulator.world;

import java.util.List;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.notice.NoticeOutcome;

/** Watches what happens in a {@link World}. */
public interface Observer {
    /** A bid has left a bidder, with the promise that its money is held for so long. */
    default void sent(String campaign, Bid bid, long windowMillis) {}

    /** A node has sent a message, which may not arrive. */
    default void said(Node from, Node to, Message message) {}

    /** A bidder has read a notice from its socket. */
    default void took(BidderNode bidder, Notice notice) {}

    /** A bidder has answered a notice. */
    default void answered(BidderNode bidder, Notice notice, NoticeOutcome outcome) {}

    /** An edit has arrived at a ledger node's admin API. */
    default void took(LedgerNode node, int shard, Command edit) {}

    default void answered(LedgerNode node, Command edit, boolean acknowledged) {}

    default void froze(Node node) {}

    /** A process has ended, and all that it had only in memory is gone. */
    default void ended(Node node) {}

    /** An entry has committed and been applied to {@code books}, which wrote these rows to the win log. */
    default void committed(int shard, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {}
}
