package org.tamberlane.escrow.notice;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.Receipt;

/** A committer whose bids win 2 s later, with a ledger that is far behind. */
class OverloadTest {
    private static final long STEP_MILLIS = 100;
    private static final int MOST_BIDS_A_STEP = 200;

    private record Queued(NoticeMessage.Notices batch, long dueMillis) {}

    private final ModelDisk disk = new ModelDisk(8_000, List.of());
    private final ArrayDeque<Queued> atLedger = new ArrayDeque<>();
    private final Set<Long> seen = new HashSet<>();
    private final ArrayDeque<Integer> bidsByStep = new ArrayDeque<>(Collections.nCopies(20, 0));
    private final NoticeCommitter committer =
            new NoticeCommitter(0, disk, (_, message) -> enqueue(message), new SplittableRandom(1), 0);
    private long nowMillis;
    private long stampMillis;
    private long delayMillis;
    private boolean ledgerWorks = true;
    private int wins;

    /** Receipts come after their senders have had 503, or after their batches have been forgotten. */
    @ParameterizedTest
    @ValueSource(longs = {8_000, 15_000})
    void biddingFallsWhenNoWinIsAnsweredInTimeAndComesBackAfterwards(long lateMillis) {
        delayMillis = lateMillis;
        run(30);
        int before = wins;
        run(40);
        assertThat(wins - before).isLessThan(400 * MOST_BIDS_A_STEP / 20);

        delayMillis = 0;
        run(50);
        assertThat(committer.bidShare()).isEqualTo(1);
        assertThat(disk.segments).isEmpty();
    }

    @Test
    void anOutageLowersNoShare() {
        run(10);
        ledgerWorks = false;
        double lowest = run(20);
        ledgerWorks = true;
        assertThat(Math.min(lowest, run(20))).isEqualTo(1);
    }

    /** Stamps resume just before wins run out of patience, and receipts just after. */
    @Test
    void norDoesAnElectionThatIsJustShorterThanAWinsPatience() {
        run(10);
        ledgerWorks = false;
        delayMillis = 2_800;
        run(2);
        ledgerWorks = true;
        delayMillis = 0;
        assertThat(run(20)).isEqualTo(1);
    }

    /** Returns the lowest share. */
    private double run(int seconds) {
        double lowest = 1;
        for (long until = nowMillis + seconds * 1_000L; nowMillis < until; ) {
            nowMillis += STEP_MILLIS;
            stampMillis = ledgerWorks ? nowMillis : stampMillis;
            bidsByStep.add((int) (MOST_BIDS_A_STEP * committer.bidShare()));
            for (int left = bidsByStep.remove(); left > 0; left--) {
                var bid = new Bid(0, 1, 1, 20_000, 1, 0, wins++, 1_000, 1_000, 1_000_000, 0, "x", "c", "r", "1");
                committer.submit(new Notice(Notice.Kind.WIN, bid, 1_000, 0), (_, _) -> {}, 0);
            }
            committer.tick("broker", stampMillis, LedgerTerms.UNKNOWN, nowMillis * Terms.NANOS_PER_MILLI);
            disk.work();
            while (ledgerWorks && !atLedger.isEmpty() && atLedger.element().dueMillis <= nowMillis) {
                NoticeMessage.Notices batch = atLedger.remove().batch;
                var receipts = Collections.nCopies(batch.notices().size(), Receipt.SAVED);
                committer.receive(
                        new NoticeMessage.Receipts(0, batch.batch(), receipts),
                        (nowMillis + 1) * Terms.NANOS_PER_MILLI);
            }
            lowest = Math.min(lowest, committer.bidShare());
        }
        return lowest;
    }

    private void enqueue(Message message) {
        if (message instanceof NoticeMessage.Notices batch && seen.add(batch.batch())) {
            atLedger.add(new Queued(batch, nowMillis + delayMillis));
        }
    }
}
