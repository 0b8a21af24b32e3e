package org.tamberlane.simulator.check;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.Guard;
import org.tamberlane.books.command.Merge.Part;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Naming;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.world.Observer;

/**
 * Requires a shard to refuse exactly the writes that would loosen what was set after their sender read, or whose guards
 * no longer hold. It goes by its own list of commits, and never looks into a position.
 */
public final class FenceChecks implements Observer {
    private static final String SWITCH = "";

    /** What a sender saw, and how many things had been set by then. */
    public record Reading(EditPosition position, int restores, int settings) {}

    private record Setting(String subject, Set<Part> parts, boolean changed) {}

    private final Tally tally;
    private final List<Setting> settings = new ArrayList<>();
    private final Map<Command, Reading> readingByCommand = new HashMap<>();
    private final Set<Long> appliedKeys = new HashSet<>();
    private final Map<String, Campaign> campaigns = new HashMap<>();
    private int restores;
    private boolean stopped;

    public FenceChecks(Tally tally) {
        this.tally = tally;
    }

    public Reading read(Books books) {
        return new Reading(Objects.requireNonNull(books.state().editPosition()), restores, settings.size());
    }

    public void sent(Command command, Reading reading) {
        readingByCommand.put(command, reading);
    }

    /** A backup has replaced the books. Commands of the lost past are not sent again under their keys. */
    public void restored(Books books) {
        restores++;
        stopped = true;
        campaigns.replaceAll((id, _) -> books.reports().campaign(id).orElseThrow());
    }

