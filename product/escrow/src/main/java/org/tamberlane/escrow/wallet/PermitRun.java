package org.tamberlane.escrow.wallet;

import java.util.List;
import java.util.function.Function;

/** A wallet's latest run of permits with no gap between them. One thread extends it, and any may read it. */
final class PermitRun {
    private volatile long fromNanos;
    private volatile long untilNanos;

    /** The end of what the leader's replies alone have permitted. Votes extend a permit, but bring no rates. */
    private volatile long heardUntilNanos;

    PermitRun(long nowNanos) {
        fromNanos = nowNanos;
        untilNanos = nowNanos;
        heardUntilNanos = nowNanos;
    }

    void hearLeader(long loggedUntilNanos) {
        if (loggedUntilNanos - heardUntilNanos > 0) {
            heardUntilNanos = loggedUntilNanos;
        }
    }

    /** Call it before the permit is used. */
    void extend(long permitUntilNanos, long nowNanos) {
        if (permitUntilNanos - nowNanos > 0 && permitUntilNanos - untilNanos > 0) {
            if (nowNanos - untilNanos > 0) {
                fromNanos = nowNanos;
            }
            untilNanos = permitUntilNanos;
        }
    }

    /** Whether some shard's run reaches from the last word of the first shard's leader to the start of every other run. */
    static <T> boolean reachesFromFirst(List<T> shards, Function<T, PermitRun> runOf) {
        PermitRun first = runOf.apply(shards.getFirst());
        long latestFromNanos = first.fromNanos;
        for (int shard = 1; shard < shards.size(); shard++) {
            latestFromNanos += Math.max(0, runOf.apply(shards.get(shard)).fromNanos - latestFromNanos);
        }
        for (int shard = 0; shard < shards.size(); shard++) {
            PermitRun run = runOf.apply(shards.get(shard));
            if (run.untilNanos - latestFromNanos >= 0 && first.heardUntilNanos - run.fromNanos >= 0) {
                return true;
            }
        }
        return false;
    }
}
