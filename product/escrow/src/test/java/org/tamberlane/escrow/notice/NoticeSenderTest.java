package org.tamberlane.escrow.notice;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.Receipt;

class NoticeSenderTest {
    private static final long MILLIS = 1_000_000;

    private static final List<Notice> ONE_WIN = List.of(new Notice(
            Notice.Kind.WIN, new Bid(0, 7, 1, 20_000, 9, 0, 1, 5, 2_000, 1_000_000, 6, "x", "c", "r", "i"), 1_000, 8));

    private final List<Long> sent = new ArrayList<>();
    private final NoticeSender sender = new NoticeSender(
            0,
            (_, message) -> sent.add(((Message.Notices) message).batch()),
            new NoticeWindow.Limits(1, 10, 100, 750),
            0,
            0);

    @BeforeEach
    void sendThree() {
        for (int i = 0; i < 3; i++) {
            var _ = sender.carry(ONE_WIN, 0);
        }
        sender.tick("a", 0);
        sent.clear();
    }

    @Test
    void aBatchInAMovingQueueIsRepeatedOnlyOnceTheQueueStops() {
        answer(1, 700);
        answer(2, 1_400);
        sender.tick("a", 2_100 * MILLIS);
        assertThat(sent).isEmpty();
        sender.tick("a", 2_200 * MILLIS);
        assertThat(sent).containsExactly(3L);
    }

    @Test
    void anOvertakenBatchIsRepeatedThoughOthersAreAnswered() {
        answer(2, 700);
        sender.tick("a", 800 * MILLIS);
        assertThat(sent).containsExactly(1L);
    }

    @Test
    void aReceiptForARepeatedBatchDoesNotMakeLaterOnesLookOvertaken() {
        sender.tick("a", 100 * MILLIS);
        var _ = sender.carry(ONE_WIN, 0);
        sender.tick("a", 500 * MILLIS);
        sender.tick("a", 800 * MILLIS);
        assertThat(sent).containsExactly(4L, 1L, 2L, 3L);

        answer(1, 1_000);
        answer(2, 1_400);
        assertThat(sent).hasSize(4);
    }

    @Test
    void onlyAWindowIsUnderWayAndAfterAnOutageOnlyPartOfOneIsRepeated() {
        for (int i = 0; i < 100; i++) {
            var _ = sender.carry(ONE_WIN, 0);
        }
        sender.tick("a", 100 * MILLIS);
        assertThat(sent).containsExactly(4L, 5L, 6L, 7L, 8L, 9L, 10L);

        sent.clear();
        sender.tick("b", 60_000 * MILLIS);
        assertThat(sent).containsExactly(1L, 2L);
    }

    private void answer(long batch, long atMillis) {
        sender.receive(new Message.Receipts(0, batch, List.of(Receipt.SAVED)), atMillis * MILLIS);
        sender.tick("a", atMillis * MILLIS);
    }
}
