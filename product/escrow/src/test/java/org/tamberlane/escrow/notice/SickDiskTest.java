package org.tamberlane.escrow.notice;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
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

/** A committer whose disk is full or stalled while the ledger is out of reach. Senders wait while it is full. */
class SickDiskTest {
    private static final long STEP_MILLIS = 100;

    private final ArrayDeque<Integer> inSockets = new ArrayDeque<>();
    private final List<Message> sent = new ArrayList<>();
    private final BitSet arrived = new BitSet();
    private final BitSet onRecord = new BitSet();
    private final SplittableRandom random = new SplittableRandom(1);
    private ModelDisk disk = new ModelDisk(8_000, List.of());
    private NoticeCommitter committer = start();
    private long nowNanos;
    private int syncSteps = 1;
    private boolean stalled;
    private boolean ledgerAnswers;
    private int unanswered;
    private int mostInMemory;

    @Test
    void afterAShortOutageASpoolDrainsAtOnce() {
        run(5, 400, each -> each);
        ledgerAnswers = true;
        run(5, 0, each -> each);
        ledgerAnswers = false;
        run(5, 600, each -> 100_000 + each);
        ledgerAnswers = true;
        run(3, 0, each -> each);

        assertThat(onRecord.cardinality()).isEqualTo(arrived.cardinality());
    }

    @Test
    void winsThatAFullDiskRefusedReachItOnceItIsSoundAndOutlastARestart() {
        disk.full = true;
        run(10, 10, each -> each);
        disk.full = false;
        run(5, 0, each -> each);

        assertThat(committer.noticesInMemory()).isZero();
        assertAllAreRecordedAfterARestart();
    }

    @Test
    void retriesTakeNoRoomWhileTheDiskIsFull() {
        disk.full = true;
        run(120, 200, each -> each % 2_000);

        assertThat(mostInMemory).isLessThan(10_000);
        disk.full = false;
        run(5, 0, each -> each);
        assertThat(disk.wins()).hasSize(2_000);
        assertAllAreRecordedAfterARestart();
    }

