package org.tamberlane.simulator.check;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.simulator.check.Tally.Figure;

/**
 * What one shard's campaigns and stop switch must be if each key counts once, and a patch sets only what it names. It
 * throws a {@link Violation} where the books differ. Every edit has a key and one write.
 */
final class EditChecks {
    private static final String STOP_SWITCH = "";

    private final Tally tally;
    private final Map<String, Campaign> campaigns = new HashMap<>();
    private final Map<Long, String> subjectByKey = new HashMap<>();
    private final Map<String, Long> newestKeyBySubject = new HashMap<>();
    private boolean stopped;

    EditChecks(Tally tally) {
        this.tally = tally;
    }

    /** Whether the command has committed, and so has a later one about the same thing. */
    boolean isSuperseded(Command command) {
        long key = command instanceof EditCommand.Edit edit ? edit.key() : ((EditCommand.Switch) command).key();
        String subject = subjectByKey.get(key);
        return subject != null && !Objects.equals(newestKeyBySubject.get(subject), key);
    }

    /** What the edit would make of its campaign now. */
    Campaign outcomeOf(EditCommand.Edit edit) {
        CampaignWrite write = edit.writes().getFirst();
        Campaign sent = write.campaign().unpack();
        Merge merge = write.merge();
        if (merge == null) {
            return sent;
        }
        Set<Merge.Part> parts = merge.parts();
        Campaign result = campaign(sent.id());
        if (parts.contains(Merge.Part.TOTAL_BUDGET) && sent.totalBudget() == null && result.totalBudget() != null) {
            // Its sender saw no total budget, or it would have named a version. It may not take away one that it never
            // saw.
            return result;
        }
        result = parts.contains(Merge.Part.STATUS) ? result.withStatus(sent.status()) : result;
        result = parts.contains(Merge.Part.DAILY_BUDGET) ? result.withDailyBudget(sent.dailyBudget()) : result;
        result = parts.contains(Merge.Part.TOTAL_BUDGET) ? result.withTotalBudget(sent.totalBudget()) : result;
        return parts.contains(Merge.Part.BID_CPM)
                ? result.withOffer(result.offer().withBidCpm(sent.offer().bidCpm()))
                : result;
    }

    /** Returns the campaign as it now stands. */
    Campaign committed(EditCommand.Edit edit) {
        CampaignWrite write = edit.writes().getFirst();
        String id = write.campaign().id();
        if (isNew(edit, edit.key(), id)) {
            campaigns.put(id, outcomeOf(edit));
            tally.add(Figure.PATCHES, write.merge() == null ? 0 : 1);
        }
        return campaign(id);
    }

    /** Returns whether bidding is now stopped. */
    boolean committed(EditCommand.Switch flip) {
        if (isNew(flip, flip.key(), STOP_SWITCH)) {
            stopped = flip.stopped();
        }
        return stopped;
    }

    void compare(Books books) {
        campaigns.forEach((id, expected) -> {
            Campaign stored = books.reports().campaign(id).orElseThrow();
            if (!stored.sameSettings(expected)) {
                throw new Violation("the edits made %s, but the books have %s", expected, stored);
            }
        });
        if (books.reports().stops().everything() != stopped) {
            throw new Violation("the last turn of the stop switch was undone");
        }
    }

    private boolean isNew(Command command, long key, String subject) {
        tally.add(Figure.SUPERSEDED_REPEATS, isSuperseded(command) ? 1 : 0);
        if (subjectByKey.putIfAbsent(key, subject) != null) {
            return false;
        }
        newestKeyBySubject.put(subject, key);
        return true;
    }

    private Campaign campaign(String id) {
        return Objects.requireNonNull(campaigns.get(id), id);
    }
}
