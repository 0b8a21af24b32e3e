package org.tamberlane.admin.campaigns;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.tamberlane.admin.Shard;
import org.tamberlane.admin.campaigns.Change.Manner;
import org.tamberlane.admin.http.Sender;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Freshness;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.WriteOutcome;

/** Takes one call's changes to the log, where they can commit only soon after their sender was last seen waiting. */
record Writer(Sender sender, boolean refusesSteep) {
    /** In ledger time, which stands still in an outage. It covers a replica's lag and the way from the furthest region. */
    private static final long FRESH_MILLIS = 1_000;

    /** A slow ledger gets longer with each attempt, up to the time that a commit is waited for. */
    private static final long MOST_FRESH_MILLIS = 10_000;

    String actor() {
        return sender.actor();
    }

    /**
     * Returns an outcome for each change.
     *
     * @param overtaken they have yielded to other writes once, and must not be kept out for ever
     */
    List<WriteOutcome> commit(
            Shard shard, Function<Command, Result> submit, List<Change> changes, long key, boolean overtaken) {
        boolean harmless = changes.stream().allMatch(Change::isHarmless);
        long seenMillis = shard.read(books -> books.state().timeline().ledgerMillis());
        long freshMillis = FRESH_MILLIS;
        for (long startNanos = System.nanoTime(); ; Editor.checkPatience(startNanos)) {
            Manner manner = manner(harmless, overtaken);
            var edit = new Command.Edit(
                            actor(),
                            changes.stream()
                                    .map(change -> change.write(manner, refusesSteep))
                                    .toList())
                    .withKey(key);
            // One that can undo no cut is not kept waiting by a slow ledger.
            long allowedMillis = harmless && manner != Manner.OVERRIDES ? MOST_FRESH_MILLIS : freshMillis;
            Result result = submit.apply(edit.with(new Freshness(seenMillis + allowedMillis)));
            if (!(result instanceof Result.Late late)) {
                return ((Result.Edited) result).outcomes();
            }
            seenMillis = late.ledgerMillis();
            long tookMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
            freshMillis = Math.min(freshMillis + 2 * tookMillis, MOST_FRESH_MILLIS);
        }
    }

    /** Throws if the changes must not go on. */
    private Manner manner(boolean harmless, boolean overtaken) {
        if (overtaken && sender.isSurelyWaiting()) {
            return Manner.OVERRIDES;
        }
        sender.requireWaiting(harmless);
        return overtaken && harmless ? Manner.TIGHTENS : Manner.YIELDS;
    }
}
