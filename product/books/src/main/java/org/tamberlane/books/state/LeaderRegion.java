package org.tamberlane.books.state;

import java.util.List;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotPart;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Where an operator wants the shards' leaders. The books only keep it, and the first shard's holds for all. */
public final class LeaderRegion implements SnapshotPart {
    /**
     * @param region empty for no preference
     * @param number counts the choices, so that one which names the same region again is news
     */
    public record Choice(String region, long number) {
        public static final Choice NONE = new Choice("", 0);
    }

    private final RecentEdits recentEdits;
    private Choice choice = Choice.NONE;

    LeaderRegion(RecentEdits recentEdits) {
        this.recentEdits = recentEdits;
    }

    Choice choice() {
        return choice;
    }

    Result apply(EpochCommand.PreferLeaders command) {
        return recentEdits.once(
                command.key(),
                () -> {
                    choice = new Choice(command.region(), choice.number + 1);
                    return Result.DONE;
                },
                earlier -> earlier);
    }

    @Override
    public void write(WireWriter out, List<Page> pages) {
        out.text(choice.region).number(choice.number);
    }

    @Override
    public void read(WireReader in, SnapshotReader snapshot, boolean keepPages) {
        choice = new Choice(in.text(), in.amount());
    }
}
