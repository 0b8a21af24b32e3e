package org.tamberlane.books.command;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.tamberlane.books.command.EditCommand.Switch;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * How far one stop switch has been turned. Of two turns the higher number holds, in whichever order they reach a shard.
 *
 * @param number odd while it is stopped
 * @param key of the command that made it, so that a shard which copies the turn knows that command for a repeat
 * @param actor who made it. Empty for the ledger itself, and before {@link Format#NAMED_TURNS}
 */
public record Turn(Id id, long number, long key, String actor) {
    public Turn(Id id, long number, long key) {
        this(id, number, key, "");
    }

    /** One switch. The fleet's has no name. */
    public record Id(Switch.Scope scope, String name) {
        public static final Id SHARD = new Id(Switch.Scope.SHARD, "");
        public static final Comparator<Id> ORDER =
                Comparator.comparing(Id::scope).thenComparing(Id::name);

        public WireWriter write(WireWriter out) {
            return out.choice(scope).text(name);
        }

        public static Id read(WireReader in) {
            return new Id(in.choice(Switch.Scope.values()), in.text());
        }
    }

    public boolean stopped() {
        return number % 2 == 1;
    }

    public Stops applyTo(Stops stops) {
        return new Switch(id.scope, id.name, stopped()).applyTo(stops);
    }

    /** The highest turn of each switch that the shards share. */
    public static NavigableMap<Id, Turn> newest(Collection<List<Turn>> lists) {
        NavigableMap<Id, Turn> newest = new TreeMap<>(Id.ORDER);
        lists.forEach(turns -> turns.forEach(
                turn -> newest.merge(turn.id, turn, (one, other) -> other.number > one.number ? other : one)));
        newest.remove(Id.SHARD);
        return newest;
    }

    public static void write(WireWriter out, Turn turn) {
        turn.id.write(out).number(turn.number).number(turn.key);
        if (out.fills() || !turn.actor.isEmpty()) {
            out.text(turn.actor);
        }
    }

    public static Turn read(WireReader in) {
        return new Turn(Id.read(in), in.amount(), in.number(), in.more() ? in.text() : "");
    }
}
