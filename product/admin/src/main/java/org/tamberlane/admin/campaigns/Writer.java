package org.tamberlane.admin.campaigns;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.ConditionalWrite;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.FileRows;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.wire.Format;

/** Takes one call's changes to the log, under its fence. */
record Writer(Shards shards, Call call, Map<Shard, BulkGate> gates, boolean refusesSteep) {
    BulkGate gate(Shard shard) {
        return Objects.requireNonNull(gates.get(shard));
    }

    /** Whether a campaign of this size must go ahead of its write. */
    boolean needsPieces(Shard shard, int bytes) {
        return !gate(shard).takesWhole(bytes);
    }

    /** Returns an outcome for each change. */
    List<WriteOutcome> commit(
            Shard shard,
            Function<Command, Result> submit,
            List<Change> changes,
            long key,
            FileRows rows,
            boolean inPieces) {
        List<CampaignWrite> writes = changes.stream()
                .map(change -> change.guarded(refusesSteep))
                .map(write -> inPieces ? gate(shard).upload(write) : write)
                .toList();
        var edit = new EditCommand.Edit(call.actor(), writes)
                .withKey(key)
                .withRows(rows)
                .withFence(call.write().fenceAt(shard));
        List<WriteOutcome> outcomes = outcomes(shard, submit.apply(edit));
        new ModelBars(shards)
                .liftFor(
                        shard,
                        IntStream.range(0, Math.min(changes.size(), outcomes.size()))
                                .filter(i -> outcomes.get(i).kind() == WriteOutcome.Kind.STALE)
                                .mapToObj(changes::get)
                                .toList());
        return outcomes;
    }

    /** The field in which other writes have overtaken this change since it was sent under that fence. */
    String contestedField(Change change, EditPosition fence) {
        String id = change.after().id();
        Shard shard = shards.of(id);
        shard.catchUpOrRefuse();
        PackedCampaign stored =
                shard.read(books -> books.reports().packedCampaign(id)).orElse(change.after());
        // The stored one also differs in fields that only the others have changed.
        PackedCampaign before = change.before() == null || change.kind() == Change.Kind.NONE ? stored : change.before();
        return Difference.contestedField(
                Difference.between(before.unpack(), change.after().unpack()).stream()
                        .filter(each -> call.advertisers().maySee(each.field()))
                        .toList(),
                Merge.loosened(change.named(), stored, change.after(), Format.NEWEST),
                shard.read(books -> books.state().setSince(id, fence)));
    }

    /** Of an edit that this call made, which its answer then comes after. */
    List<WriteOutcome> outcomes(Shard shard, Result result) {
        var edited = (Result.Edited) result;
        call.seen().note(shard, edited.position());
        return edited.outcomes();
    }

    /** Throws if a named fence would refuse the change, as far as this replica knows. */
    Change requireUnfenced(Shard shard, Change change) {
        EditPosition position = call.write().hasNamedFence() ? call.write().fenceAt(shard) : null;
        if (position != null && change.loosensAnyOf(shard.read(books -> setSince(books, change, position)))) {
            throw Edit.withCurrent(ConditionalWrite.behindItsFence(), change.before());
        }
        return change;
    }

    /** For a caller who has shown this change to a user: throws if any part that it names was set since the fence. */
    void requireAsPreviewed(Shard shard, Change change) {
        EditPosition position = call.write().fenceAt(shard);
        if (change.kind() != Change.Kind.NONE && shard.read(books -> isOvertaken(books, change, position))) {
            throw Edit.withCurrent(ConditionalWrite.overtaken(), change.before());
        }
    }

    private static boolean isOvertaken(Books books, Change change, EditPosition position) {
        PackedCampaign before = change.before();
        boolean renames = before != null
                && !before.outline().naming().equals(change.after().outline().naming());
        return books.state().isOvertaken(change.after().id(), change.named(), renames, position);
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
