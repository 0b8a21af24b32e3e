package org.tamberlane.escrow.notice;

import java.util.List;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.notice.NoticeCommitter.Sender;

/** Who waits for the outcome of each notice of a batch. */
final class Senders {
    private final Sender[] senders = new Sender[Intake.MOST_IN_BATCH];
    private final int[] tickets = new int[Intake.MOST_IN_BATCH];
    private int size;

    void add(Sender sender, int ticket) {
        senders[size] = sender;
        tickets[size++] = ticket;
    }

    int size() {
        return size;
    }

    /** Keeps only those whose notices are deferred. */
    void answer(List<Receipt> receipts) {
        size = 0;
        for (int i = 0; i < receipts.size(); i++) {
            switch (receipts.get(i)) {
                case SAVED -> senders[i].answer(tickets[i], NoticeOutcome.SAVED);
                case GONE, REFUSED -> senders[i].answer(tickets[i], NoticeOutcome.GONE);
                case FULL -> senders[i].answer(tickets[i], NoticeOutcome.UNSAVED);
                case TOO_MANY -> senders[i].answer(tickets[i], NoticeOutcome.TOO_MANY);
                case DEFERRED -> add(senders[i], tickets[i]);
            }
        }
    }

    void answerAll(NoticeOutcome outcome) {
        for (int i = 0; i < size; i++) {
            senders[i].answer(tickets[i], outcome);
        }
    }
}
