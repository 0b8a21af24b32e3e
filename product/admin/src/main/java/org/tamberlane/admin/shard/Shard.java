package org.tamberlane.admin.shard;

import java.io.IOException;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.GroupId;

/**
 * What the admin API needs from this node's replica of one shard. Every method blocks, may be called from many threads,
 * and throws {@link UnavailableException} rather than wait long for a leader.
 */
public interface Shard {
    /** Returns once the command is committed. After an exception, it may or may not be. */
    Result submit(Command command);

    /** How far this replica's books have come, without waiting for them. Null until they reach a format that has fences. */
    @Nullable
    EditPosition position();

    /** How many bytes of bulk edits the leader last said that this node may have uncommitted. It never waits. */
    int bulkCredit();

    /** Embargoes a campaign for an edit that has just arrived, without waiting for anything. The id need not be known here. */
    EmbargoedEdit embargo(String campaignId);

    /** The same for all the campaigns of an advertiser or an order. */
    EmbargoedEdit embargo(GroupId group);

    /**
     * As {@link #catchUp}, but it fails quickly if another node would do better: without a majority, or a link to the leader.
     * A write that is not made yet must catch up by this alone.
     */
    void catchUpOrRefuse();

    /** Whether {@link #catchUp} can expect an answer now. Writes need no such link, as another replica passes them on. */
    boolean hearsLeader();

    /** Returns once this replica, win log included, has all that was acknowledged anywhere before the call. */
    void catchUp();

    /** Runs a query on the thread that owns this replica's books, so it must take no more than a few milliseconds. */
    <T> T read(Function<Books, T> query);

    /** Visits this replica's retained wins, in order, from row {@code fromRow} to the present end. Once begun, it skips none. */
    void scanWins(long fromRow, WinVisitor visitor) throws IOException;

    /** The same, but it may pass over spans of rows that are not wanted. It never passes over the last row. */
    default void scanWins(long fromRow, Predicate<WinSpan> isWanted, WinVisitor visitor) throws IOException {
        scanWins(fromRow, visitor);
    }

    /** No win that has expired here was bid after this wall time. Empty if none has. */
    OptionalLong winsExpiredUntilMillis() throws IOException;

    /** One campaign's or group's edit, for one thread. Bids that it forbids end within a permit of its arrival, however long it takes. */
    interface EmbargoedEdit extends AutoCloseable {
        /** Throws if the edit must be refused for want of a majority, and waits for no other node. */
        void checkMajority();

        /** As {@link Shard#submit}. */
        Result submit(Command command);

        /** Ends the edit, and returns once it may be answered as done. */
        void finish();

        /** Ends the edit without waiting, unless it has ended. */
        @Override
        void close();
    }

    /** Hears each win of a scan. */
    @FunctionalInterface
    interface WinVisitor {
        /** {@code row} rises along the log, and is the same on every replica. */
        void visit(long row, WinRow win) throws IOException;
    }
}
