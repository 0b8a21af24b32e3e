package org.tamberlane.ledger.blocks;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The other replicas' copies of a shard's win log or history. */
public interface Copies {
    /** A peer's bytes from an offset, unchecked, and fewer than were asked for if it lacks some. Cancel them to give up. */
    record Range(String peer, long offset, int length, CompletableFuture<byte[]> bytes) {}

    /** Blocks from {@code offset}; or from later, if retention has removed those. Empty if no replica supplies any. */
    Optional<List<Block>> fetch(long offset) throws InterruptedException;

    /**
     * Asks the peer whose link has the most room, without waiting. Empty if none has any.
     *
     * @param isAwaited nothing can go on without it, so it needs no room
     */
    default Optional<Range> ask(long offset, int length, Set<String> notOf, boolean isAwaited) {
        return Optional.empty();
    }
}
