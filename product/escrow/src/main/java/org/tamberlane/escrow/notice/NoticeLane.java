package org.tamberlane.escrow.notice;

import org.tamberlane.escrow.message.NoticeMessage.Notices;

/** The kinds of batch, most urgent first. Each has its own queue and window at every step, so that none waits behind a later one. */
public enum NoticeLane {
    /** An exchange is waiting for their answers. */
    WINS,
    /** Wins from a spool, which may have to wait for a search of the win log. */
    FORWARDED,
    LOSSES;

    public static NoticeLane of(Notices batch) {
        if (batch.isForwarded()) {
            return FORWARDED;
        }
        return batch.hasOnlyLosses() ? LOSSES : WINS;
    }
}
