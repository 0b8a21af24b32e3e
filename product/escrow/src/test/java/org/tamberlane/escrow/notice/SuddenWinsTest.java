package org.tamberlane.escrow.notice;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.Receipt;

/** A committer whose bids win within 5 s and are retried after a 503, with a ledger that commits so many a second. */
class SuddenWinsTest {
    private static final long STEP_MILLIS = 20;
    private static final int USUAL_MILLIS = 300;

    private record Due<T>(T item, long millis) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final ModelDisk disk = new ModelDisk(8_000, List.of());
    private final PriorityQueue<Due<Notice>> atExchange = new PriorityQueue<>(Comparator.comparingLong(Due::millis));
    private final ArrayDeque<Due<NoticeMessage.Notices>> atLedger = new ArrayDeque<>();
    private final Set<Long> seen = new HashSet<>();
    private final NoticeCommitter committer =
            new NoticeCommitter(0, disk, (_, message) -> enqueue(message), new SplittableRandom(1), 0);
    private long nowMillis;
    private long stampMillis;
    private long ledgerFreeMillis;
    private int commitsPerSecond = 1_000;
    private boolean ledgerWorks = true;
    private int bids;

    /** By the waits alone it took over 3 s, and those bids' wins were most of a minute's work. */
    @Test
    void aSurgeThatTheLedgerCannotTakeEndsWithinTwoSecondsOfBids() {
        run(10, 300);
        int before = bids;

        run(8, 15_000);

        assertThat(bids - before).isLessThan(2 * 15_000);
    }

    @Test
    void aSurgeThatItCanTakeCostsNoBid() {
        commitsPerSecond = 30_000;
        run(10, 300);

        assertThat(run(20, 15_000)).isEqualTo(1);
    }

    @Test
    void theRetriesOfAnOutageLeaveMostBids() {
        run(20, 500);
        ledgerWorks = false;
        run(2, 500);
        run(3, 0);
        // Wins from before the outage go on coming, such as the other bidders'.
        for (int win = 0; win < 8_000; win++) {
            bid();
        }
        run(20, 0);
        ledgerWorks = true;
        int before = bids;

        run(30, 200);

        assertThat(bids - before).isGreaterThan(30 * 200 * 2 / 3);
    }

    @Test
    void anOverloadThatFollowsAnOutageStillLowersTheShare() {
        run(10, 300);
        ledgerWorks = false;
        run(10, 0);
        ledgerWorks = true;

        assertThat(run(10, 15_000)).isLessThan(0.05);
    }

    /** Returns the lowest share. */
    private double run(int seconds, int requestsPerSecond) {
        double lowest = 1;
        for (long until = nowMillis + seconds * 1_000L; nowMillis < until; ) {
            nowMillis += STEP_MILLIS;
            stampMillis += ledgerWorks ? STEP_MILLIS : 0;
            for (long left = requestsPerSecond * STEP_MILLIS / 1_000; left > 0; left--) {
                if (random.nextDouble() < committer.bidShare()) {
                    bid();
                }
            }
            while (!atExchange.isEmpty() && atExchange.element().millis <= nowMillis) {
                Notice win = atExchange.remove().item;
                committer.submit(win, (_, outcome) -> retryUnlessSaved(win, outcome), 0);
            }
            committer.tick("broker", stampMillis, LedgerTerms.UNKNOWN, nowMillis * Terms.NANOS_PER_MILLI);
            disk.work();
            while (!atLedger.isEmpty() && atLedger.element().millis <= nowMillis) {
                answer(atLedger.remove().item);
            }
            lowest = Math.min(lowest, committer.bidShare());
        }
        return lowest;
    }

    private void bid() {
        var bid = new Bid(0, 1, 1, 20_000, 1, 0, bids++, stampMillis, 1_000, 1_000_000, 0, "x", "c", "r", "1");
        atExchange.add(new Due<>(new Notice(Notice.Kind.WIN, bid, 1_000, 0), nowMillis + random.nextLong(5_000)));
    }

    private void retryUnlessSaved(Notice win, NoticeOutcome outcome) {
        if (outcome != NoticeOutcome.SAVED) {
            atExchange.add(new Due<>(win, nowMillis + random.nextLong(200, 2_000)));
        }
    }

    private void enqueue(Message message) {
        if (ledgerWorks && message instanceof NoticeMessage.Notices batch && seen.add(batch.batch())) {
            ledgerFreeMillis = Math.max(ledgerFreeMillis, nowMillis)
                    + Math.ceilDiv(1_000L * batch.notices().size(), commitsPerSecond);
            atLedger.add(new Due<>(batch, ledgerFreeMillis + USUAL_MILLIS));
        }
    }

    private void answer(NoticeMessage.Notices batch) {
        var receipts = Collections.nCopies(batch.notices().size(), Receipt.SAVED);
        committer.receive(
                new NoticeMessage.Receipts(0, batch.batch(), receipts, 0, false, USUAL_MILLIS),
                nowMillis * Terms.NANOS_PER_MILLI);
    }
}
