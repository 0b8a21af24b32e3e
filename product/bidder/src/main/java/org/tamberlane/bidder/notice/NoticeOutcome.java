package org.tamberlane.bidder.notice;

import org.tamberlane.http.framing.Answer;

/** How a notice was answered. */
@SuppressWarnings("ImmutableEnumChecker") // An answer never changes.
public enum NoticeOutcome {
    SAVED(Answer.NO_CONTENT),
    NOT_BILLABLE(Answer.NO_CONTENT),
    NOT_OURS(Answer.error(403, "not a token of ours")),
    GONE(Answer.error(410, "the bid is past the horizon")),
    /** Not yet committed, but on this bidder's disk, from where it is forwarded. */
    SPOOLED(Answer.error(503, "not yet saved; try again")),
    /** A loss that was shed or timed out, or a win that this bidder's disk would not take either. */
    UNSAVED(Answer.error(503, "not saved; try again"));

    private final Answer answer;

    NoticeOutcome(Answer answer) {
        this.answer = answer;
    }

    public Answer answer() {
        return answer;
    }
}
