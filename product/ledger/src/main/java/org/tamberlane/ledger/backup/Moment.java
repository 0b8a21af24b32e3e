package org.tamberlane.ledger.backup;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.state.WallClock;
import org.tamberlane.ledger.shard.HostedShard;
import org.tamberlane.ledger.shard.ShardLeader;

/**
 * Every shard's books, with exactly the edits that had committed at one time, and all that was acknowledged before it.
 *
 * <p>Shards share no order, so that is shown afterwards. This node counts the edits that it has applied, notes the time, and
 * catches up. If the captured books have no further edit, none had committed by that time. If they have, it asks the leaders to
 * let edits wait, and tries again. A leader that doesn't can only cost another try.
 */
public record Moment(Instant time, List<ShardCopy> shards) implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(40);
    private static final Duration USUAL_LAG = Duration.ofMillis(WallClock.USUAL_LAG_MILLIS);
    private static final Duration CHECK = Duration.ofMillis(20);

    public static Moment capture(List<HostedShard> shards) throws InterruptedException {
        inEach(shards, HostedShard::catchUp);
        shards.forEach(HostedShard::requireEveryWin);
        long startNanos = System.nanoTime();
        Optional<Moment> moment = tryToCapture(shards);
        while (moment.isEmpty() && isWithin(PATIENCE, startNanos)) {
            moment = tryWhileEditsWait(shards);
            if (moment.isEmpty()) {
                Thread.sleep(ShardLeader.LONGEST_EDIT_PAUSE);
            }
        }
        return moment.orElseThrow(() ->
                        new UnavailableException("the shards were never all free of edits at one moment; try again"))
                .onceReachedBy(shards);
    }

    /** The books' own time moves once a second, and a backup claims no later one. */
    private Moment onceReachedBy(List<HostedShard> hosted) {
        long startNanos = System.nanoTime();
        while (true) {
            long reachedMillis = hosted.stream()
                    .mapToLong(shard ->
                            shard.books().withBooks(books -> books.reports().wallMillis()))
                    .reduce(time.toEpochMilli(), Math::min);
            if (reachedMillis == time.toEpochMilli() || !isWithin(USUAL_LAG, startNanos)) {
                return new Moment(Instant.ofEpochMilli(reachedMillis), shards);
            }
            LockSupport.parkNanos(CHECK.toNanos());
        }
    }

    @Override
    public void close() {
        shards.forEach(ShardCopy::close);
    }

    private static Optional<Moment> tryWhileEditsWait(List<HostedShard> shards) {
        try {
            inEach(shards, shard -> shard.pauseEdits(true));
            long startNanos = System.nanoTime();
            Optional<Moment> moment;
            do {
                moment = tryToCapture(shards);
            } while (moment.isEmpty() && isWithin(ShardLeader.LONGEST_EDIT_PAUSE, startNanos));
            return moment;
        } finally {
            shards.forEach(shard -> Thread.startVirtualThread(() -> shard.pauseEdits(false)));
        }
    }

    private static Optional<Moment> tryToCapture(List<HostedShard> shards) {
        List<Long> edits = editsIn(shards);
        // This node's clock may be ahead of the median, which is what the books go by.
        Instant time = Instant.ofEpochMilli(shards.stream()
                .mapToLong(shard ->
                        shard.read(books -> books.state().timeline().wallClock().nowMillis()))
                .reduce(System.currentTimeMillis(), Math::min));
        inEach(shards, HostedShard::catchUp);
        // A sole shard is always at one moment, so its edits need never wait.
        boolean isSole = shards.size() == 1;
        if (!isSole && !edits.equals(editsIn(shards))) {
            return Optional.empty();
        }
        var moment = new Moment(time, new ArrayList<>());
        boolean isOne = false;
        try {
            shards.forEach(shard -> moment.shards.add(new ShardCopy(shard)));
            isOne = isSole
                    || edits.equals(moment.shards.stream().map(ShardCopy::edits).toList());
            return isOne ? Optional.of(moment) : Optional.empty();
        } finally {
            if (!isOne) {
                moment.close();
            }
        }
    }

    private static List<Long> editsIn(List<HostedShard> shards) {
        return shards.stream().map(shard -> shard.books().editsApplied()).toList();
    }

    private static boolean isWithin(Duration time, long startNanos) {
        return System.nanoTime() - startNanos < time.toNanos();
    }

    /** Side by side, as each takes a round trip to a leader. */
    private static void inEach(List<HostedShard> shards, Consumer<HostedShard> action) {
        try {
            CompletableFuture.allOf(shards.stream()
                            .map(shard ->
                                    CompletableFuture.runAsync(() -> action.accept(shard), Thread::startVirtualThread))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
