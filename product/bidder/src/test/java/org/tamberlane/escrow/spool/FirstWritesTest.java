package org.tamberlane.escrow.spool;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.helpers.NOPLogger;
import org.tamberlane.bidder.notice.DiskFiles;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;

/** A bidder whose ledger is quick, so that only first writes show how its disk is. */
class FirstWritesTest {
    private final NoticeFields win = new NoticeFields()
            .set(new Notice(
                    Notice.Kind.WIN, new Bid(0, 7, 1, 20_000, 9, 0, 1, 5, 100, 1, 6, "x", "c", "r", "i"), 100, 0));
    private final List<Runnable> syncs = new ArrayList<>();
    private Runnable writer;
    private boolean writesFail;
    private boolean syncsFail;
    private int openFiles;
    private Spool spool;

    @BeforeEach
    void open(@TempDir Path dataDir) throws IOException {
        spool = new Spool(0, dataDir, new Disk(), new Threads(), new SplittableRandom(1), NOPLogger.NOP_LOGGER);
    }

    @Test
    void aFailedWriteAndAFailedSyncAreCounted() {
        writeAndSync();
        assertThat(spool.firstWriteFailures()).isZero();
        writesFail = true;
        writeAndSync();
        assertThat(spool.firstWriteFailures()).isOne();
        writesFail = false;
        syncsFail = true;
        writeAndSync();
        assertThat(spool.firstWriteFailures()).as("of the file and of its copy").isEqualTo(3);
    }

    @Test
    void soAreTheWinsThatAStalledDiskLeavesOut() {
        for (int i = 0; i < 200_007; i++) {
            spool.copy(1, win);
        }
        assertThat(spool.firstWriteFailures()).isEqualTo(7);
    }

    @Test
    void aSyncThatHangsKeepsOnlySoManyFilesOpen() {
        for (int page = 1; page <= 1_000; page++) {
            spool.copy(page, win);
            writer.run();
            spool.removePage(page);
            writer.run();
        }
        assertThat(openFiles).isEqualTo(FirstWrites.MOST_AWAITING_CLOSE);
        assertThat(syncs).hasSize(2 * openFiles);
        long failures = spool.firstWriteFailures();
        assertThat(failures).isPositive();

        syncs.forEach(Runnable::run);
        assertThat(openFiles).isZero();
        spool.copy(1_001, win);
        writer.run();
        assertThat(spool.firstWriteFailures()).isEqualTo(failures);
    }

    private void writeAndSync() {
        spool.copy(1, win);
        writer.run();
        syncs.forEach(Runnable::run);
        syncs.clear();
    }

    private final class Threads implements SpoolThreads {
        @Override
        public Executor control() {
            return Runnable::run;
        }

        @Override
        public void run(Job job, long afterMillis, Runnable task) {
            syncs.add(task);
        }

        @Override
        public Runnable startFirstWriter(Runnable step) {
            writer = step;
            return () -> {};
        }

        @Override
        public void close() {}
    }

    private final class Disk extends DiskFiles {
        @Override
        public Output open(Path file) {
            openFiles++;
            return new Output() {
                @Override
                public void write(ByteBuffer bytes, long position) throws IOException {
                    failIf(writesFail);
                }

                @Override
                public void sync() throws IOException {
                    failIf(syncsFail);
                }

                @Override
                public void close() {
                    openFiles--;
                }
            };
        }

        @Override
        public long freeBytes(Path folder) {
            return Long.MAX_VALUE;
        }

        private static void failIf(boolean fails) throws IOException {
            if (fails) {
                throw new IOException("Input/output error");
            }
        }
    }
}
