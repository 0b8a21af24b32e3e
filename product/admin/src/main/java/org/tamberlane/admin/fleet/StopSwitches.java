package org.tamberlane.admin.fleet;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.admin.Shard;
import org.tamberlane.admin.Shards;
import org.tamberlane.admin.UnavailableException;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Sender;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EditCommand.Switch;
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
    List<Stops> read() {
        shards.catchUp();
        return isOrdered() ? levelled(onEvery(StopSwitches::turnsHere)) : onThisNode();
    }

    /** Returns the stops once every shard has the turn, or a later one. It needs no link to a leader. */
    List<Stops> turn(Switch turn, Sender sender) {
        List<Stops> made = !turn.stopped() && isOrdered() ? start(turn, sender) : turnEach(turn, sender);
        // The turn is made, and must not look refused for want of a read.
        return shards.all().stream().allMatch(Shard::hearsLeader) ? read() : made;
    }

    /** For a stop, which is held without waiting for the books, and for a start in a format that has no numbers. */
    private List<Stops> turnEach(Switch turn, Sender sender) {
        sender.requireWaiting(turn.stopped(), () -> false);
        Runnable beforeLateSend = turn.stopped() ? () -> {} : () -> sender.requireWaiting(false, () -> false);
        Map<Shard, List<Turn>> numbered = new HashMap<>();
        onEvery(shard -> shard.submit(turn, beforeLateSend)).forEach((shard, result) -> {
            if (result instanceof Result.Turned(List<Turn> turns)) {
                numbered.put(shard, turns);
            }
        });
        return numbered.size() == shards.all().size()
                ? levelled(numbered)
                : onThisNode().stream().map(turn::applyTo).toList();
    }

    /** Every shard first gets the stop that it ends, so a later stop in any of them has a higher number than the start. */
    private List<Stops> start(Switch turn, Sender sender) {
        Map<Shard, List<Turn>> before = onEvery(shard -> submit(shard, new EditCommand.CopyTurns(List.of())));
        Map<Turn.Id, Turn> known = level(before);
        sender.requireWaiting(false, () -> false);
        Turn last = known.get(turn.id());
        Shard first = shards.all().getFirst();
        boolean endsOwnStops = turn.scope() == Switch.Scope.EVERYTHING
                && before.values().stream().anyMatch(turns -> ownStop(turns).isPresent())
                && !isRepeat(first, turn);
        Map<Shard, List<Turn>> after = new HashMap<>(
                endsOwnStops ? onEvery(shard -> endOwnStop(shard, before.getOrDefault(shard, List.of()))) : before);
        after.put(first, submit(first, turn.onlyAfter(last == null ? 0 : last.number())));
        return levelled(after);
    }

    private static boolean isRepeat(Shard first, Switch turn) {
        first.catchUp();
        return first.read(books -> books.state().knowsKey(turn.key()));
    }

    private static List<Turn> endOwnStop(Shard shard, List<Turn> turns) {
        return ownStop(turns)
                .map(stop -> submit(shard, new Switch(Switch.Scope.SHARD, "", false).onlyAfter(stop.number())))
                .orElse(turns);
    }

    private static Optional<Turn> ownStop(List<Turn> turns) {
        return turns.stream()
                .filter(turn -> turn.id().equals(Turn.Id.SHARD) && turn.stopped())
                .findAny();
    }

    /** Starts to finish the turns that have stayed half made since the last call. One thread at a time may call it. */
    public void mend() {
        if (shards.all().size() == 1 || !isOrdered()) {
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
            copy(target, turnsHere(target), turnsHere(source));
        } catch (UnavailableException | Problem e) {
            LOG.debug("A turn of the stop switch is still half made", e);
        } finally {
            beingMended.remove(target);
        }
    }

    /** Gives every shard the newest of these turns, and returns those. */
    private Map<Turn.Id, Turn> level(Map<Shard, List<Turn>> turns) {
        Map<Turn.Id, Turn> newest = Turn.newest(turns.values());
        var _ = onEvery(shard -> copy(shard, turns.getOrDefault(shard, List.of()), newest.values()));
        return newest;
    }

    private static List<Turn> copy(Shard shard, List<Turn> has, Collection<Turn> wanted) {
        List<Turn> lacking = lacking(has, wanted);
        return lacking.isEmpty() ? has : submit(shard, new EditCommand.CopyTurns(lacking));
    }

    private static List<Turn> lacking(List<Turn> has, Collection<Turn> wanted) {
        Map<Turn.Id, Long> numbers = has.stream().collect(Collectors.toMap(Turn::id, Turn::number));
        return wanted.stream()
                .filter(turn -> turn.number() > numbers.getOrDefault(turn.id(), 0L))
                .toList();
    }

    /** Unlike {@link Shards#onEach}, it lets the others finish if one shard fails. */
    private <T> Map<Shard, T> onEvery(Function<Shard, T> call) {
        Map<Shard, CompletableFuture<T>> calls;
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            calls = shards.all().stream()
                    .collect(Collectors.toMap(
                            shard -> shard, shard -> CompletableFuture.supplyAsync(() -> call.apply(shard), threads)));
        }
        try {
            return calls.entrySet().stream()
                    .collect(Collectors.toMap(
                            Map.Entry::getKey, each -> each.getValue().join()));
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private boolean isOrdered() {
        return shards.all().stream()
                .allMatch(shard -> shard.read(books -> books.state().timeline().format()) >= Format.ORDERED_EDITS);
    }

    private static List<Turn> submit(Shard shard, Command command) {
        return ((Result.Turned) shard.submit(command)).turns();
    }

    private static List<Turn> turnsHere(Shard shard) {
        return shard.read(books -> books.state().turns());
    }

    /** Levels the shards, and returns the stops of each. */
    private List<Stops> levelled(Map<Shard, List<Turn>> turns) {
        Stops stops = Stops.NONE;
        for (Turn turn : level(turns).values()) {
            stops = turn.applyTo(stops);
        }
        Stops shared = stops;
        return turns.values().stream()
                .map(each -> ownStop(each).map(stop -> stop.applyTo(shared)).orElse(shared))
                .toList();
    }
}
