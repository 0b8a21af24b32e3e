package org.tamberlane.books.leader;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Guard;
import org.tamberlane.books.command.Limits;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Turn;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.CampaignNumbers;
import org.tamberlane.books.state.GroupBook;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.message.GroupKeys;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.quorum.EditScope;

/**
 * The embargo that an admin's command needs. Permits come from a majority's votes, so a change that could forbid a bid is
 * in force within a permit only if a majority is told of it.
 */
public final class EmbargoPlan {
    private EmbargoPlan() {}

    public static EditScope scopeOf(Command command, CampaignNumbers numbers) {
        return switch (command) {
            case EditCommand.Switch turn when turn.stopped() -> EditScope.stopSwitch(turn.applyTo(Stops.NONE));
            case EditCommand.CopyTurns copy
            when copy.turns().stream().anyMatch(Turn::stopped) ->
                EditScope.stopSwitch(copy.turns().stream()
                        .map(turn -> turn.applyTo(Stops.NONE))
                        .reduce(Stops.NONE, Stops::and));
            case EditCommand.Edit edit
            when edit.writes().size() == 1 ->
                numbers.scopeOf(edit.writes().getFirst().campaign().id());
            case EditCommand.Edit edit ->
                edit.writes().stream().allMatch(write -> write.basedOnVersion() == CampaignWrite.ABSENT)
                        ? EditScope.BULK_CREATION
                        : EditScope.BULK;
            case GroupCommand.Write write -> scopeOf(write.group().id());
            case GroupCommand.Copy _ -> EditScope.BULK;
            default -> EditScope.NOTHING;
        };
    }

    public static EditScope scopeOf(GroupId id) {
        return EditScope.group(
                id.kind() == GroupId.Kind.ORDER ? GroupKeys.ofOrder(id.name()) : GroupKeys.ofAdvertiser(id.name()));
    }

    /** Whether it stops anything, lowers a budget or narrows an offer, or may do so for all that these books know. */
    public static boolean mayCut(Command command, ShardState state) {
        if (command instanceof GroupCommand.Write write) {
            return mayCut(write.group(), state);
        }
        if (command instanceof GroupCommand.Copy copy) {
            return copy.groups().stream().anyMatch(group -> mayCut(group, state) || skipsAVersion(group, state));
        }
        if (!(command instanceof EditCommand.Edit edit)) {
            return scopeOf(command, state.campaignNumbers()).kind() == EditScope.Kind.STOP_SWITCH;
        }
        return edit.writes().stream().anyMatch(write -> {
            if (write.isRead() || write.basedOnVersion() == CampaignWrite.ABSENT) {
                return false;
            }
            Guard guard = write.guard();
            if (guard != null && setsOnlyLimits(write)) {
                // Its plan may rest on the leader's answer, which is ahead of these books.
                return !Collections.disjoint(write.named(), guard.seen().looserThan(Limits.of(write.campaign())));
            }
            CampaignBook book = state.campaignsById().get(write.campaign().id());
            return book == null
                    || (book.terms().order() == null
                            && write.campaign().outline().order() != null)
                    || book.terms().version() < write.basedOnVersion()
                    || Limits.of(write.campaign()).recalls(Limits.of(book.packed()))
                    || mergesAnEnd(write)
                    || mayNarrow(write, book.packed());
        });
    }

    /**
     * For a command that cuts nothing in these books: the same, but stale if what it sets has changed since. It could then
     * be a cut after all, which must not be made under a late embargo.
     */
    public static Command unlessChanged(Command command, ShardState state) {
        if (command instanceof GroupCommand.Write write && write.basedOnVersion() == CampaignWrite.ANY_VERSION) {
            GroupBook book = state.groups().get(write.group().id());
            return write.basedOn(
                    book == null ? CampaignWrite.ABSENT : book.group().version());
        }
        if (!(command instanceof EditCommand.Edit edit) || edit.writes().size() != 1) {
            return command;
        }
        CampaignWrite write = edit.writes().getFirst();
        CampaignBook book = state.campaignsById().get(write.campaign().id());
        return book == null || write.isRead() ? command : edit.withWrites(List.of(unlessChanged(write, book.packed())));
    }

    private static CampaignWrite unlessChanged(CampaignWrite write, PackedCampaign stored) {
        if (mergesAll(write)) {
            return new CampaignWrite(write.campaign(), write.basedOnVersion(), null, write.guard(), write.upload());
        }
        if (write.merge() != null) {
            Guard guard = Objects.requireNonNullElse(
                    write.guard(), new Guard(Limits.of(stored), write.named(), Set.of(), false, false));
            return write.with(guard.pinning(write.named()));
        }
        return write.basedOnVersion() == CampaignWrite.ANY_VERSION
                ? new CampaignWrite(write.campaign(), stored.version(), null, write.guard(), write.upload())
                : write;
    }

    private static boolean setsOnlyLimits(CampaignWrite write) {
        return write.merge() != null && !write.named().contains(Merge.Part.REST) && !mergesAnEnd(write);
    }

    private static boolean mergesAll(CampaignWrite write) {
        return write.merge() != null && write.merge().parts().containsAll(Merge.Part.ALL);
    }

    /** The end that it replaces may be later than the one in these books, and only a version can pin that. */
    private static boolean mergesAnEnd(CampaignWrite write) {
        return write.merge() != null
                && !mergesAll(write)
                && write.named().contains(Merge.Part.END_TIME)
                && write.campaign().outline().offer().endTime() != null;
    }

    private static boolean skipsAVersion(Group copy, ShardState state) {
        GroupBook book = state.groups().get(copy.id());
        return book != null && copy.version() > book.group().version() + 1;
    }

    /** Any change but a higher price may forbid a bid. */
    private static boolean mayNarrow(CampaignWrite write, PackedCampaign before) {
        Money price = before.outline().offer().bidCpm();
        Campaign after = write.campaign().outline();
        boolean isCheaper = after.offer().bidCpm().nanoUsd() < price.nanoUsd();
        if (isCheaper || !write.named().contains(Merge.Part.REST)) {
            return isCheaper;
        }
        PackedCampaign atOldPrice =
                write.campaign().withOutline(after.withOffer(after.offer().withBidCpm(price)));
        return !Arrays.equals(atOldPrice.offer(), before.offer());
    }

    private static boolean mayCut(Group group, ShardState state) {
        GroupBook book = state.groups().get(group.id());
        Group before = book == null ? Group.unlimited(group.id(), group.advertiser()) : book.group();
        return Limits.of(group).recalls(Limits.of(before)) || !group.sameForBidders(before);
    }

    /** Whether a single write seems to recall money. Books that are behind can only make its embargo slower to act. */
    public static boolean recalls(Command command, ShardState state) {
        if (!(command instanceof EditCommand.Edit edit)
                || edit.writes().size() != 1
                || edit.writes().getFirst().isRead()) {
            return false;
        }
        Campaign wanted = edit.writes().getFirst().campaign().outline();
        CampaignBook book = state.campaignsById().get(wanted.id());
        Money total = wanted.totalBudget();
        return book != null
                && (wanted.status() != Campaign.Status.ACTIVE
                        || wanted.dailyBudget().nanoUsd() < book.today().committedNanoUsd()
                        || (total != null && total.nanoUsd() < book.budget().lifetimeCommittedNanoUsd()));
    }
}
