package org.tamberlane.ledger;

import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.books.state.Timeline;
import org.tamberlane.books.state.WallClock;
import org.tamberlane.escrow.Terms;
import org.tamberlane.ledger.shard.HostedShard;

/** Sets every shard's time by the ledger nodes' wall clocks, on an operator's word. */
final class TimeConfirmation {
    private static final long OWN_SKEW_MILLIS = 10_000;

    private static final long PATIENCE_MILLIS = 3_000;
    private static final long POLL_MILLIS = 50;

    private TimeConfirmation() {}

    /** Changes nothing unless every shard can be set. Safe to repeat. Returns the time that was accepted, once no bid can be
     * made by the earlier one. */
    static Instant confirm(List<HostedShard> shards, boolean mayGoBack) throws InterruptedException {
        for (HostedShard shard : shards) {
            var _ = clocksMillis(shard, mayGoBack);
        }
        long millis = 0;
        boolean outdatesPermits = false;
        for (HostedShard shard : shards) {
            millis = clocksMillis(shard, mayGoBack);
            long confirmedMillis = millis;
            outdatesPermits |= shard.read(books -> outdatesPermits(books.state(), confirmedMillis));
            var _ = shard.submit(new TimeCommand.ConfirmTime(millis));
            shard.catchUp();
            if (!shard.read(books -> books.state().timeline().wallClock().shows(confirmedMillis))) {
                throw new UnavailableException(
                        "shard " + shard.books().shard() + ": the clocks changed, or fell silent, meanwhile");
            }
        }
        if (outdatesPermits) {
            Thread.sleep(Terms.BROKER_PERMIT_MILLIS + Terms.PERMIT_MILLIS);
        }
        return Instant.ofEpochMilli(millis);
    }

    /** Bidders date their bids by the time that came with their permits. Books that await the time give none. */
    private static boolean outdatesPermits(ShardState state, long confirmedMillis) {
        Timeline timeline = state.timeline();
        return !timeline.wallClock().awaitsTime()
                && !state.leases().isEmpty()
                && Math.abs(confirmedMillis - timeline.wallMillis()) > WallClock.USUAL_LAG_MILLIS;
    }

    private static long clocksMillis(HostedShard shard, boolean mayGoBack) throws InterruptedException {
        shard.catchUp();
        String name = "shard " + shard.books().shard();
        long millis = awaitCurrentClocks(shard, name);
        if (!mayGoBack
                && shard.read(books -> books.state().timeline().wallClock().isPast(millis))) {
            throw new Problem(
                    Problem.Status.CONFLICT,
                    "%s has reached %s, and the clocks show %s; if they are right, add --back"
                            .formatted(
                                    name,
                                    Instant.ofEpochMilli(
                                            shard.read(books -> books.reports().wallMillis())),
                                    Instant.ofEpochMilli(millis)));
        }
        return millis;
    }

    /** Just after an outage or a correction, the books have the reports from before it. This node's clock tells. */
    private static long awaitCurrentClocks(HostedShard shard, String name) throws InterruptedException {
        for (long waited = 0; ; waited += POLL_MILLIS) {
            OptionalLong clocks =
                    shard.read(books -> books.state().timeline().wallClock().clocksMillis());
            if (clocks.isPresent() && Math.abs(clocks.getAsLong() - System.currentTimeMillis()) <= OWN_SKEW_MILLIS) {
                return clocks.getAsLong();
            }
            if (waited >= PATIENCE_MILLIS) {
                throw new UnavailableException(
                        clocks.isEmpty()
                                ? name + ": no majority of the ledger nodes' clocks agrees within a minute"
                                : "%s: most clocks show %s, and this node's shows %s; correct it, or ask another node"
                                        .formatted(name, Instant.ofEpochMilli(clocks.getAsLong()), Instant.now()));
            }
            Thread.sleep(POLL_MILLIS);
        }
    }
}
