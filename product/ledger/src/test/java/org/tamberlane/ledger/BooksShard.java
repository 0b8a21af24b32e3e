package org.tamberlane.ledger;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.GroupId;

/** Real books that apply each command at once. */
public final class BooksShard implements Shard {
    private final Books books = new Books();
    private final List<WinRow> wins = new ArrayList<>();
    Consumer<Command> beforeSubmit = _ -> {};

    @Override
    public Result submit(Command command) {
        beforeSubmit.accept(command);
        return read(_ -> books.apply(List.of(command), wins::add).getFirst());
    }

    @Override
    public synchronized <T> T read(Function<Books, T> query) {
        return query.apply(books);
    }

    @Override
    public void scanWins(long fromRow, WinVisitor visitor) throws IOException {
        List<WinRow> rows = read(_ -> List.copyOf(wins));
        for (int row = (int) fromRow; row < rows.size(); row++) {
            visitor.visit(row, rows.get(row));
        }
    }

    @Override
    public OptionalLong winsExpiredUntilMillis() {
        return OptionalLong.empty();
    }

    @Override
    public EditPosition position() {
        return read(now -> now.state().editPosition());
    }

    @Override
    public boolean hearsLeader() {
        return true;
    }

    @Override
    public void catchUp() {}

    @Override
    public void catchUpOrRefuse() {}

    @Override
    public int bulkCredit() {
        throw new UnsupportedOperationException();
    }

    @Override
    public EmbargoedEdit embargo(String campaignId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public EmbargoedEdit embargo(GroupId group) {
        throw new UnsupportedOperationException();
    }
}
