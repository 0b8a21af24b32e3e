package org.tamberlane.books.state;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.tamberlane.books.command.Turn;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The latest turns of the stop switches, for the record. Nothing is decided by them. */
public final class PastTurns {
    private static final int MOST = 1_000;

    /** @param wallMillis when this shard made or copied it */
    public record Dated(Turn turn, long wallMillis) {}

    private final Deque<Dated> turns = new ArrayDeque<>();

    /** Oldest first. */
    List<Dated> all() {
        return List.copyOf(turns);
    }

    void add(Turn turn, long wallMillis) {
        turns.addLast(new Dated(turn, wallMillis));
        if (turns.size() > MOST) {
            turns.removeFirst();
        }
    }

    void write(WireWriter out) {
        out.records(turns, (item, past) -> item.record(past.turn, Turn::write).number(past.wallMillis));
    }

    void read(WireReader in) {
        turns.addAll(in.records(item -> new Dated(item.record(Turn::read), item.number())));
    }
}
