package org.tamberlane.simulator.world;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.history.MemoryHistoryLog;
import org.tamberlane.books.snapshot.Snapshot;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.wire.MalformedException;

/**
 * What a shard's replicas agree on: the books and the win log. To check a snapshot, it is written only after later
 * entries have changed the books, and books rebuilt from it and those entries' bytes must then equal the live ones.
 */
public final class ShardStore {
    /** The books, the win log and the history at one entry. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Backup(byte[] books, List<WinRow> wins, MemoryHistoryLog history) {}

    private final List<byte[]> entriesSinceCapture = new ArrayList<>();
    private final List<WinRow> winLog = new ArrayList<>();
    /** Shared with the replicas rebuilt from snapshots, so it checks that they append the same. */
    private MemoryHistoryLog history = new MemoryHistoryLog();

    private Books books = new Books(history);
    private @Nullable Snapshot captured;

    /** As of the last commit. A change of leader may replace the object. */
    public Books books() {
        return books;
    }

    public List<WinRow> winLog() {
        return Collections.unmodifiableList(winLog);
    }

    /** Checks the last snapshot and starts another, from which the next leader's books are rebuilt. */
    public void capture() {
        rebuild();
        captured = books.capture();
    }

    /** Rebuilds the books from the snapshot, if there is one, and throws if they differ from the live ones. */
    public Books rebuild() {
        Snapshot snapshot = captured;
        if (snapshot == null) {
            return books;
        }
        captured = null;
        Books follower = read(bytes(snapshot));
        entriesSinceCapture.forEach(entry -> follower.applyLogged(entry, _ -> {}));
        entriesSinceCapture.clear();
        if (!Arrays.equals(bytes(follower.capture()), snapshot())) {
            throw new BadSnapshotException("a replica rebuilt from a snapshot differs from the leader", null);
        }
        return follower;
    }

    public byte[] snapshot() {
        return bytes(books.capture());
    }

    public Backup backup() {
        return new Backup(snapshot(), List.copyOf(winLog), history.copy());
    }

    /** Commits any bytes at once, past the leader's checks. No observer hears of it. */
    public List<Result> applyLogged(byte[] entry) {
        if (captured != null) {
            entriesSinceCapture.add(entry);
        }
        return books.applyLogged(entry, winLog::add);
    }

    /** Comes before its commands are applied. The rebuilt books take it whole, even if the live ones take it in pieces. */
    void log(List<Command> entry) {
        if (captured != null) {
            entriesSinceCapture.add(CommandCodec.encode(entry));
        }
    }

    List<Result> apply(List<Command> commands, List<WinRow> newWins) {
        List<Result> results = books.apply(commands, newWins::add);
        winLog.addAll(newWins);
        return results;
    }

    void handOver() {
        books = rebuild();
    }

    void restore(Backup backup) {
        rebuild();
        history = backup.history.copy();
        books = read(backup.books);
        winLog.clear();
        winLog.addAll(backup.wins);
    }

    private Books read(byte[] snapshot) {
        try {
            return Books.read(new ByteArrayInputStream(snapshot), history);
        } catch (IOException | MalformedException e) {
            throw new BadSnapshotException("a snapshot does not read back: " + e.getMessage(), e);
        }
    }

    private static byte[] bytes(Snapshot snapshot) {
        var out = new ByteArrayOutputStream();
        try {
            snapshot.writeTo(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return out.toByteArray();
    }
}
