package org.tamberlane.admin.campaigns;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.tamberlane.admin.Shard;
import org.tamberlane.admin.campaigns.Change.Manner;
import org.tamberlane.admin.http.Sender;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Freshness;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.state.CampaignBook;

/** Takes one call's changes to the log, where they can commit only soon after their sender was last seen waiting. */
record Writer(Sender sender, boolean refusesSteep) {
    /** In ledger time, which stands still in an outage. It covers a replica's lag and the way from the furthest region. */
    private static final long FRESH_MILLIS = 1_000;

    /** A slow ledger gets longer with each attempt, up to the time that a commit is waited for. */
    private static final long MOST_FRESH_MILLIS = 10_000;

    /** Longer than Linux goes on sending what was written to a socket that has been closed. */
    private static final long RECENT_MILLIS = 120_000;

    String actor() {
        return sender.actor();
    }

    /**
     * Returns an outcome for each change.
     *
     * @param overtaken they have yielded to other writes once, and must not be kept out for ever
     */
    List<WriteOutcome> commit(
            Shard shard,
            BiFunction<Command, Runnable, Result> submit,
            List<Change> changes,
            long key,
            boolean overtaken) {
        boolean harmless = changes.stream().allMatch(Change::isHarmless);
        long seenMillis = shard.read(books -> books.state().timeline().ledgerMillis());
        long freshMillis = FRESH_MILLIS;
        for (long startNanos = System.nanoTime(); ; Editor.checkPatience(startNanos)) {
            Manner manner = manner(harmless, overtaken, () -> undoNothingRecent(shard, changes));
            var edit = new EditCommand.Edit(
                            actor(),
                            changes.stream()
                                    .map(change -> change.write(manner, refusesSteep))
                                    .toList())
                    .withKey(key);
            // One that can undo no cut is not kept waiting by a slow ledger.
            boolean undoesNoCut = harmless && manner != Manner.OVERRIDES;
            long allowedMillis = undoesNoCut ? MOST_FRESH_MILLIS : freshMillis;
            // Ledger time stands still without a leader, so it can't end the wait for one.
            Runnable beforeLateSend = undoesNoCut ? () -> {} : () -> sender.requireWaiting(harmless, () -> false);
            Result result = submit.apply(edit.with(new Freshness(seenMillis + allowedMillis)), beforeLateSend);
            if (!(result instanceof Result.Late late)) {
                return ((Result.Edited) result).outcomes();
            }
            seenMillis = late.ledgerMillis();
            long tookMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
            freshMillis = Math.min(freshMillis + 2 * tookMillis, MOST_FRESH_MILLIS);
        }
    }

    /** Throws if the changes must not go on. */
    private Manner manner(boolean harmless, boolean overtaken, BooleanSupplier undoNothingRecent) {
        if (overtaken && sender.isSurelyWaiting()) {
            return Manner.OVERRIDES;
        }
        sender.requireWaiting(harmless, undoNothingRecent);
        return overtaken && harmless ? Manner.TIGHTENS : Manner.YIELDS;
    }

    private static boolean undoNothingRecent(Shard shard, List<Change> changes) {
        if (!shard.hearsLeader()) {
            return false;
        }
        long startNanos = System.nanoTime();
        shard.catchUp();
        // Later edits may have waited for the same leader, and be just behind the read.
        if (Duration.ofNanos(System.nanoTime() - startNanos).toMillis() > FRESH_MILLIS) {
            return false;
        }
        return changes.stream().noneMatch(change -> {
            Set<Merge.Part> parts = change.parts();
            return shard.read(books -> {
                CampaignBook book =
                        books.state().campaignsById().get(change.after().id());
                long sinceMillis = books.state().timeline().ledgerMillis() - RECENT_MILLIS;
                return book != null
                        && (book.lastSet().anySince(parts, sinceMillis)
                                || (change.mayCreate() && book.lastSet().wasCreatedSince(sinceMillis)));
            });
        });
    }
}
