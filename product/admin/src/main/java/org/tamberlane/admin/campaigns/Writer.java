package org.tamberlane.admin.campaigns;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Fence;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.campaign.codec.PackedCampaign;

/** Takes one call's changes to the log, under its fence. */
record Writer(Shards shards, Call call, Fence fence, Map<Shard, BulkGate> gates, boolean refusesSteep) {
    /** After so many refusals a write gets a grace, so that no stream of edits keeps a waiting caller's out. */
    private static final int REFUSALS_BEFORE_GRACE = 2;

    /** In ledger time. It doubles with each refusal, so it ends at under twice the least that lets the write through. */
    private static final long FIRST_GRACE_MILLIS = 250;

    /** Without fences, each write that may loosen has this. It covers a replica's lag and the way from the furthest region. */
    private static final long UNFENCED_GRACE_MILLIS = 1_000;

    private static final int MOST_DOUBLINGS = 5;

    BulkGate gate(Shard shard) {
        return Objects.requireNonNull(gates.get(shard));
    }

    /** Whether a campaign of this size must go ahead of its write. Only the formats that have fences take pieces. */
    boolean needsPieces(Shard shard, int bytes) {
        return fence.isEnforced() && !gate(shard).takesWhole(bytes);
    }

    /**
     * Returns an outcome for each change.
     *
     * @param overtaken the books have refused them once, for another write that came between
     */
    List<WriteOutcome> commit(
            Shard shard,
            BiFunction<Command, Runnable, Result> submit,
            List<Change> changes,
            long key,
            boolean overtaken,
            boolean inPieces) {
        boolean yields = !fence.isEnforced() && (!overtaken || !fence.isWaiting());
        List<CampaignWrite> writes = changes.stream()
                .map(change -> change.guarded(refusesSteep, yields))
                .map(write -> inPieces ? gate(shard).upload(write) : write)
                .toList();
        var edit = new EditCommand.Edit(call.actor(), writes).withKey(key).withFence(fence.at(shard));
        int doublings = fence.refusals() - REFUSALS_BEFORE_GRACE;
        boolean needsGrace = fence.isEnforced()
                ? doublings >= 0
                : !yields || changes.stream().anyMatch(change -> change.loosensAnyOf(Merge.Part.ALL));
        List<WriteOutcome> outcomes = outcomes(
                shard,
                needsGrace
                        ? submitWithGrace(shard, submit, edit, Math.max(doublings, 0))
                        : submit.apply(edit, () -> {}));
        new ModelBars(shards)
                .liftFor(
                        shard,
                        IntStream.range(0, Math.min(changes.size(), outcomes.size()))
                                .filter(i -> outcomes.get(i).kind() == WriteOutcome.Kind.STALE)
                                .mapToObj(changes::get)
                                .toList());
        return outcomes;
    }

    /** The edit overrides other writes only if it commits soon after its caller was seen to wait. */
    private Result submitWithGrace(
            Shard shard, BiFunction<Command, Runnable, Result> submit, EditCommand.Edit edit, int doublings) {
        long firstMillis = fence.isEnforced() ? FIRST_GRACE_MILLIS : UNFENCED_GRACE_MILLIS;
        long graceMillis = firstMillis << Math.min(doublings, MOST_DOUBLINGS);
        long seenMillis = shard.read(books -> books.state().timeline().ledgerMillis());
        for (long start = System.nanoTime(); ; Editor.checkPatience(start)) {
            fence.requireWaiting();
            // Ledger time stands still without a leader, so it can't end the wait for one.
            Result result = submit.apply(edit.lateAfter(seenMillis + graceMillis), fence::requireWaiting);
            if (!(result instanceof Result.Late(long ledgerMillis))) {
                return result;
            }
            seenMillis = ledgerMillis;
            graceMillis = Math.min(2 * graceMillis, FIRST_GRACE_MILLIS << MOST_DOUBLINGS);
        }
    }

    /** Of an edit that this call made, which its answer then comes after. */
    List<WriteOutcome> outcomes(Shard shard, Result result) {
        var edited = (Result.Edited) result;
        call.seen().note(shard, edited.position());
        return edited.outcomes();
    }

    /** Throws if a named fence would refuse the change, as far as this replica knows. */
    Change requireUnfenced(Shard shard, Change change) {
        EditPosition position = fence.isNamed() ? fence.at(shard) : null;
        if (position != null && change.loosensAnyOf(shard.read(books -> setSince(books, change, position)))) {
            throw Edit.withCurrent(Fence.refusal(), change.before());
        }
        return change;
    }

    /** None if the campaign has changed since the plan, whose values would then be judged by another version's marks. */
    private static Set<Merge.Part> setSince(Books books, Change change, EditPosition position) {
        PackedCampaign before = change.before();
        boolean isCurrent = before != null
                && books.reports()
                        .packedCampaign(before.id())
                        .filter(now -> now.version() == before.version())
                        .isPresent();
        return isCurrent ? books.state().setSince(change.after().id(), position) : Set.of();
    }
}
