package org.tamberlane.simulator.world;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.Books;
import org.tamberlane.books.WinRow;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.snapshot.Snapshot;

/**
 * The leader's books, and a follower's that is rebuilt from a snapshot and the encoded entries after it. The snapshot
 * is written only after those entries have changed the books, and the follower must then equal the leader.
 */
public final class Replicas {
    private final List<byte[]> entriesSinceCapture = new ArrayList<>();
    private Books leading = new Books();
    private @Nullable Snapshot captured;

    /** Checks the last snapshot and starts another, from which the next leader's books are rebuilt. */
    public void capture() {
        rebuild();
        captured = leading.capture();
    }

    /** Rebuilds the books from the snapshot, if there is one, and throws if they differ from the leader's. */
    public Books rebuild() {
        Snapshot snapshot = captured;
        if (snapshot == null) {
            return leading;
        }
        captured = null;
        try {
            Books follower = Books.read(new ByteArrayInputStream(bytes(snapshot)));
            entriesSinceCapture.forEach(entry -> follower.apply(entry, _ -> {}));
            entriesSinceCapture.clear();
            if (!Arrays.equals(bytes(follower.capture()), bytes(leading.capture()))) {
                throw new IllegalStateException("a replica rebuilt from a snapshot differs from the leader");
            }
            return follower;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Books leading() {
        return leading;
    }

    List<Result> apply(List<Command> entry, Consumer<WinRow> winLog) {
        if (captured != null) {
            entriesSinceCapture.add(CommandCodec.encode(entry));
        }
        return leading.apply(entry, winLog);
    }

    void handOver() {
        leading = rebuild();
    }

    private static byte[] bytes(Snapshot snapshot) throws IOException {
        var out = new ByteArrayOutputStream();
        snapshot.writeTo(out);
        return out.toByteArray();
    }
}
