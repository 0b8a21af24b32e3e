package org.tamberlane.escrow.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.flow.Lane;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.NoticeMessage.Receipts;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.notice.NoticeSender;

class NoticeRelayTest {
    private static final long MILLI = 1_000_000;
    private static final Bid BID = new Bid(0, 0, 1, 0, 0, 0, 0, 0, 1, 0, 0, "", "", "", "");

    private record Sent(String peer, Message message) {}

    private final List<Sent> sent = new ArrayList<>();
    private final NoticeRelay relay = new NoticeRelay(0, Lane.WINS, this::record, this::record, 500, 0);

    private void record(String peer, Message message) {
        sent.add(new Sent(peer, message));
    }

    private static Notices batch(long id, Notice.Kind kind, int size) {
        return new Notices(0, id, Collections.nCopies(size, new Notice(kind, BID, 0, 0)));
    }

    @Test
    void aFewWinsWaitForATickAndLossesForLonger() {
        relay.follow("leader", 20 * MILLI);
        var losses = new NoticeRelay(0, Lane.LOSSES, this::record, this::record, 501, 0);
        losses.sendTo("leader");
        losses.add("x", batch(1, Notice.Kind.FINAL_LOSS, 3), 0);
        relay.add("x", batch(2, Notice.Kind.WIN, 1), 0);
        relay.add("y", batch(1, Notice.Kind.WIN, 1), 0);
        assertThat(sent).isEmpty();

        losses.tick(20 * MILLI);
        relay.tick(20 * MILLI);
        assertThat(sent).containsExactly(new Sent("leader", batch(500, Notice.Kind.WIN, 2)));

        losses.tick(100 * MILLI);
        assertThat(sent).hasSize(2).endsWith(new Sent("leader", batch(501, Notice.Kind.FINAL_LOSS, 3)));
    }

    @Test
    void manyWinsLeaveAtOnce() {
        relay.follow("leader", 20 * MILLI);
        relay.add("x", batch(1, Notice.Kind.WIN, 100), 0);

        assertThat(sent).containsExactly(new Sent("leader", batch(500, Notice.Kind.WIN, 100)));
    }

    @Test
    void aNewLeaderGetsWhatIsUnansweredAndEachBidderItsOwnReceipts() {
        relay.add("x", batch(8, Notice.Kind.WIN, 1), 0);
        relay.add("y", batch(9, Notice.Kind.WIN, 1), 0);
        relay.tick(20 * MILLI);

        relay.follow("first", 20 * MILLI);
        relay.follow("second", 20 * MILLI);
        relay.deliver(new Receipts(0, 500, List.of(Receipt.GONE, Receipt.SAVED)), 20 * MILLI);
        relay.follow("third", 20 * MILLI);

        assertThat(sent)
                .containsExactly(
                        new Sent("first", batch(500, Notice.Kind.WIN, 2)),
                        new Sent("second", batch(500, Notice.Kind.WIN, 2)),
                        new Sent("x", new Receipts(0, 8, List.of(Receipt.GONE), 0, false, NoticeSender.WAY_MILLIS)),
                        new Sent("y", new Receipts(0, 9, List.of(Receipt.SAVED), 0, false, NoticeSender.WAY_MILLIS)));
    }

    @Test
    void whatTheWindowHasNoRoomForWaitsOnceAndTheOldestWinsLeaveFirst() {
        relay.sendTo("leader");
        relay.add("x", batch(1, Notice.Kind.WIN, 4_000), 0);
        var win = new Notice(Notice.Kind.WIN, BID, 0, 0);
        List<Notice> newer = Collections.nCopies(100, win.in(new TakenBy(7, 2_000, false)));
        List<Notice> older = Collections.nCopies(100, win.in(new TakenBy(8, 1_000, false)));
        for (int repeat = 0; repeat < 3; repeat++) {
            relay.add("y", new Notices(0, 1, newer), 0);
            relay.add("z", new Notices(0, 1, older), 0);
            relay.add("x", batch(1, Notice.Kind.WIN, 4_000), 0);
        }
        assertThat(sent).hasSize(1);
        sent.clear();

        relay.deliver(new Receipts(0, 500, Collections.nCopies(4_000, Receipt.SAVED)), 300 * MILLI);

        assertThat(sent)
                .filteredOn(each -> each.peer.equals("leader"))
                .map(Sent::message)
                .containsExactly(new Notices(0, 501, older), new Notices(0, 502, newer));
    }
}
