package org.tamberlane.admin.fleet;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.admin.http.Attempt;
import org.tamberlane.admin.http.ConditionalWrite;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.shard.Seen;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EditCommand.Switch;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.Turn;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.wire.Format;

/**
 * Keeps the shards' stop switches as one. A stop goes to all of them at once, so that none waits for another. A start is
 * decided by the first shard. Each then copies any higher {@link Turn} from the others, whoever is left to ask it to.
 */
public final class StopSwitches {
    public static final long MEND_MILLIS = 250;

    private static final Logger LOG = LoggerFactory.getLogger(StopSwitches.class);

    private final Shards shards;
    private final Set<Shard> beingMended = ConcurrentHashMap.newKeySet();
    private Set<Shard> wereBehind = Set.of();

    public StopSwitches(Shards shards) {
        this.shards = shards;
    }

    /** Each shard's stops, as far as this node's replicas have come. */
    List<Stops> onThisNode() {
        return shards.onEach(shard -> shard.read(books -> books.reports().stops()));
    }

    /** Finishes any half-made turn first, so that the answer holds in every shard. */
    List<Stops> read(Seen seen) {
        shards.catchUp(seen);
        return levelled(shards.onEvery(shard -> turnsHere(shard, seen)), seen);
    }

    /** Returns the stops once every shard has the turn, or a later one. It needs no link to a leader. */
    List<Stops> turn(Switch turn, ConditionalWrite write, Seen seen) {

        List<Stops> made = turn.stopped() ? stop(turn, seen) : start(turn, write, seen);
        // The turn is made, and must not look refused for want of a read.
        return shards.all().stream().allMatch(Shard::hearsLeader) ? read(seen) : made;
    }

    /** A stop takes hold without waiting for the books. */
    private List<Stops> stop(Switch turn, Seen seen) {
        Map<Shard, List<Turn>> numbered = new HashMap<>();
        shards.onEvery(shard -> shard.submit(turn)).forEach((shard, result) -> {
            if (result instanceof Result.Turned) {
                numbered.put(shard, turnsOf(shard, result, seen));
            }
        });
        return numbered.size() == shards.all().size()
                ? levelled(numbered, seen)
                : onThisNode().stream().map(turn::applyTo).toList();
    }

    /**
     * Every shard first gets the stop that it ends, so a later stop in any of them has a higher number than the start, and
     * the first shard can judge the fence for all.
     */
    private List<Stops> start(Switch turn, ConditionalWrite write, Seen seen) {
        Map<Shard, List<Turn>> before =
                shards.onEvery(shard -> turnsOf(shard, shard.submit(new EditCommand.CopyTurns(List.of())), seen));
        Map<Turn.Id, Turn> last = Turn.newest(before.values());
        Map<Shard, List<Turn>> after = new HashMap<>(level(before, seen));

        Shard first = shards.all().getFirst();
        if (turn.scope() == Switch.Scope.EVERYTHING
                && before.values().stream().anyMatch(turns -> ownStop(turns).isPresent())
                && !isRepeat(first, turn)) {
            before.forEach((shard, turns) -> ownStop(turns)
                    .ifPresent(stop -> after.put(
                            shard,
                            startAt(
                                    shard,
                                    new Switch(Switch.Scope.SHARD, "", false).onlyAfter(stop.number()),
                                    write,
                                    seen))));
        }
        Switch start = turn.onlyAfter(numberOf(turn.id(), last));
        if (turn.scope() != Switch.Scope.REGION || shards.format() < Format.DRAINED_REGIONS) {
            after.put(first, startAt(first, start, write, seen));
            return levelled(after, seen);
        }
        long drain = numberOf(new Turn.Id(Switch.Scope.DRAIN, turn.name()), last);
        for (Switch command : withEndOfDrain(start, drain)) {
            after.put(first, startAt(first, command, write, seen));
        }
        return levelled(after, seen);
    }

    /** Before {@link Format#JOINT_TURNS} that takes two commands. The second always goes, so that its key is on record. */
    private List<Switch> withEndOfDrain(Switch start, long drain) {
        if (shards.format() >= Format.JOINT_TURNS) {
            return List.of(start.endingDrain(drain));
        }
        var end = new Switch(Switch.Scope.DRAIN, start.name(), false, start.key() + 1);
        return List.of(start, end.onlyAfter(drain).by(start.actor()));
    }

    private static long numberOf(Turn.Id id, Map<Turn.Id, Turn> turns) {
        Turn turn = turns.get(id);
        return turn == null ? 0 : turn.number();
    }

