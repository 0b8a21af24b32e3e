package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.books.Books;
import org.tamberlane.books.history.MemoryHistoryLog;
import org.tamberlane.escrow.Terms;

@Tag("cluster")
class BackupMomentTest {
    private static final String[] ALL = {"a", "b", "c"};
    private static final int BACKUPS = 6;
    private static final int CAMPAIGNS_FIRST = 20;

    @TempDir
    private Path folder;

    /** Campaigns are made one after another, in the two shards by turns, so a backup must have the first so many. */
    @Test
    void underEditsThatNeverPauseABackupHasNoEditWithoutAllEarlierOnes() throws Exception {
        try (var fleet = new TestFleet(folder, ALL);
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (String name : ALL) {
                fleet.onDisk(name, "init");
            }
            fleet.start(ALL);
            fleet.awaitReady(ALL);
            var made = new AtomicInteger();
            var isOver = new AtomicBoolean();
            var begun = new CountDownLatch(CAMPAIGNS_FIRST);
            var writer = threads.submit(() -> {
                while (!isOver.get()) {
                    try {
                        fleet.json("a", "PUT", "/v1/campaigns/" + id(made.get()), LedgerTest.CAMPAIGN);
                        made.incrementAndGet();
                        begun.countDown();
                    } catch (AssertionError refused) {
                        assertThat(refused).hasMessageContaining("503");
                    }
                }
                return made.get();
            });
            try {
                assertThat(begun.await(TestFleet.PATIENCE.toSeconds(), TimeUnit.SECONDS))
                        .isTrue();
                for (int number = 0; number < BACKUPS; number++) {
                    Path file = folder.resolve(number + ".zip");
                    int before = made.get();
                    fleet.through(ALL[number % ALL.length], "backup", file.toString());
                    List<Integer> found = campaignsIn(file, made.get() + 1);

                    assertThat(found).hasSizeGreaterThanOrEqualTo(before);
                    assertThat(found)
                            .isEqualTo(IntStream.range(0, found.size()).boxed().toList());
                }
            } finally {
                isOver.set(true);
            }
            assertThat(writer.get()).isPositive();
        }
    }

    private static List<Integer> campaignsIn(Path backup, int most) throws Exception {
        try (var zip = new ZipFile(backup.toFile())) {
            Books[] shards = new Books[TestFleet.SHARDS];
            for (int shard = 0; shard < shards.length; shard++) {
                shards[shard] = Books.read(zip.getInputStream(zip.getEntry(shard + "/books")), new MemoryHistoryLog());
            }
            return IntStream.range(0, most)
                    .filter(number -> shards[number % shards.length]
                            .reports()
                            .packedCampaign(id(number))
                            .isPresent())
                    .boxed()
                    .toList();
        }
    }

    private static String id(int number) {
        return IntStream.iterate(0, each -> each + 1)
                .mapToObj(each -> "c" + number + "-" + each)
                .filter(id -> Terms.shardOf(id, TestFleet.SHARDS) == number % TestFleet.SHARDS)
                .findFirst()
                .orElseThrow();
    }
}
