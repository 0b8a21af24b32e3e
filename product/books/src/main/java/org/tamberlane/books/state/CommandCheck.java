package org.tamberlane.books.state;

import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.books.command.Zone;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Fees;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.escrow.wire.Format;

/**
 * Finds the commands that the books could not carry out, or not read back afterwards. The leader asks before it appends
 * one, and each replica again before it applies one, since a log may hold what an earlier version let in. So a rule here
 * must never refuse what that version applied soundly.
 */
public final class CommandCheck {
    private static final long LATEST_WALL_MILLIS =
            Instant.parse("9999-01-01T00:00:00Z").toEpochMilli();

    /** Past any that the admin API takes, and small enough to add to another. */
    private static final long MOST_NANO_USD = Long.MAX_VALUE / 4;

    private static final String WRONG_ROWS = "its file's rows do not match its writes";

    private CommandCheck() {}

    /** Empty if the command may be applied. */
    public static Optional<String> whyRefused(Command command, ShardState state) {
        // Not the format to write in, by which a later build would judge an old entry differently.
        int format = state.timeline().format() == 0
                ? Format.NEWEST
                : state.timeline().format();
        if (!fits(command, format) || (setsFees(command) && !state.timeline().hasRevision(Format.FEES_REVISION))) {
            return Optional.of("that needs `ledger upgrade` first");
        }
        return switch (command) {
            case TimeCommand.WallTime time -> whyNoTime(time.wallMillis());
            case EpochCommand.PreferLeaders _
            when !state.timeline().hasRevision(Format.LEADER_REGION_REVISION) ->
                Optional.of("that needs `ledger upgrade` first");
            case UserCommand.SetLiveAudience _, UserCommand.AddToAudience _
            when !state.timeline().hasRevision(Format.LIVE_AUDIENCES_REVISION) ->
                Optional.of("that needs `ledger upgrade` first");
            case UserCommand.SetLiveAudience set
            when set.ttlMillis() <= 0 || set.ttlMillis() > LATEST_WALL_MILLIS ->
                Optional.of("its members' time is out of range");
            case TimeCommand.DateEdits dated ->
                format < Format.TRUE_DATES
                        ? Optional.of("that needs `ledger upgrade` first")
                        : whyNoTime(dated.wallMillis());
            case EpochCommand.Restore restore -> whyNoTime(restore.wallMillis());
            case EditCommand.Edit edit when !edit.rows().fits(edit.writes().size()) -> Optional.of(WRONG_ROWS);
            case EditCommand.Reaffirm same
            when !same.rows().fits(same.campaigns().size()) -> Optional.of(WRONG_ROWS);
            case EditCommand.Edit edit ->
                whyNoRules(
                                edit.writes().stream()
                                        .map(write -> write.campaign()
                                                .outline()
                                                .offer()
                                                .zoneName()),
                                edit.zones(),
                                state.zones())
                        .or(() -> whyOutOfRange(edit));
            case GroupCommand.Write write ->
                whyNoRules(Stream.of(write.group().zoneName()), write.zones(), state.zones());
            case GroupCommand.Copy copy ->
                whyNoRules(copy.groups().stream().map(Group::zoneName), copy.zones(), state.zones());
            default -> Optional.empty();
        };
    }

    private static boolean fits(Command command, int format) {
        return switch (command) {
            case UserCommand _ -> format >= Format.USERS;
            case GroupCommand.ClaimNames _ -> format >= Format.CLAIMED_NAMES;
            case GroupCommand _ -> format >= Format.GROUPS;
            case EditCommand.Delete _ -> format >= Format.DELETED_CAMPAIGNS;
            case EditCommand.Switch turn -> fits(turn.scope(), format);
            case EditCommand.CopyTurns copy ->
                copy.turns().stream().allMatch(turn -> fits(turn.id().scope(), format));
            case EditCommand.SetRates _ -> format >= Format.CURRENCIES;
            case EditCommand.Edit edit ->
                edit.writes().stream().allMatch(write -> CampaignCodec.fits(write.campaign(), format));
            default -> true;
        };
    }

    private static boolean setsFees(Command command) {
        return command instanceof EditCommand.Edit edit
                && edit.writes().stream()
                        .anyMatch(write -> !write.campaign()
                                .outline()
                                .offer()
                                .pricing()
                                .fees()
                                .equals(Fees.NONE));
    }

    private static boolean fits(EditCommand.Switch.Scope scope, int format) {
        return scope != EditCommand.Switch.Scope.DRAIN || format >= Format.DRAINED_REGIONS;
    }

    private static Optional<String> whyNoTime(long wallMillis) {
        return wallMillis > LATEST_WALL_MILLIS ? Optional.of(wallMillis + " is no wall time") : Optional.empty();
    }

    private static Optional<String> whyNoRules(Stream<String> names, List<Zone> sent, Collection<Zone> known) {
        Set<String> withRules =
                Stream.concat(sent.stream(), known.stream()).map(Zone::name).collect(Collectors.toSet());
        return names.filter(name -> !withRules.contains(name))
                .findFirst()
                .map(name -> "the time zone " + name + " comes without its rules");
    }

    private static Optional<String> whyOutOfRange(EditCommand.Edit edit) {
        for (CampaignWrite write : edit.writes()) {
            Campaign campaign = write.campaign().outline();

            if (!Stream.of(
                            campaign.dailyBudget(),
                            campaign.totalBudget(),
                            campaign.offer().bidCpm())
                    .allMatch(money -> money == null || (money.nanoUsd() >= 0 && money.nanoUsd() <= MOST_NANO_USD))) {
                return Optional.of("an amount of the campaign " + campaign.id() + " is out of range");
            }
        }
        return Optional.empty();
    }
}