    private static List<Turn> startAt(Shard shard, Switch start, ConditionalWrite write, Seen seen) {
        return write.commit(() -> {
            Result result = shard.submit(start.withFence(write.fenceAt(shard)));
            if (result instanceof Result.Fenced(EditPosition position)) {
                seen.note(shard, position);
                return Attempt.fenced("enabled");
            }
            return Attempt.made(turnsOf(shard, result, seen));
        });
    }

    private static boolean isRepeat(Shard first, Switch turn) {
        first.catchUpOrRefuse();
        return first.read(books -> books.state().knowsKey(turn.key()));
    }

    private static Optional<Turn> ownStop(List<Turn> turns) {
        return turns.stream()
                .filter(turn -> turn.id().equals(Turn.Id.SHARD) && turn.stopped())
                .findAny();
    }

    /** Starts to finish the turns that have stayed half made since the last call. One thread at a time may call it. */
    public void mend() {
        if (shards.all().size() == 1) {
            return;
        }
        Map<Shard, List<Turn>> turns =
                shards.all().stream().collect(Collectors.toMap(shard -> shard, StopSwitches::turnsHere));
        Collection<Turn> newest = Turn.newest(turns.values()).values();
        Set<Shard> behind = shards.all().stream()
                .filter(shard ->
                        !lacking(turns.getOrDefault(shard, List.of()), newest).isEmpty())
                .collect(Collectors.toSet());
        for (Shard target : behind) {
            if (wereBehind.contains(target) && beingMended.add(target)) {
                Turn wanted =
                        lacking(turns.getOrDefault(target, List.of()), newest).getFirst();
                turns.keySet().stream()
                        .filter(source -> turns.getOrDefault(source, List.of()).contains(wanted))
                        .findFirst()
                        .ifPresent(source -> Thread.startVirtualThread(() -> mend(target, source)));
            }
        }
        wereBehind = behind;
    }

    /** A replica may only be lagging, or hold a backup that has yet to be restored, so both catch up first. */
    private void mend(Shard target, Shard source) {
        try {
            source.catchUp();
            target.catchUp();
            List<Turn> lacking = lacking(
                    turnsHere(target), Turn.newest(List.of(turnsHere(source))).values());
            if (!lacking.isEmpty()) {
                var _ = target.submit(new EditCommand.CopyTurns(lacking));
            }
        } catch (UnavailableException | Problem e) {
            LOG.debug("A turn of the stop switch is still half made", e);
        } finally {
            beingMended.remove(target);
        }
    }

    /** Gives every shard the newest of these turns, and returns what each then has. */
    private Map<Shard, List<Turn>> level(Map<Shard, List<Turn>> turns, Seen seen) {
        Collection<Turn> newest = Turn.newest(turns.values()).values();
        return shards.onEvery(shard -> {
            List<Turn> has = turns.getOrDefault(shard, List.of());
            List<Turn> lacking = lacking(has, newest);
            return lacking.isEmpty() ? has : turnsOf(shard, shard.submit(new EditCommand.CopyTurns(lacking)), seen);
        });
    }

    private static List<Turn> lacking(List<Turn> has, Collection<Turn> wanted) {
        Map<Turn.Id, Long> numbers = has.stream().collect(Collectors.toMap(Turn::id, Turn::number));
        return wanted.stream()
                .filter(turn -> turn.number() > numbers.getOrDefault(turn.id(), 0L))
                .toList();
    }

    private static List<Turn> turnsOf(Shard shard, Result result, Seen seen) {
        var turned = (Result.Turned) result;
        seen.note(shard, turned.position());
        return turned.turns();
    }

    private static List<Turn> turnsHere(Shard shard, Seen seen) {
        return turnsOf(
                shard,
                shard.read(books ->
                        new Result.Turned(books.state().turns(), books.state().editPosition())),
                seen);
    }

    private static List<Turn> turnsHere(Shard shard) {
        return shard.read(books -> books.state().turns());
    }

    /** Levels the shards, and returns the stops of each. */
    private List<Stops> levelled(Map<Shard, List<Turn>> before, Seen seen) {
        Map<Shard, List<Turn>> turns = level(before, seen);
        Stops stops = Stops.NONE;
        for (Turn turn : Turn.newest(turns.values()).values()) {
            stops = turn.applyTo(stops);
        }
        Stops shared = stops;
        return turns.values().stream()
                .map(each -> ownStop(each).map(stop -> stop.applyTo(shared)).orElse(shared))
                .toList();
    }
}
