package org.tamberlane.books.state;

import java.util.List;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.GroupCommand.ClaimNames;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.WriteOutcome;

/**
 * The spellings in which new advertisers' names were given out. Each is kept for an hour or two, by when its write has long been
 * stored or given up.
 */
final class NameClaims {
    /** Both hashes of each name, marked with the ledger time of its latest claim. */
    final RecentMarks hashes = new RecentMarks();

    private final Timeline timeline;
    private final EditOrder order;

    NameClaims(Timeline timeline, EditOrder order) {
        this.timeline = timeline;
        this.order = order;
    }

    Result apply(ClaimNames claim) {
        List<WriteOutcome> outcomes = claim.names().stream()
                .map(name -> hashes.has(name.caseless()) && !hashes.has(name.spelling())
                        ? WriteOutcome.Kind.STALE
                        : WriteOutcome.Kind.UNCHANGED)
                .map(kind -> new WriteOutcome(kind, CampaignWrite.ABSENT))
                .toList();
        if (outcomes.stream().allMatch(WriteOutcome::stored)) {
            for (ClaimNames.Name name : claim.names()) {
                hashes.set(name.caseless(), timeline.ledgerMillis());
                hashes.set(name.spelling(), timeline.ledgerMillis());
            }
        }
        return new Result.Edited(outcomes, order.position());
    }

    void age() {
        hashes.age(timeline.ledgerMillis());
    }
}
