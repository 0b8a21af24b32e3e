package org.tamberlane.books.released;

import java.util.Collections;
import java.util.Set;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Guard;
import org.tamberlane.books.command.Limits;
import org.tamberlane.books.command.Merge;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.wire.Format;

/** What kept a late write from undoing a newer one in format 6, which has no fences. */
public final class UnfencedEdits {
    private UnfencedEdits() {}

    /** Such an edit can also be logged just after the upgrade. */
    public static boolean isLate(EditCommand.Edit edit, int format, long ledgerMillis) {
        return format >= Format.ORDERED_EDITS && edit.fence() == null && ledgerMillis > edit.lateAfterMillis();
    }

    /** Whether a write that yields would loosen a limit that may have been set since it was planned. */
    public static boolean mustYield(CampaignWrite write, PackedCampaign stored, PackedCampaign wanted) {
        Guard guard = write.guard();
        if (guard == null || !guard.yields()) {
            return false;
        }
        Limits before = Limits.of(stored);
        // Two writes can change a setting and put it back.
        Set<Merge.Part> mayBeSet =
                stored.version() - write.basedOnVersion() > 1 ? Merge.Part.ALL : before.otherThan(guard.seen());
        return !Collections.disjoint(mayBeSet, Limits.of(wanted).looserThan(before));
    }
}
