package org.tamberlane.books.state;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Freshness;
import org.tamberlane.books.command.Guard;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.wire.Format;

/** Applies an admin's edits to the campaigns, merging each patch with whatever was ordered before it. */
record CampaignEdits(Timeline timeline, CampaignTable campaigns) {
    Result apply(EditCommand.Edit edit) {
        Freshness freshness = isOrdered() ? edit.freshness() : Freshness.ANY;
        if (timeline.ledgerMillis() > freshness.untilMillis()) {
            return new Result.Late(timeline.ledgerMillis());
        }
        campaigns.zones.learn(edit.zones());
        List<WriteOutcome> written = new ArrayList<>();
        edit.writes().forEach(write -> written.add(noted(write, write(edit.actor(), write))));
        if (written.size() > 1) {
            // Only a single write's answer shows the campaign. A batch's could come to gigabytes.
            written.replaceAll(outcome -> outcome.with(null));
        }
        return new Result.Edited(written);
    }

    /** The answer to a single write that was applied before shows the campaign as it is now. */
    Result repeated(EditCommand.Edit edit, Result earlier) {
        CampaignBook book = edit.writes().size() == 1
                ? campaigns.byId().get(edit.writes().getFirst().campaign().id())
                : null;
        return book != null && earlier instanceof Result.Edited(List<WriteOutcome> outcomes)
                ? new Result.Edited(List.of(outcomes.getFirst().with(book.packed())))
                : earlier;
    }

    private WriteOutcome write(String actor, CampaignWrite write) {
        Merge merge = write.merge();
        CampaignBook book = campaigns.byId().get(write.campaign().id());
        if (book == null) {
            return merge == null
                    ? campaigns.write(actor, write)
                    : new WriteOutcome(WriteOutcome.Kind.STALE, CampaignWrite.ABSENT);
        }
        PackedCampaign before = book.packed();
        PackedCampaign wanted = merge == null ? write.campaign() : merge.onto(before, write);
        if (wanted == null) {
            return new WriteOutcome(WriteOutcome.Kind.STALE, before.version());
        }
        Guard guard = write.guard();
        if (guard != null && isOrdered() && !guard.allows(write.basedOnVersion(), before, wanted)) {
            return new WriteOutcome(WriteOutcome.Kind.STALE, before.version(), before);
        }
        if (merge == null) {
            return campaigns.write(actor, write);
        }
        WriteOutcome outcome = campaigns.write(actor, new CampaignWrite(wanted, before.version()));
        return write.basedOnVersion() == before.version() ? outcome : outcome.with(book.packed());
    }

    /** A read counts as setting everything, as it may be all that is logged of an edit that changes nothing. */
    private WriteOutcome noted(CampaignWrite write, WriteOutcome outcome) {
        CampaignBook book = campaigns.byId().get(write.campaign().id());
        if (book == null || !outcome.stored()) {
            return outcome;
        }
        Merge merge = write.merge();
        if (outcome.kind() == WriteOutcome.Kind.CREATED) {
            book.lastSet().noteCreation();
        } else {
            book.lastSet()
                    .note(
                            merge == null || write.isRead() ? EnumSet.allOf(Merge.Part.class) : merge.parts(),
                            timeline.ledgerMillis());
        }
        return outcome;
    }

    private boolean isOrdered() {
        return timeline.format() >= Format.ORDERED_EDITS;
    }
}
