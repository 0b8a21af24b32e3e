package org.tamberlane.books.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tamberlane.books.command.Finding;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.wins.BidKey;
import org.tamberlane.books.wins.WinSink;
import org.tamberlane.escrow.message.Addition;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.NoticeMessage.Receipts;
import org.tamberlane.escrow.message.Receipt;

/** Applies the commands that tell what became of bids. */
final class NoticeHandler {
    private final Timeline timeline;
    private final Claimants claimants;
    private final Outcomes outcomes;
    private final Additions additions;
    private final Lookahead lookahead;

    NoticeHandler(ShardState state) {
        timeline = state.timeline;
        claimants = state.claimants;
        outcomes = state.outcomes;
        additions = state.additions;
        lookahead = new Lookahead(state.campaigns, state.leases, outcomes);
    }

    Result apply(NoticeCommand command, WinSink winLog) {
        return switch (command) {
            case NoticeCommand.Settle settle -> settle(settle, winLog);
            case NoticeCommand.Keep keep -> {
                claimants.hear(keep.claims());
                yield Result.DONE;
            }
            case NoticeCommand.CountBids count -> {
                timeline.sources.count(count.sent());
                yield Result.DONE;
            }
        };
    }

    private Result settle(NoticeCommand.Settle settle, WinSink winLog) {
        Notices batch = settle.notices();
        Map<BidKey, Finding> findings = new HashMap<>();
        settle.findings().forEach(finding -> findings.put(finding.bid(), finding));

        List<Receipt> receipts = new ArrayList<>(batch.notices().size());
        long rowsBefore = outcomes.totals.rows;
        lookahead.start(batch.notices());
        for (int left = batch.notices().size(); left > 0; left--) {
            NoticeFields notice = lookahead.next();
            if (notice.kind() == Notice.Kind.ADDITION) {
                receipts.add(additions.record(Addition.of(notice), winLog));
                continue;
            }
            Finding finding = null;
            if (outcomes.needsFinding(notice)) {
                finding = findings.get(BidKey.of(notice));
                if (finding == null || !outcomes.recent.completes(finding)) {
                    return Result.DONE;
                }
            }
            receipts.add(outcomes.record(notice, finding, winLog));
        }
        int repeats = receipts.size() - (int) (outcomes.totals.rows - rowsBefore);
        return new Result.Answer(settle.peer(), new Receipts(batch.shard(), batch.batch(), receipts, repeats));
    }
}