    @Override
    public void committed(int shard, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {
        for (int i = 0; i < entry.size(); i++) {
            switch (entry.get(i)) {
                case EditCommand.Edit edit
                when !appliedKeys.contains(edit.key()) -> check(edit, (Result.Edited) results.get(i));
                case EditCommand.Switch turn when !appliedKeys.contains(turn.key()) -> check(turn, results.get(i));
                case EditCommand.Reaffirm rows -> check(rows, (Result.Edited) results.get(i), books);
                default -> {}
            }
        }
    }

    public void compare(Books books) {
        campaigns.forEach((id, expected) -> {
            if (!books.reports().campaign(id).orElseThrow().sameSettings(expected)) {
                throw new Violation("the edits made %s, but the books have another", expected);
            }
        });
        if (books.reports().stops().everything() != stopped) {
            throw new Violation("the last turn of the stop switch was undone");
        }
    }

    private void check(EditCommand.Edit edit, Result.Edited result) {
        CampaignWrite write = edit.writes().getFirst();
        Campaign sent = write.campaign().unpack();
        Campaign before = campaigns.get(sent.id());
        Set<Part> named = write.merge() == null
                ? EnumSet.allOf(Part.class)
                : write.merge().parts();
        Campaign after = before == null || write.merge() == null ? sent : patched(before, sent, named);
        boolean isLate = before != null
                && named.stream()
                        .anyMatch(part -> loosens(part, before, after)
                                && isSetSince(
                                        readingByCommand.get(edit),
                                        set -> set.subject.equals(sent.id()) && set.parts.contains(part)));
        boolean isRefused = isLate || (before != null && hasLostItsBasis(edit, named, before, after));
        require(isRefused, !result.outcomes().getFirst().stored(), edit);
        if (!isRefused) {
            appliedKeys.add(edit.key());
            campaigns.put(sent.id(), after);
            settings.add(new Setting(sent.id(), named, before == null || !before.sameSettings(after)));
        }
    }

    /** The only field that guards keep here is the pacing. Any edit may have set the names, which have no marks. */
    private boolean hasLostItsBasis(EditCommand.Edit edit, Set<Part> named, Campaign before, Campaign after) {
        CampaignWrite write = edit.writes().getFirst();
        Guard guard = write.guard();
        if (guard == null) {
            return false;
        }
        if (!guard.kept().isEmpty()
                && before.pacing() != write.campaign().outline().pacing()) {
            return true;
        }
        boolean renames = !before.naming().equals(after.naming());
        Set<Part> marked = EnumSet.complementOf(EnumSet.of(Part.NAME, Part.LABELS));
        if (!renames) {
            marked.retainAll(named);
        }
        return guard.refusesOvertaken()
                && !before.sameSettings(after)
                && isSetSince(
                        readingByCommand.get(edit),
                        set -> set.subject.equals(before.id())
                                && ((renames && set.changed) || !Collections.disjoint(set.parts, marked)));
    }

    private void check(EditCommand.Switch turn, Result result) {
        boolean isLate =
                stopped && !turn.stopped() && isSetSince(readingByCommand.get(turn), set -> set.subject.equals(SWITCH));
        require(isLate, result instanceof Result.Fenced, turn);
        if (!isLate) {
            appliedKeys.add(turn.key());
            stopped = turn.stopped();
        }
        if (turn.stopped()) {
            settings.add(new Setting(SWITCH, Set.of(), true));
        }
    }

    private void check(EditCommand.Reaffirm rows, Result.Edited result, Books books) {
        for (int i = 0; i < rows.campaigns().size(); i++) {
            String id = books.state()
                    .campaigns()
                    .get(rows.campaigns().get(i))
                    .terms()
                    .id();
            boolean isStale = isSetSince(readingByCommand.get(rows), set -> set.subject.equals(id) && set.changed);
            require(isStale, !result.outcomes().get(i).stored(), rows);
            if (!isStale) {
                settings.add(new Setting(id, rows.parts(), false));
            }
        }
    }

    private boolean isSetSince(@Nullable Reading reading, Predicate<Setting> test) {
        return reading != null
                && (reading.restores != restores
                        || settings.stream().skip(reading.settings).anyMatch(test));
    }

    private void require(boolean isLate, boolean refused, Command command) {
        if (isLate != refused) {
            throw new Violation(
                    isLate ? "a late write undid a newer one: %s" : "a write was refused that undid nothing: %s",
                    command);
        }
        tally.add(refused ? Figure.EDITS_REFUSED : Figure.EDITS, 1);
    }

    private static Campaign patched(Campaign stored, Campaign sent, Set<Part> parts) {
        return stored.withStatus((parts.contains(Part.STATUS) ? sent : stored).status())
                .withDailyBudget((parts.contains(Part.DAILY_BUDGET) ? sent : stored).dailyBudget())
                .withTotalBudget((parts.contains(Part.TOTAL_BUDGET) ? sent : stored).totalBudget())
                .withOffer(stored.offer()
                        .withBidCpm((parts.contains(Part.BID_CPM) ? sent : stored)
                                .offer()
                                .bidCpm())
                        .withEndTime((parts.contains(Part.END_TIME) ? sent : stored)
                                .offer()
                                .endTime()))
                .withNaming(new Naming(
                        (parts.contains(Part.NAME) ? sent : stored).naming().name(),
                        (parts.contains(Part.LABELS) ? sent : stored).naming().labels()));
    }

    private static boolean loosens(Part part, Campaign before, Campaign after) {
        List<Campaign.Status> rising =
                List.of(Campaign.Status.ARCHIVED, Campaign.Status.PAUSED, Campaign.Status.ACTIVE);
        return switch (part) {
            case STATUS -> rising.indexOf(after.status()) > rising.indexOf(before.status());
            case DAILY_BUDGET -> rises(before.dailyBudget(), after.dailyBudget());
            case TOTAL_BUDGET -> rises(before.totalBudget(), after.totalBudget());
            case BID_CPM -> rises(before.offer().bidCpm(), after.offer().bidCpm());
            case REST -> before.pacing() != after.pacing();
            case END_TIME -> endOf(after).isAfter(endOf(before));
            case NAME, LABELS -> false;
        };
    }

    private static Instant endOf(Campaign campaign) {
        return Objects.requireNonNullElse(campaign.offer().endTime(), Instant.MAX);
    }

    private static boolean rises(@Nullable Money from, @Nullable Money to) {
        return from != null && (to == null || to.nanoUsd() > from.nanoUsd());
    }
}
