package org.tamberlane.audit.check;

import java.util.List;
import java.util.Optional;
import org.tamberlane.audit.summary.Answers;

/** Judges the timing and content of bids. */
final class AnswerCheck {
    /** With one undecided bid in this many, a run says too little about lateness. */
    private static final int BIDS_PER_UNDECIDED = 100;

    private AnswerCheck() {}

    /** Empty if no capped campaign bid. */
    static Optional<Finding> caps(Answers answers) {
        return answers.cappedBids == 0
                ? Optional.empty()
                : Optional.of(Finding.of(
                        Rule.CAPS_HOLD,
                        answers.bidsPastCap,
                        true,
                        "%,d capped bids; open bids took %,d of their %,d wins above a cap"
                                .formatted(answers.cappedBids, answers.winsAboveCap, answers.cappedWins)));
    }

    static List<Finding> findings(Answers answers) {
        long late = answers.unanswered + answers.lateNoBids + answers.lateBids.count;
        Finding lateness = Finding.of(
                Rule.NO_LATE_BID,
                answers.lateBids,
                answers.bids > 0,
                "%,d late of %,d bids%s; %.2f%% of %,d answers late or missing"
                        .formatted(
                                answers.lateBids.count,
                                answers.bids,
                                answers.undecidedBids == 0
                                        ? ""
                                        : " (" + answers.undecidedBids + " undecided: the exchange stalled)",
                                100.0 * late / Math.max(1, answers.requests),
                                answers.requests));
        boolean inDoubt = answers.bids > 0 && BIDS_PER_UNDECIDED * answers.undecidedBids >= answers.bids;
        return List.of(
                inDoubt ? lateness.inDoubt() : lateness,
                Finding.of(
                        Rule.BIDS_MATCH,
                        answers.wrongBids,
                        answers.bids > 0,
                        "targeting, creative, floor and price of %,d bids".formatted(answers.bids)));
    }
}
