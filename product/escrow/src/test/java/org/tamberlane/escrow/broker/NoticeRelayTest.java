package org.tamberlane.escrow.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Message.Notices;
import org.tamberlane.escrow.message.Message.Receipts;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.Receipt;

class NoticeRelayTest {
    private static final long MILLI = 1_000_000;
    private static final Bid BID = new Bid(0, 0, 1, 0, 0, 0, 0, 0, 1, 0, 0, "", "", "", "");

    private record Sent(String peer, Message message) {}

    private final List<Sent> sent = new ArrayList<>();
    private final NoticeRelay relay = new NoticeRelay(0, this::record, this::record, 500);

    private void record(String peer, Message message) {
        sent.add(new Sent(peer, message));
    }

    private static Notices batch(long id, Notice.Kind kind, int size) {
        return new Notices(0, id, Collections.nCopies(size, new Notice(kind, BID, 0, 0)));
    }

    @Test
    void aFewWinsWaitForATickAndLossesForLonger() {
        relay.follow("leader");
        relay.add("x", batch(1, Notice.Kind.FINAL_LOSS, 3), 0);
        relay.add("x", batch(2, Notice.Kind.WIN, 1), 0);
        relay.add("y", batch(1, Notice.Kind.WIN, 1), 0);
        assertThat(sent).isEmpty();

        relay.tick(20 * MILLI);
        assertThat(sent).containsExactly(new Sent("leader", batch(500, Notice.Kind.WIN, 2)));

        relay.tick(100 * MILLI);
        assertThat(sent).hasSize(2).endsWith(new Sent("leader", batch(501, Notice.Kind.FINAL_LOSS, 3)));
    }

    @Test
    void manyWinsLeaveAtOnce() {
        relay.follow("leader");
        relay.add("x", batch(1, Notice.Kind.WIN, 100), 0);

        assertThat(sent).containsExactly(new Sent("leader", batch(500, Notice.Kind.WIN, 100)));
    }

    @Test
    void aNewLeaderGetsWhatIsUnansweredAndEachBidderItsOwnReceipts() {
        relay.add("x", batch(8, Notice.Kind.WIN, 1), 0);
        relay.add("y", batch(9, Notice.Kind.WIN, 1), 0);
        relay.tick(20 * MILLI);

        relay.follow("first");
        relay.follow("second");
        relay.deliver(new Receipts(0, 500, List.of(Receipt.GONE, Receipt.SAVED)));
        relay.follow("third");

        assertThat(sent)
                .containsExactly(
                        new Sent("first", batch(500, Notice.Kind.WIN, 2)),
                        new Sent("second", batch(500, Notice.Kind.WIN, 2)),
                        new Sent("x", new Receipts(0, 8, List.of(Receipt.GONE))),
                        new Sent("y", new Receipts(0, 9, List.of(Receipt.SAVED))));
    }
}
