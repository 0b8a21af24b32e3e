package org.tamberlane.simulator.world;

import java.util.List;
import org.tamberlane.books.Books;
import org.tamberlane.books.WinRow;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.escrow.message.Bid;

/** Watches what becomes final in a {@link World}. */
public interface Observer {
    /** A bid has left a bidder. */
    default void sent(String campaign, Bid bid) {}

    /** An entry has committed and been applied to {@code books}, which wrote these rows to the win log. */
    default void committed(int shard, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {}
}
