package org.tamberlane.books.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.Guard;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.released.UnfencedEdits;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.wire.Format;

/** Applies an admin's edits to the campaigns, merging each patch with whatever was ordered before it. */
record CampaignEdits(
        Timeline timeline,
        CampaignTable campaigns,
        EditOrder order,
        Marks marks,
        Uploads uploads,
        ModelTable models,
        RecentFiles files) {
    Result apply(EditCommand.Edit edit) {
        if (UnfencedEdits.isLate(edit, timeline.format(), timeline.ledgerMillis())) {
            return new Result.Late(timeline.ledgerMillis());
        }
        campaigns.zones.learn(edit.zones());
        List<WriteOutcome> written = new ArrayList<>();
        for (CampaignWrite logged : edit.writes()) {
            CampaignWrite write = uploads.complete(logged);
            written.add(
                    write == null
                            ? new WriteOutcome(WriteOutcome.Kind.STALE, CampaignWrite.ABSENT)
                            : files.once(edit.rows(), written.size(), () -> marked(write, write(edit, write))));
        }
        if (written.size() > 1) {
            // Only a single write's answer shows the campaign. A batch's could come to gigabytes.
            written.replaceAll(outcome -> outcome.with(null));
        }
        return new Result.Edited(written, order.position());
    }

    Result apply(EditCommand.Reaffirm command) {
        List<WriteOutcome> outcomes = new ArrayList<>();
        for (int number : command.campaigns()) {
            outcomes.add(files.once(command.rows(), outcomes.size(), () -> reaffirm(command, number)));
        }
        return new Result.Edited(outcomes, order.position());
    }

    Result apply(EditCommand.Delete command) {
        CampaignBook book = campaigns.byId().get(command.id());
        WriteOutcome.Kind kind = WriteOutcome.Kind.STALE;
        if (book != null
                && !book.isDeleted()
                && (command.version() == CampaignWrite.ANY_VERSION || command.version() == book.terms.version())
                && campaigns.whyNotDeletable(book).isEmpty()) {
            campaigns.delete(command.actor(), book);
            marks.set(book.number(), Merge.Part.ALL, true);
            kind = WriteOutcome.Kind.UPDATED;
        }
        return new Result.Edited(List.of(new WriteOutcome(kind, CampaignWrite.ABSENT)), order.position());
    }

    /** The answer to a single write that was applied before shows the campaign as it is now. */
    Result repeated(EditCommand.Edit edit, Result earlier) {
        if (!(earlier instanceof Result.Edited(List<WriteOutcome> outcomes, var _))) {
            return earlier;
        }
        CampaignBook book = edit.writes().size() == 1
                ? campaigns.byId().get(edit.writes().getFirst().campaign().id())
                : null;
        return new Result.Edited(
                book == null ? outcomes : List.of(outcomes.getFirst().with(book.packed())), order.position());
    }

    private WriteOutcome reaffirm(EditCommand.Reaffirm command, int number) {
        CampaignBook book = campaigns.get(number);
        boolean stands = book != null && !marks.changedSince(number, command.seen());
        if (stands) {
            marks.set(number, command.parts(), false);
        }
        return new WriteOutcome(
                stands ? WriteOutcome.Kind.UNCHANGED : WriteOutcome.Kind.STALE,
                book == null ? CampaignWrite.ABSENT : book.terms.version());
    }

    private WriteOutcome write(EditCommand.Edit edit, CampaignWrite write) {
        Merge merge = write.merge();
        CampaignBook book = campaigns.byId().get(write.campaign().id());
        if (book == null) {
            return merge == null && !models.bars(null, write.campaign())
                    ? campaigns.write(edit.actor(), write)
                    : new WriteOutcome(WriteOutcome.Kind.STALE, CampaignWrite.ABSENT);
        }
        if (book.isDeleted()) {
            return new WriteOutcome(WriteOutcome.Kind.DELETED, CampaignWrite.ABSENT);
        }
        PackedCampaign before = book.packed();
        PackedCampaign wanted = merge == null ? write.campaign() : merge.onto(before, write);
        if (wanted == null) {
            return new WriteOutcome(WriteOutcome.Kind.STALE, before.version());
        }
        Guard guard = write.guard();
        if ((guard != null && !guard.allows(before, wanted))
                || hasLostItsBasis(edit, write, book, wanted)
                || UnfencedEdits.mustYield(write, before, wanted)
                || models.bars(before, wanted)) {
            return new WriteOutcome(WriteOutcome.Kind.STALE, before.version(), before);
        }
        // A whole campaign of another version is refused as stale, and may loosen nothing once it is planned again.
        boolean isCurrent = merge != null
                || write.basedOnVersion() == CampaignWrite.ANY_VERSION
                || write.basedOnVersion() == before.version();
        EditPosition fence = edit.fenceAt(timeline.ledgerMillis());
        if (isCurrent
                && fence != null
                && !Merge.loosened(marks.setSince(book.number(), fence), before, wanted, timeline.format())
                        .isEmpty()) {
            return new WriteOutcome(WriteOutcome.Kind.FENCED, before.version(), before);
        }
        if (merge == null) {
            return campaigns.write(edit.actor(), write);
        }
        WriteOutcome outcome = campaigns.write(edit.actor(), new CampaignWrite(wanted, before.version()));
        return write.basedOnVersion() == before.version() ? outcome : outcome.with(book.packed());
    }

    /** Whether other writes have changed what its plan relied on, beyond its limits and the parts that it merges. */
    private boolean hasLostItsBasis(
            EditCommand.Edit edit, CampaignWrite write, CampaignBook book, PackedCampaign wanted) {
        Guard guard = write.guard();
        if (guard == null || timeline.format() < Format.PLANNED_VERSIONS) {
            return false;
        }
        PackedCampaign stored = book.packed();
        Merge merge = write.merge();
        EditPosition fence = Objects.requireNonNullElse(edit.fence(), EditPosition.UNKNOWN);
        boolean renames = !stored.outline().naming().equals(wanted.outline().naming());
        return !guard.kept().agreeIn(stored, write.campaign())
                || (merge != null && merge.passesTheirPrice(stored, wanted))
                || (guard.refusesOvertaken()
                        && marks.isOvertaken(book.number(), guard.named(), renames, fence)
                        && !wanted.sameSettings(stored));
    }

    private WriteOutcome marked(CampaignWrite write, WriteOutcome outcome) {
        CampaignBook book = campaigns.byId().get(write.campaign().id());
        if (book != null && outcome.stored()) {
            marks.set(book.number(), write.named(), outcome.kind() != WriteOutcome.Kind.UNCHANGED);
        }
        return outcome;
    }
}
