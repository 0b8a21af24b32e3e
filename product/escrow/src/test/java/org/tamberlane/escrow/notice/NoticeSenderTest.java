package org.tamberlane.escrow.notice;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.escrow.flow.SendWindow;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.NoticeMessage.Receipts;
import org.tamberlane.escrow.message.Receipt;

class NoticeSenderTest {
    private static final long MILLIS = 1_000_000;

    private static final List<Notice> ONE_WIN = List.of(new Notice(
            Notice.Kind.WIN, new Bid(0, 7, 1, 20_000, 9, 0, 1, 5, 2_000, 1_000_000, 6, "x", "c", "r", "i"), 1_000, 8));

    private final List<Long> sent = new ArrayList<>();
    private final NoticeSender<String> sender =
            new NoticeSender<>(0, (_, message) -> sent.add(((NoticeMessage.Notices) message).batch()), 1, 0);

    @BeforeEach
    void sendThree() {
        for (int i = 0; i < 3; i++) {
            sender.send(ONE_WIN, "", "a", 0);
        }
        sent.clear();
    }

    @Test
    void aBatchInAMovingQueueIsRepeatedOnlyOnceTheQueueStopsForAsLongAsAnAnswerTakes() {
        answer(1, 700);
        answer(2, 1_400);
        sender.repeat("a", 2_700 * MILLIS);
        assertThat(sent).isEmpty();
        sender.repeat("a", 2_900 * MILLIS);
        assertThat(sent).containsExactly(3L);
    }

    @Test
    void anOvertakenBatchIsRepeatedThoughOthersAreAnswered() {
        answer(2, 700);
        sender.repeat("a", 800 * MILLIS);
        assertThat(sent).containsExactly(1L);
    }

    @Test
    void aReceiptForARepeatedBatchDoesNotMakeLaterOnesLookOvertaken() {
        sender.repeat("a", 100 * MILLIS);
        sender.send(ONE_WIN, "", "a", 500 * MILLIS);
        sender.repeat("a", 800 * MILLIS);
        assertThat(sent).containsExactly(4L, 1L, 2L, 3L);

        answer(1, 1_000);
        answer(2, 1_400);
        assertThat(sent).hasSize(4);
    }

    @Test
    void afterAnOutageOnlyAFirstWindowIsRepeated() {
        for (int batch = 1; batch < 1_000; batch++) {
            while (sender.hasRoom()) {
                sender.send(ONE_WIN, "", "a", 0);
            }
            answer(batch, 100);
        }
        assertThat(sender.window().size()).isGreaterThan(2 * SendWindow.FIRST);

        sent.clear();
        sender.repeat("b", 60_000 * MILLIS);

        assertThat(sent).hasSize(SendWindow.FIRST).startsWith(1_000L);
    }

    @Test
    void whatWasSentIntoAShortOutageIsRepeatedAsSoonAsItEnds() {
        answer(1, 100);
        answer(2, 4_000);
        assertThat(sent).containsExactly(3L);
        assertThat(sender.window().size()).isEqualTo(SendWindow.FIRST);
    }

    /** A node that wakes reads the receipts that waited in its socket, and then sends into a link that has died meanwhile. */
    @Test
    void noReceiptThatWaitedThroughAFreezeSlowsTheNextRepeat() {
        for (long batch = 1; batch <= 3; batch++) {
            var _ = sender.receive(new Receipts(0, batch, List.of(Receipt.SAVED)), 90_000 * MILLIS);
        }
        sender.send(ONE_WIN, "", "a", 90_010 * MILLIS);
        sender.repeat("a", 90_800 * MILLIS);
        assertThat(sent).containsExactly(4L, 4L);
    }

    @ParameterizedTest
    @CsvSource({"450, 1000000, false", "20, 1000, true"})
    void aSlowLinkMakesItBehindThoughTheLogIsNotAndALongWayDoesNot(long wayMillis, int perSecond, boolean behind) {
        var dueMillis = new ArrayDeque<>(List.of(0.0, 0.0, 0.0));
        double freeMillis = 0;
        for (long millis = 1, batch = 1; millis < 10_000; millis++) {
            for (int left = 5; left > 0 && sender.hasRoom(); left--) {
                sender.send(ONE_WIN, "", "a", millis * MILLIS);
                freeMillis = Math.max(freeMillis, (double) millis) + 1_000.0 / perSecond;
                dueMillis.add(freeMillis + wayMillis);
            }
            for (; dueMillis.element() <= millis; dueMillis.remove()) {
                var _ = sender.receive(new Receipts(0, batch++, List.of(Receipt.SAVED)), millis * MILLIS);
            }
        }
        assertThat(sender.isBehind()).isEqualTo(behind);
    }

    private void answer(long batch, long atMillis) {
        var _ = sender.receive(new NoticeMessage.Receipts(0, batch, List.of(Receipt.SAVED)), atMillis * MILLIS);
        sender.repeat("a", atMillis * MILLIS);
    }
}
