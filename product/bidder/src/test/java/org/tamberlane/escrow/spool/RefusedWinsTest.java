package org.tamberlane.escrow.spool;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.helpers.NOPLogger;
import org.tamberlane.bidder.notice.DiskFiles;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.BidField;
import org.tamberlane.escrow.message.BooksTime;
import org.tamberlane.escrow.message.KeyPins;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.NoticeMessage.Receipts;
import org.tamberlane.escrow.message.RateTable;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.notice.NoticeCommitter;
import org.tamberlane.escrow.wire.Format;

/** A bidder runs for over a month beside books that lack the bid of a spooled win. */
class RefusedWinsTest {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final long BID_MILLIS = 20_000 * DAY_MILLIS;

    private record Task(long dueMillis, Runnable work) {}

    private final List<Task> tasks = new ArrayList<>();
    private long nowMillis;

    private final SpoolThreads threads = new SpoolThreads() {
        @Override
        public Executor control() {
            return of(Job.COUNT);
        }

        @Override
        public void run(Job job, long afterMillis, Runnable task) {
            tasks.add(new Task(nowMillis + afterMillis, task));
        }

        @Override
        public Runnable startFirstWriter(Runnable step) {
            return () -> {};
        }

        @Override
        public void close() {}
    };

    @Test
    void itIsOfferedEachDayAndKeepsItsUsersForAsLongAsACapCouldCountThem(@TempDir Path folder) throws IOException {
        var win = new NoticeFields()
                .set(new Notice(
                        Notice.Kind.WIN,
                        new Bid(0, 7, 1, 20_000, 9, 0, 1, 5, 100, 1, BID_MILLIS, "x", "c", "r", "i"),
                        100,
                        0));
        win.set(BidField.USER, 11);
        win.set(BidField.SECOND_USER, 12);
        var _ = open(folder).append(1, List.of(List.of(win.notice())));
        runDueTasks();
        List<Notices> sent = new ArrayList<>();
        Spool spool = open(folder);
        var committer = new NoticeCommitter(
                0,
                spool,
                (_, message) -> {
                    if (message instanceof Notices batch) {
                        sent.add(batch);
                    }
                },
                new SplittableRandom(1),
                0);

        List<Bid> offered = new ArrayList<>();
        for (int day = 0; day < 33; day++) {
            for (int step = 0; step < 5; step++, nowMillis++) {
                runDueTasks();
                committer.tick("broker", 0, termsAt(BID_MILLIS + nowMillis), nowMillis * 1_000_000);
                for (Notices batch : sent) {
                    batch.notices().forEach(each -> offered.add(each.bid()));
                    var receipts = Collections.nCopies(batch.notices().size(), Receipt.REFUSED);
                    committer.receive(new Receipts(0, batch.batch(), receipts), nowMillis * 1_000_000);
                }
                sent.clear();
            }
            assertThat(spool.bytes()).isZero();
            assertThat(spool.refusedBytes()).isPositive();
            nowMillis += DAY_MILLIS;
        }

        assertThat(offered)
                .hasSize(33)
                .allMatch(bid -> bid.id().equals(win.notice().bid().id()));
        assertThat(offered.subList(0, 31)).containsOnly(win.notice().bid());
        assertThat(offered.subList(31, 33))
                .allMatch(bid -> bid.user() == 0 && bid.otherUsers().isEmpty());
    }

    private Spool open(Path folder) throws IOException {
        return new Spool(0, folder, new DiskFiles(), threads, new SplittableRandom(1), NOPLogger.NOP_LOGGER);
    }

    private void runDueTasks() {
        for (int place = 0; place < tasks.size(); ) {
            if (tasks.get(place).dueMillis <= nowMillis) {
                tasks.remove(place).work.run();
            } else {
                place++;
            }
        }
    }

    private static LedgerTerms termsAt(long wallMillis) {
        return new LedgerTerms(
                Format.NEWEST,
                1,
                300_000,
                0,
                0,
                0,
                0,
                List.of(),
                new BooksTime(wallMillis, 0),
                KeyPins.NONE,
                RateTable.NONE,
                0,
                0);
    }
}
