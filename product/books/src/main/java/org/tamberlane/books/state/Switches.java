package org.tamberlane.books.state;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand.Switch;
import org.tamberlane.books.command.EditCommand.Switch.Scope;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.Turn;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * A shard's copy of the stop switches. Any shard may stop by itself. Every stop takes a new number, even if bidding was
 * stopped, so a start ends only the stops that its sender could know of.
 */
final class Switches {
    private final Timeline timeline;
    private final RecentEdits recentEdits;
    private final EditOrder order;

    /** The last stop of each switch, whether it was made here or copied. */
    private final NavigableMap<Turn.Id, Long> markById = new TreeMap<>(Turn.Id.ORDER);

    /** A switch that has no turn here is at 1 if an earlier format stopped it, and otherwise at 0. */
    private final NavigableMap<Turn.Id, Turn> turnById = new TreeMap<>(Turn.Id.ORDER);

    /** Without the shard's own stop, from the format that numbers turns. */
    Stops stops = Stops.NONE;

    final PastTurns past = new PastTurns();

    Switches(Timeline timeline, RecentEdits recentEdits, EditOrder order) {
        this.order = order;
        this.timeline = timeline;
        this.recentEdits = recentEdits;
    }

    Stops inForce() {
        Turn own = turnById.get(Turn.Id.SHARD);
        return own != null && own.stopped() ? own.applyTo(stops) : stops;
    }

    Result turn(Switch flip) {
        Result result = recentEdits.once(flip.key(), () -> turnOnce(flip), earlier -> earlier);
        return isOrdered() && result.equals(Result.DONE) ? new Result.Turned(turns(), order.position()) : result;
    }

    Result copy(List<Turn> turns) {
        for (Turn turn : turns) {
            if (isOrdered() && turn.number() > numberOf(turn.id())) {
                set(turn);
                var _ = recentEdits.once(turn.key(), () -> Result.DONE, earlier -> earlier);
            }
        }
        return new Result.Turned(turns(), order.position());
    }

    void stopEverything() {
        var _ = turnOnce(new Switch(Scope.EVERYTHING, "", true));
    }

    List<Turn> turns() {
        List<Turn> stopped = stoppedIds()
                .filter(id -> !turnById.containsKey(id))
                .map(id -> new Turn(id, 1, Command.NO_KEY))
                .toList();
        return Stream.concat(turnById.values().stream(), stopped.stream()).toList();
    }

    void writeTurns(WireWriter out) {
        out.records(turnById.values(), Turn::write);
    }

    void readTurns(WireReader in) {
        in.records(Turn::read).forEach(turn -> turnById.put(turn.id(), turn));
    }

    void writeMarks(WireWriter out) {
        out.records(
                markById.entrySet(), (item, mark) -> mark.getKey().write(item).number(mark.getValue()));
    }

    void readMarks(WireReader in) {
        in.records(item -> Map.entry(Turn.Id.read(item), item.amount()))
                .forEach(mark -> markById.put(mark.getKey(), mark.getValue()));
    }

    private Result turnOnce(Switch command) {
        if (command.flips().stream().anyMatch(this::isFenced)) {
            return new Result.Fenced(Objects.requireNonNull(order.position()));
        }
        command.flips().forEach(this::apply);
        return Result.DONE;
    }

    private boolean isFenced(Switch flip) {
        EditPosition fence = flip.fence();
        return fence != null
                && !flip.stopped()
                && numberOf(flip.id()) % 2 == 1
                && order.isAfter(markById.getOrDefault(flip.id(), 0L), fence);
    }

    private void apply(Switch flip) {
        long number = numberOf(flip.id());
        if (!isOrdered()) {
            stops = flip.applyTo(stops);
        } else if (flip.stopped()) {
            set(new Turn(flip.id(), number + 1 + number % 2, flip.key(), flip.actor()));
        } else if (number % 2 == 1 && (flip.after() == Switch.ANY_TURN || flip.after() == number)) {
            set(new Turn(flip.id(), number + 1, flip.key(), flip.actor()));
        }
    }

    private void set(Turn turn) {
        boolean isNamed = timeline.format() >= Format.NAMED_TURNS;
        Turn last = turnById.put(turn.id(), isNamed ? turn : new Turn(turn.id(), turn.number(), turn.key()));
        // One stop comes twice if another shard gave it a higher number.
        boolean isRenumbered = last != null && turn.key() != Command.NO_KEY && turn.key() == last.key();
        if (isNamed && !isRenumbered && !turn.id().equals(Turn.Id.SHARD)) {
            past.add(turn, timeline.editMillis());
        }
        if (turn.stopped() && order.isKept()) {
            markById.put(turn.id(), order.nextMark());
        }
        if (!turn.id().equals(Turn.Id.SHARD)) {
            stops = turn.applyTo(stops);
        }
    }

    private long numberOf(Turn.Id id) {
        Turn turn = turnById.get(id);
        if (turn != null) {
            return turn.number();
        }
        return stoppedIds().anyMatch(id::equals) ? 1 : 0;
    }

    private Stream<Turn.Id> stoppedIds() {
        return Stream.of(
                        Stream.of(new Turn.Id(Scope.EVERYTHING, "")).filter(_ -> stops.everything()),
                        stops.regions().stream().map(name -> new Turn.Id(Scope.REGION, name)),
                        stops.exchanges().stream().map(name -> new Turn.Id(Scope.EXCHANGE, name)))
                .flatMap(ids -> ids);
    }

    private boolean isOrdered() {
        return timeline.format() >= Format.ORDERED_EDITS;
    }
}
