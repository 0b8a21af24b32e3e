package org.tamberlane.admin.http;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.shard.Position;
import org.tamberlane.admin.shard.Seen;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.node.web.WebRequest;

/**
 * What keeps one call's writes from loosening anything that was set after its sender last read. A caller names it. For one
 * who does not, it is what this node had seen at a time when the caller had surely not given up.
 */
final class Fence {

    /** A caller who shut its sending half along with its request may be a proxy, so it counts as waiting only this long. */
    private static final long HALF_CLOSED_NANOS = Duration.ofSeconds(1).toNanos();

    private final WebRequest request;
    private final Seen seen;
    private final Stalls stalls;
    private final long readNanos;
    private final long queuedNanos;
    private final boolean isNamed;

    private final List<Stalls.Stall> stallsOnArrival;
    private final @Nullable Position longAgo;
    private final @Nullable Position onArrival;
    private @Nullable Position position;
    private boolean isPlaced;
    private boolean isLongAgo;
    private @Nullable Boolean wasListening;

    /** Make it as soon as the call arrives. */
    Fence(WebRequest request, Seen seen, Stalls stalls) {
        this.request = request;
        this.seen = seen;
        this.stalls = stalls;
        readNanos = stalls.tick();
        // A node that wakes can take seconds to work through the connections that queued meanwhile.
        queuedNanos = readNanos - request.ageNanos();
        stallsOnArrival = stalls.around(queuedNanos);
        Position now = seen.position();
        Optional<Position> named = request.header(Position.FENCE_HEADER).map(text -> parse(text, seen));
        isNamed = named.isPresent();
        position = named.orElse(now);
        longAgo = stalls.longAgo();
        // A replica may catch up after it wakes, and before the request is read.
        onArrival = stallsOnArrival.isEmpty() ? now : stallsOnArrival.getFirst().before();
    }

    /** Whether the caller sent it. */
    boolean isNamed() {
        return isNamed;
    }

    /** For a command to that shard. Ask once the body is read. */
    synchronized EditPosition at(Shard shard) {
        if (!isPlaced && !isNamed) {
            isPlaced = true;
            isLongAgo = request.hasClientLeft();
            if (isLongAgo) {
                position = longAgo;
            } else if (metLongStall()) {
                position = onArrival;
            }
        }
        return position == null ? EditPosition.UNKNOWN : seen.partOf(position, shard);
    }

    /** After the books have refused a write for a fence that was not named. Throws unless the write may be tried again. */
    synchronized void moveOn() {
        // Before the look at the caller, so that it holds nothing from after the caller left.
        Position now = seen.position();
        if (now == null) {
            throw starting();
        } else if (wasListening != null) {
            // That proof is older than this refusal, and there is no second.
            throw givenUp();
        } else if (isWaiting()) {
            position = now;
        } else if (isLongAgo && wasListening()) {
            position = onArrival;
        } else {
            throw givenUp();
        }
    }

    void requireWaiting() {
        if (!isWaiting()) {
            throw givenUp();
        }
    }

    /** Whether the caller is known to wait for the answer, so that all that is committed came before it gave up. */
    private boolean isWaiting() {
        if (!request.hasClientLeft()) {
            return !metLongStall();
        }
        return wasListening() && stalls.around(queuedNanos).isEmpty() && stalls.tick() - readNanos < HALF_CLOSED_NANOS;
    }

    /** Whether the caller has closed its connection, and is no longer waiting for all that this node can tell. */
    boolean hasCallerLeft() {
        return request.hasClientLeft() && (!request.closedWithRequest() || metLongStall());
    }

    /** A proxy may then have kept the connection of a caller who left. */
    private boolean metLongStall() {
        return stalls.around(queuedNanos).stream().anyMatch(Stalls.Stall::isLong);
    }

    private synchronized boolean wasListening() {
        if (wasListening == null) {
            wasListening = request.closedWithRequest() && request.provesListening();
        }
        return wasListening;
    }

    private static UnavailableException givenUp() {
        return new UnavailableException(
                "the caller has closed its connection, or this node stood still, so the edit may be older than one that it would undo");
    }

    private static UnavailableException starting() {
        return new UnavailableException("this node is starting");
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
            throw starting();
        }
        return named;
    }
}
