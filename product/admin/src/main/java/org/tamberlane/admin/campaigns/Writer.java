package org.tamberlane.admin.campaigns;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Fence;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.WriteOutcome;

/** Takes one call's changes to the log, under its fence. */
record Writer(Call call, Fence fence, Map<Shard, BulkGate> gates, boolean refusesSteep) {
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
            Function<Command, Result> submit,
            List<Change> changes,
            long key,
            boolean overtaken,
            boolean inPieces) {
        boolean yields = !fence.isEnforced() && yieldsForWantOfFences(changes, overtaken);
        List<CampaignWrite> writes = changes.stream()
                .map(change -> change.guarded(refusesSteep, yields))
                .map(write -> inPieces ? gate(shard).upload(write) : write)
                .toList();
        return outcomes(
                shard,
                submit.apply(
                        new EditCommand.Edit(call.actor(), writes).withKey(key).withFence(fence.at(shard))));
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
        if (position != null
                && change.loosensAnyOf(shard.read(
                        books -> books.state().setSince(change.after().id(), position)))) {
            throw Edit.withCurrent(Fence.refusal(), change.before());
        }
        return change;
    }

    /** Until the upgrade that brings fences, only a caller who waits may loosen anything. */
    private boolean yieldsForWantOfFences(List<Change> changes, boolean overtaken) {
        if (changes.stream().anyMatch(change -> change.loosensAnyOf(Merge.Part.ALL))) {
            fence.requireWaiting();
        }
        return !overtaken || !fence.isWaiting();
    }
}
