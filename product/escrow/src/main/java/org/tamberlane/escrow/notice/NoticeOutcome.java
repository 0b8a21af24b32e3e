package org.tamberlane.escrow.notice;

/** What became of a notice that a bidder took. */
public enum NoticeOutcome {
    SAVED,
    NOT_BILLABLE,
    NOT_OURS,
    /** Past the horizon. */
    GONE,
    /** Not yet committed, but on this bidder's disk, from where it is forwarded. */
    SPOOLED,
    /** A loss that was shed or timed out, or any other notice that this bidder's disk would not take either. */
    UNSAVED,
    /** A conversion past its bid's tenth. */
    TOO_MANY
}
