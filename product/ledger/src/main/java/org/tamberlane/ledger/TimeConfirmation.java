package org.tamberlane.ledger;

import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import org.tamberlane.admin.UnavailableException;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.state.Timeline;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.ledger.shard.HostedShard;

/** Sets every shard's time by the ledger nodes' wall clocks, on an operator's word. */
final class TimeConfirmation {
    private static final long OWN_SKEW_MILLIS = 10_000;

    private TimeConfirmation() {}

    /** Changes nothing unless every shard can be set. Safe to repeat. Returns the time that was accepted. */
    static Instant confirm(List<HostedShard> shards, boolean mayGoBack) {
        shards.forEach(shard -> clocksMillis(shard, mayGoBack));
        long millis = 0;
        for (HostedShard shard : shards) {
            millis = clocksMillis(shard, mayGoBack);
            var _ = shard.submit(new TimeCommand.ConfirmTime(millis));
            shard.catchUp();
            long confirmedMillis = millis;
            if (!shard.read(books -> books.state().timeline().wallClock().shows(confirmedMillis))) {
                throw new UnavailableException(
                        "shard " + shard.books().shard() + ": the clocks changed, or fell silent, meanwhile");
            }
        }
        return Instant.ofEpochMilli(millis);
    }

    private static long clocksMillis(HostedShard shard, boolean mayGoBack) {
        shard.catchUp();
        String name = "shard " + shard.books().shard();
        return shard.read(books -> {
            Timeline timeline = books.state().timeline();
            if (timeline.format() < Format.STEADY_TIME) {
                throw new Problem(
                        Problem.Status.CONFLICT,
                        name + " follows the clocks without being told, until `ledger upgrade`");
            }
            OptionalLong clocks = timeline.wallClock().clocksMillis();
            if (clocks.isEmpty()) {
                throw new UnavailableException(
                        name + ": no majority of the ledger nodes' clocks agrees within a minute");
            }
            // Just after an outage, the reports in the books may be those from before it.
            if (Math.abs(clocks.getAsLong() - System.currentTimeMillis()) > OWN_SKEW_MILLIS) {
                throw new UnavailableException("%s: most clocks last showed %s, and this node's shows %s"
                        .formatted(name, Instant.ofEpochMilli(clocks.getAsLong()), Instant.now()));
            }
            if (!mayGoBack && timeline.wallClock().isPast(clocks.getAsLong())) {
                throw new Problem(
                        Problem.Status.CONFLICT,
                        "%s has reached %s, and the clocks show %s; if they are right, add --back"
                                .formatted(
                                        name,
                                        Instant.ofEpochMilli(timeline.wallMillis()),
                                        Instant.ofEpochMilli(clocks.getAsLong())));
            }
            return clocks.getAsLong();
        });
    }
}
