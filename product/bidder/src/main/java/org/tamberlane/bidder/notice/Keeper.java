package org.tamberlane.bidder.notice;

import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.notice.NoticeCommitter;
import org.tamberlane.escrow.notice.NoticeOutcome;

/** Takes what must reach the ledger and has no place in the spool. Any thread may call it, and none waits. */
public interface Keeper {
    /** For a rehearsal, which has no disk. */
    Keeper NONE = new Keeper() {
        @Override
        public void submit(Notice event, NoticeCommitter.Sender sender, int ticket) {
            sender.answer(ticket, NoticeOutcome.UNSAVED);
        }

        @Override
        public NoticeOutcome keep(Unverified call) {
            return NoticeOutcome.UNSAVED;
        }
    };

    /** A click, a conversion or an addition. Its sender hears {@code SPOOLED} if it will be forwarded later. */
    void submit(Notice event, NoticeCommitter.Sender sender, int ticket);

    /** Returns {@code SPOOLED}, or {@code UNSAVED} if there is no room. */
    NoticeOutcome keep(Unverified call);
}
