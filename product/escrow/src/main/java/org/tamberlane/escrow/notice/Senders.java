package org.tamberlane.escrow.notice;

import java.util.Arrays;
import java.util.List;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.notice.NoticeCommitter.Sender;

/** Who waits for the outcome of each notice of a batch. */
final class Senders {
    private Sender[] senders = new Sender[16];
    private int[] tickets = new int[16];
    private int size;

    void add(Sender sender, int ticket) {
        if (size == tickets.length) {
            senders = Arrays.copyOf(senders, 4 * size);
            tickets = Arrays.copyOf(tickets, 4 * size);
        }
        senders[size] = sender;
        tickets[size++] = ticket;
    }

    int size() {
        return size;
    }

    void answer(List<Receipt> receipts) {
        for (int i = 0; i < size; i++) {
            senders[i].answer(tickets[i], receipts.get(i) == Receipt.SAVED ? NoticeOutcome.SAVED : NoticeOutcome.GONE);
        }
    }

    void answerAll(NoticeOutcome outcome) {
        for (int i = 0; i < size; i++) {
            senders[i].answer(tickets[i], outcome);
        }
    }
}
