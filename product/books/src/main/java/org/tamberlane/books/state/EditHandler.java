package org.tamberlane.books.state;

import java.util.List;
import java.util.Objects;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.wins.WinSink;

/** Applies admins' edits and turns of the stop switch. */
final class EditHandler {
    private final CampaignTable campaigns;
    private final RateEdits rates;
    private final Outcomes outcomes;
    private final Switches switches;
    private final RecentEdits recentEdits;
    private final RecentFiles recentFiles;
    private final Uploads uploads;
    private final ModelTable models;
    private final CampaignEdits edits;

    EditHandler(ShardState state) {
        campaigns = state.campaigns;
        rates = state.rateEdits;
        outcomes = state.outcomes;
        switches = state.switches;
        recentEdits = state.recentEdits;
        recentFiles = state.recentFiles;
        uploads = state.uploads;
        models = state.models;
        edits = new CampaignEdits(
                state.timeline, campaigns, state.editOrder, state.campaignMarks, uploads, models, recentFiles);
    }

    Result apply(EditCommand command, WinSink winLog) {
        uploads.forgetIdle();
        recentFiles.forgetOld();
        return switch (command) {
            case EditCommand.Edit edit ->
                recentEdits.once(
                        edit.key(), edit.attempt(), () -> edit(edit, winLog), earlier -> edits.repeated(edit, earlier));
            case EditCommand.Piece piece -> {
                uploads.add(piece);
                yield Result.DONE;
            }
            case EditCommand.PutModel put -> recentEdits.once(put.key(), () -> models.apply(put), earlier -> earlier);
            case EditCommand.GuardModel guard -> models.apply(guard);
            case EditCommand.Delete delete ->
                recentEdits.once(delete.key(), delete.attempt(), () -> edits.apply(delete), earlier -> earlier);
            case EditCommand.Reaffirm reaffirm -> edits.apply(reaffirm);
            case EditCommand.Switch flip -> switches.turn(flip);
            case EditCommand.SetRates set -> recentEdits.once(set.key(), () -> rates.apply(set), earlier -> earlier);
            case EditCommand.CopyTurns copy -> switches.copy(copy.turns());
        };
    }

    /** After a restore at format 6, a raise pays for the wins that are owed before any of it can be granted. */
    private Result edit(EditCommand.Edit edit, WinSink winLog) {
        Result result = edits.apply(edit);
        if (result instanceof Result.Edited(List<WriteOutcome> written, var _)) {
            for (int i = 0; i < written.size(); i++) {
                if (written.get(i).kind() == WriteOutcome.Kind.UPDATED) {
                    String id = edit.writes().get(i).campaign().id();
                    outcomes.restoreWriteOffs.chargeOwed(
                            Objects.requireNonNull(campaigns.byId().get(id)), winLog);
                }
            }
        }
        return result;
    }
}
