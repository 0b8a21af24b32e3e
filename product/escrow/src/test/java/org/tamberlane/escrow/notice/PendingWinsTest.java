package org.tamberlane.escrow.notice;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.PackedNotices;

class PendingWinsTest {
    private final ModelDisk disk = new ModelDisk(500, List.of());
    private final PendingWins pending = new PendingWins(disk, win -> win, 200_000, 0);

    @Test
    void scatteredWinsOfARecalledAccountFillAMessageEvenUnderTheSmallestWindow() {
        for (int first = 0; first < 3_000; first += 10) {
            List<Notice> wins = IntStream.range(first, first + 10)
                    .mapToObj(PendingWinsTest::win)
                    .toList();
            pending.add(PackedNotices.of(wins), new Senders(), 0, 0);
            pending.tick(() -> {}, 0);
            disk.work();
        }
        for (int tick = 0; tick < 10; tick++) {
            pending.sortNext(win -> win.campaign() == 0, TimeUnit.SECONDS.toNanos(2));
        }

        assertThat(campaignsOfNextMessage()).containsOnly(0).hasSize(250);
        assertThat(campaignsOfNextMessage()).containsOnly(0).hasSize(50);
        assertThat(campaignsOfNextMessage()).containsExactly(1, 2, 3, 4, 5, 6, 7, 8, 9);
    }

    private List<Integer> campaignsOfNextMessage() {
        return pending.nextToSend(1, 0).stream()
                .flatMap(batch -> batch.wins.stream())
                .map(win -> win.bid().campaign())
                .toList();
    }

    private static Notice win(int number) {
        var bid = new Bid(0, number % 10, 1, 20_000, 1, 0, number, 1_000, 1_000, 1_000_000, 0, "x", "c", "r", "1");
        return new Notice(Notice.Kind.WIN, bid, 1_000, 0);
    }
}