    @Test
    void aFloodOfRepeatsOnASlowDiskCostsNoOtherWin() {
        syncSteps = 10;
        run(12, 5_000, each -> each % 500 == 0 ? each : 1);
        run(10, 0, each -> each);

        assertThat(disk.wins()).hasSize(arrived.cardinality());
        assertAllAreRecordedAfterARestart();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withMemoryFullSendersWaitUntilTheDiskOrTheLedgerIsBack(boolean byLedger) {
        stalled = true;
        run(15, 2_000, each -> each);
        run(10, 0, each -> each);
        assertThat(committer.isFull()).isTrue();
        assertThat(inSockets).isNotEmpty();
        assertThat(mostInMemory).isEqualTo(NoticeCommitter.FULL_AT);

        ledgerAnswers = byLedger;
        stalled = byLedger;
        run(20, 0, each -> each);

        assertThat(inSockets).isEmpty();
        assertThat(committer.noticesInMemory()).isZero();
        stalled = false;
        assertAllAreRecordedAfterARestart();
    }

    @Test
    void aWinIsTakenEvenWhenMemoryIsFull() {
        int wins = 2 * NoticeCommitter.FULL_AT;
        for (int number = 0; number < wins; number++) {
            submit(number);
        }
        ledgerAnswers = true;
        run(20, 0, each -> each);

        assertThat(onRecord.cardinality()).isEqualTo(wins);
        assertThat(disk.segments).isEmpty();
    }

    @Test
    void aKillLosesNoWinThatWasTakenEvenIfSyncsAreSlow() {
        syncSteps = 20;
        run(4, 10, each -> each);

        assertThat(disk.wins()).hasSizeLessThan(arrived.cardinality());
        unanswered = 0;
        assertAllAreRecordedAfterARestart();
    }

    @Test
    void aMendedDiskKeepsCopiesAgainThoughTheLedgerTookWhatItRefused() {
        disk.full = true;
        run(4, 1, each -> each);
        ledgerAnswers = true;
        run(20, 0, each -> each);
        disk.full = false;
        ledgerAnswers = false;
        stalled = true; // The first sync is slow, and shows nothing yet.
        run(4, 10, each -> 1_000 + each);

        stalled = false;
        unanswered = 0;
        assertAllAreRecordedAfterARestart();
    }

    @Test
    void aSpoolThatWasSentIntoADeadLinkDrainsThoughAnEarlierOneHadWidenedTheWindow() {
        run(5, 400, each -> each);
        ledgerAnswers = true;
        run(5, 0, each -> each);
        ledgerAnswers = false;
        run(30, 100, each -> 100_000 + each);
        ledgerAnswers = true;
        run(10, 0, each -> each);

        assertThat(onRecord.cardinality()).isEqualTo(arrived.cardinality());
    }

    @Test
    void aWinThatNoTickHasTakenKeepsItsCopyThoughTheRestOfItsPageIsCommitted() {
        ledgerAnswers = true;
        submit(1);
        committer.tick("broker", 0, LedgerTerms.UNKNOWN, nowNanos);
        submit(2);
        sent.forEach(this::deliver);
        sent.clear();
        assertThat(onRecord.stream()).containsExactly(1);

        unanswered--;
        assertAllAreRecordedAfterARestart();
    }

    @Test
    void theCopiesOfRecentWinsGoOnceTheyAreSpooledOrCommitted() {
        run(1, 10, each -> each);
        assertThat(disk.pages).isNotEmpty();
        run(3, 0, each -> each);
        assertThat(disk.pages).isEmpty();

        ledgerAnswers = true;
        run(2, 10, each -> 1_000 + each);
        assertThat(disk.pages).isEmpty();
    }

    @Test
    void retriesOfMoreWinsThanMemoryHoldsAreNotStoredAgain() {
        run(30, 2_000, each -> each % 300_000);
        run(5, 0, each -> each);

        assertThat(disk.wins().size()).isEqualTo(300_000);
        assertAllAreRecordedAfterARestart();
    }

    private void assertAllAreRecordedAfterARestart() {
        assertThat(unanswered).isZero();
        disk = disk.afterRestart();
        committer = start();
        ledgerAnswers = true;
        run(20, 0, each -> each);

        assertThat(onRecord).isEqualTo(arrived);
        assertThat(disk.segments).isEmpty();
    }

    private NoticeCommitter start() {
        return new NoticeCommitter(0, disk, (_, message) -> sent.add(message), random, nowNanos);
    }

    /** {@code numberOf} gives the bid of each notice, from how many came before it. */
    private void run(int seconds, int noticesPerStep, IntUnaryOperator numberOf) {
        for (int step = 0; step < seconds * 1_000L / STEP_MILLIS; step++) {
            for (int i = 0; i < noticesPerStep; i++) {
                inSockets.add(numberOf.applyAsInt(step * noticesPerStep + i));
            }
            while (!inSockets.isEmpty() && !committer.isFull()) {
                submit(inSockets.remove());
            }
            mostInMemory = Math.max(mostInMemory, committer.noticesInMemory());
            nowNanos += STEP_MILLIS * Terms.NANOS_PER_MILLI;
            committer.tick("broker", 0, LedgerTerms.UNKNOWN, nowNanos);
            if (!stalled && step % syncSteps == 0) {
                disk.work();
            }
            sent.forEach(this::deliver);
            sent.clear();
        }
    }

    private void submit(int number) {
        arrived.set(number);
        unanswered++;
        var bid = new Bid(0, 1, 1, 20_000, 1, 0, number, 1_000, 1_000, 1_000_000, 0, "x", "c", "r", "1");
        committer.submit(new Notice(Notice.Kind.WIN, bid, 1_000, 0), (_, _) -> unanswered--, 0);
    }

    private void deliver(Message message) {
        if (ledgerAnswers && message instanceof NoticeMessage.Notices batch) {
            batch.notices().forEach(win -> onRecord.set((int) win.bid().number()));
            var receipts = Collections.nCopies(batch.notices().size(), Receipt.SAVED);
            committer.receive(new NoticeMessage.Receipts(0, batch.batch(), receipts), nowNanos + 1_000_000);
        }
    }
}
