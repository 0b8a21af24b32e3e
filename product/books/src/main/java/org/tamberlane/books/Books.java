package org.tamberlane.books;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.LogEntry;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.books.history.History;
import org.tamberlane.books.history.HistoryLog;
import org.tamberlane.books.history.MemoryHistoryLog;
import org.tamberlane.books.pacing.WinEstimator;
import org.tamberlane.books.snapshot.Snapshot;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.books.state.CommandCheck;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.books.state.SnapshotLayout;
import org.tamberlane.books.wins.WinSink;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.NewerFormatException;

/**
 * One shard's replicated state machine: campaigns, budgets, leases and wins. Replicas that apply the same entries hold
 * the same books. One thread owns an instance and all that it hands out, except a {@link Snapshot}.
 *
 * <p>A refusal is a {@link Result}. An exception from {@link #apply} means damaged input, a bug or a broken money
 * invariant. A replica would meet it again at every start, and so would all the others, so they use {@link
 * #applyLogged}.
 */
public final class Books {
    private final ShardState state;
    private final Reports reports;
    private final WinEstimator estimator;
    private long editsApplied;

    /** Empty books whose history stays in memory. */
    public Books() {
        this(new MemoryHistoryLog());
    }

    /** Empty books. */
    public Books(HistoryLog history) {
        this(new ShardState(history));
    }

    private Books(ShardState state) {
        this.state = state;
        this.reports = new Reports(state);
        this.estimator = new WinEstimator(state.timeline());
        state.observe(estimator);
    }

    /** Reads what {@link Snapshot#writeTo} wrote, and no further. Damage ends in an {@link IOException}. */
    public static Books read(InputStream in, HistoryLog history) throws IOException {
        return new Books(SnapshotLayout.read(new SnapshotReader(in), history, true));
    }

    /** As {@link #read(InputStream, HistoryLog)}, without the history that came before the snapshot. */
    public static Books read(InputStream in) throws IOException {
        return read(in, new MemoryHistoryLog());
    }

    /** Fails where {@link #read} would, but keeps no more than a page in memory. Returns what it knows of its history. */
    public static History check(InputStream in) throws IOException {
        return SnapshotLayout.read(new SnapshotReader(in), new MemoryHistoryLog(), false)
                .history();
    }

    /** Applies a log entry that {@link CommandCodec} wrote. */
    public List<Result> apply(byte[] entry, WinSink winLog) {
        return apply(CommandCodec.decode(entry), winLog);
    }

    /** Applies commands as an entry of the newest format. */
    public List<Result> apply(List<Command> commands, WinSink winLog) {
        return apply(new LogEntry(Format.NEWEST, commands), winLog);
    }

    /** Returns a result for each command, and hands each new win to {@code winLog}. */
    public List<Result> apply(LogEntry entry, WinSink winLog) {
        state.beginEntry(entry.format());
        List<Result> results = new ArrayList<>(entry.commands().size());
        for (Command command : entry.commands()) {
            results.add(apply(command, winLog));
        }
        return results;
    }

    /**
     * As {@link #apply}, but it throws only for an entry that a later version must read. An unreadable entry is refused.
     * A command that throws stops all bidding, as the money may now be wrong; wins are still taken.
     */
    public List<Result> applyLogged(byte[] bytes, WinSink winLog) {
        LogEntry entry;
        try {
            entry = CommandCodec.decode(bytes);
        } catch (MalformedException e) {
            // Nothing newer belongs inside an entry of the first format.
            if (e instanceof NewerFormatException && bytes[0] != Format.FIRST) {
                throw e;
            }
            return List.of(new Result.Refused(String.valueOf(e.getMessage())));
        }
        state.beginEntry(entry.format());
        List<Result> results = new ArrayList<>(entry.commands().size());
        for (Command command : entry.commands()) {
            if (command instanceof EditCommand
                    || command instanceof GroupCommand
                    || command instanceof UserCommand
                    || command instanceof EpochCommand) {
                editsApplied++;
            }
            try {
                results.add(apply(command, winLog));
            } catch (UncheckedIOException e) {
                // This replica's own trouble, which the others won't meet.
                throw e;
            } catch (RuntimeException e) {
                state.apply(new EditCommand.Switch(EditCommand.Switch.Scope.SHARD, "", true), winLog);
                results.add(new Result.Failed(e));
            }
        }
        return results;
    }

    private Result apply(Command command, WinSink winLog) {
        return CommandCheck.whyRefused(command, state)
                .<Result>map(Result.Refused::new)
                .orElseGet(() -> state.apply(command, winLog));
    }

    /** The books as they are now, for any thread to write while this one goes on applying entries. */
    public Snapshot capture() {
        return SnapshotLayout.capture(state);
    }

    /** How many of the commands given to {@link #applyLogged} were not of time, leases, pacing or notices. It is no part of the books. */
    public long editsApplied() {
        return editsApplied;
    }

    public Reports reports() {
        return reports;
    }

    /** What this replica expects of the open bids. It is no part of the books, and replicas may differ. */
    public WinEstimator estimator() {
        return estimator;
    }

    /** The live state, for the leader and its pacer to read. */
    public ShardState state() {
        return state;
    }
}
