package org.tamberlane.admin.http;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.shard.Position;
import org.tamberlane.admin.shard.Seen;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.escrow.wire.MalformedException;

/**
 * What keeps one call's writes from loosening anything that was set after its sender last read. A caller names it. For one
 * who does not, it is what this node had seen when the request came, and it moves on only while the caller is still waiting.
 */
public final class Fence {
    /** An unnamed fence is then dropped, so that no stream of edits keeps a waiting caller's out. */
    private static final int MOST_TRIES = 2;

    /** A caller who shut its sending half along with its request is taken to be waiting for this long. */
    private static final long HALF_CLOSED_NANOS = Duration.ofSeconds(1).toNanos();

    private final Call call;
    private final Stalls stalls;
    private final long readNanos;
    private final long queuedNanos;
    private final boolean isNamed;
    private final boolean isEnforced;
    private final List<Stalls.Stall> stallsOnArrival;
    private volatile @Nullable Position position;
    private final AtomicInteger tries = new AtomicInteger(1);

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
    public @Nullable EditPosition at(Shard shard) {
        Position fence = position;
        if (!isNamed && isEnforced && tries.get() == 1 && !stallsOnArrival.isEmpty() && !isWaiting()) {
            // The replica may have caught up since it woke, and before the request was read.
            fence = stallsOnArrival.getFirst().before();
            if (fence == null) {
                return EditPosition.UNKNOWN;
            }
        }
        return call.seen().partOf(fence, shard);
    }

    /** After the books have refused a write for it. Throws unless the write may be tried again. */
    public void moveOn() {
        if (isNamed) {
            throw refusal();
        }
        Position seen = call.seen().position();
        requireWaiting();
        position = tries.incrementAndGet() <= MOST_TRIES ? seen : null;
    }

    public static Problem refusal() {
        return new Problem(
                        Problem.Status.STALE,
                        "it would loosen what was set after its sender last read; read again and redo the edit")
                .about(Position.FENCE_HEADER);
    }

    public void requireWaiting() {
        if (!isWaiting()) {
            throw new UnavailableException(
                    "the caller has closed its connection, or this node stood still, so the edit may be older than one that it would undo");
        }
    }

    /** Whether the caller is known to wait for the answer, so that all that is committed came before it gave up. */
    public boolean isWaiting() {
        boolean hasLeft = call.request().hasClientLeft();
        List<Stalls.Stall> met = stalls.around(queuedNanos);
        if (!hasLeft) {
            return met.stream().noneMatch(Stalls.Stall::isLong);
        }
        // After a stall, a close that came much later is read along with the request.
        return met.isEmpty() && call.request().closedWithRequest() && stalls.tick() - readNanos < HALF_CLOSED_NANOS;
    }

    /** Whether the caller has closed its connection, and is no longer waiting for all that this node can tell. */
    public boolean hasCallerLeft() {
        return call.request().hasClientLeft()
                && (!call.request().closedWithRequest()
                        || stalls.around(queuedNanos).stream().anyMatch(Stalls.Stall::isLong));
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
