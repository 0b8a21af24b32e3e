package org.tamberlane.admin.http;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.shard.Position;
import org.tamberlane.admin.shard.Seen;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.escrow.wire.MalformedException;

/**
 * What keeps one call's writes from loosening anything that was set after its sender last read. A caller names it. For one
 * who does not, it is what this node had seen at a time when the caller had surely not given up.
 */
public final class Fence {
    private static final long PATIENCE_NANOS = Duration.ofSeconds(20).toNanos();

    /** A caller who shut its sending half along with its request may be a proxy, so it counts as waiting only this long. */
    private static final long HALF_CLOSED_NANOS = Duration.ofSeconds(1).toNanos();

    private final Call call;
    private final Stalls stalls;
    private final long readNanos;
    private final long queuedNanos;
    private final boolean isNamed;
    private final boolean isEnforced;
    private final List<Stalls.Stall> stallsOnArrival;
    private final @Nullable Position longAgo;
    private final @Nullable Position onArrival;
    private @Nullable Position position;
    private boolean isPlaced;
    private boolean isLongAgo;
    private @Nullable Boolean wasListening;
    private int refusals;
    private long firstRefusalNanos;

    /** Make it as soon as the call arrives. */
    public Fence(Call call, Stalls stalls) {
        this.call = call;
        this.stalls = stalls;
        readNanos = stalls.tick();
        // A node that wakes can take seconds to work through the connections that queued meanwhile.
        queuedNanos = readNanos - call.request().ageNanos();
        stallsOnArrival = stalls.around(queuedNanos);
        Position seen = call.seen().position();
        Optional<Position> named = call.header(Position.FENCE_HEADER)
                .filter(text -> seen != null || !EditKeys.isUnset(text))
                .map(text -> parse(text, call.seen()));
        isNamed = named.isPresent();
        isEnforced = seen != null;
        position = named.orElse(seen);
        longAgo = stalls.longAgo();
        // A replica may catch up after it wakes, and before the request is read.
        onArrival =
                stallsOnArrival.isEmpty() ? seen : stallsOnArrival.getFirst().before();
    }

    /** Whether the caller sent it. */
    public boolean isNamed() {
        return isNamed;
    }

    /** False in the formats that have no fences, where a write that loosens must {@link #requireWaiting} instead. */
    public boolean isEnforced() {
        return isEnforced;
    }

    /** For a command to that shard. Ask once the body is read. */
    public synchronized @Nullable EditPosition at(Shard shard) {
        if (!isPlaced && !isNamed) {
            isPlaced = true;
            isLongAgo = call.request().hasClientLeft();
            if (isLongAgo) {
                position = longAgo;
            } else if (metLongStall()) {
                position = onArrival;
            }
        }
        return isEnforced && position == null
                ? EditPosition.UNKNOWN
                : call.seen().partOf(position, shard);
    }

    /** After the books have refused a write for it. Throws unless the write may be tried again. */
    public synchronized void moveOn() {
        if (isNamed) {
            throw refusal();
        }
        if (refusals++ == 0) {
            firstRefusalNanos = System.nanoTime();
        } else if (System.nanoTime() - firstRefusalNanos > PATIENCE_NANOS) {
            throw new UnavailableException("other writes to the same setting kept coming between");
        }
        Position seen = call.seen().position();
        if (wasListening != null) {
            // That proof is older than this refusal, and there is no second.
            throw givenUp();
        } else if (isWaiting()) {
            position = seen;
        } else if (isLongAgo && wasListening()) {
            position = onArrival;
        } else {
            throw givenUp();
        }
    }

    /** Moves on until this replica's books pass a test of it, or throws. */
    public void require(Shard shard, BiPredicate<ShardState, EditPosition> passes) {
        while (true) {
            EditPosition part = at(shard);
            if (part == null || shard.read(books -> passes.test(books.state(), part))) {
                return;
            }
            call.seen().note(shard, shard.read(books -> books.state().editPosition()));
            moveOn();
        }
    }

    /** How often it has moved on. */
    public synchronized int refusals() {
        return refusals;
    }

    public static Problem refusal() {
        return new Problem(
                        Problem.Status.STALE,
                        "it would loosen what was set after its sender last read; read again and redo the edit")
                .about(Position.FENCE_HEADER);
    }

    public void requireWaiting() {
        if (!isWaiting()) {
            throw givenUp();
        }
    }

    /** Whether the caller is known to wait for the answer, so that all that is committed came before it gave up. */
    public boolean isWaiting() {
        if (!call.request().hasClientLeft()) {
            return !metLongStall();
        }
        return wasListening() && stalls.around(queuedNanos).isEmpty() && stalls.tick() - readNanos < HALF_CLOSED_NANOS;
    }

    /** Whether the caller has closed its connection, and is no longer waiting for all that this node can tell. */
    public boolean hasCallerLeft() {
        return call.request().hasClientLeft() && (!call.request().closedWithRequest() || metLongStall());
    }

    /** A proxy may then have kept the connection of a caller who left. */
    private boolean metLongStall() {
        return stalls.around(queuedNanos).stream().anyMatch(Stalls.Stall::isLong);
    }

    private synchronized boolean wasListening() {
        if (wasListening == null) {
            wasListening = call.request().closedWithRequest() && call.request().provesListening();
        }
        return wasListening;
    }

    private static UnavailableException givenUp() {
        return new UnavailableException(
                "the caller has closed its connection, or this node stood still, so the edit may be older than one that it would undo");
    }

    private static Position parse(String text, Seen seen) {
        if (EditKeys.isUnset(text)) {
            // The caller has read nothing, but that must not keep a pause out.
            return new Position(Collections.nCopies(seen.shardCount(), EditPosition.UNKNOWN));
        }
        Problem invalid = Problem.invalid(Position.FENCE_HEADER, "must be a " + Position.HEADER + " of this ledger");
        Position named;
        try {
            named = Position.parse(text);
        } catch (IllegalArgumentException | MalformedException e) {
            throw invalid;
        }
        if (named.byShard().size() != seen.shardCount()) {
            throw invalid;
        }
        if (seen.position() == null) {
            throw new UnavailableException("this node is starting, or its shards are in a format that has no fences");
        }
        return named;
    }
}
