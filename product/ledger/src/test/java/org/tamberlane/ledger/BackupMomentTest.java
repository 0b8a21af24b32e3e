package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
import org.tamberlane.ledger.backup.Backup;
import org.tamberlane.ledger.backup.Moment;
import org.tamberlane.ledger.shard.ShardLeader;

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
            found(fleet);
            var made = new AtomicInteger();
            var isOver = new AtomicBoolean();
            var begun = new CountDownLatch(CAMPAIGNS_FIRST);
            var writer = threads.submit(() -> {
                while (!isOver.get()) {
                    create(fleet, made.get());
                    made.incrementAndGet();
                    begun.countDown();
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

    @Test
    void editsThatComeWhileABackupIsSentAreInNoShardOfIt() throws Exception {
        try (var fleet = new TestFleet(folder, ALL)) {
            found(fleet);
            Path file = folder.resolve("backup.zip");
            create(fleet, 0);
            try (Moment moment = Moment.capture(List.of(fleet.shard("b", 0), fleet.shard("b", 1)));
                    OutputStream out = Files.newOutputStream(file)) {
                create(fleet, 1);
                create(fleet, 2);
                fleet.shard("b", 1).catchUp();
                Backup.write(moment, out);
            }

            assertThat(campaignsIn(file, 3)).containsExactly(0);
        }
    }

    @Test
    void anyNodeCanHaveTheLeaderLetAnEditWaitAndThePauseEndsByItself() throws Exception {
        try (var fleet = new TestFleet(folder, ALL)) {
            found(fleet);
            var made = new AtomicInteger();
            for (String name : ALL) {
                // A change of leader ends a pause early.
                await().atMost(TestFleet.PATIENCE).pollInSameThread().untilAsserted(() -> {
                    long startNanos = System.nanoTime();
                    fleet.shard(name, 0).pauseEdits(true);
                    create(fleet, made.getAndAdd(TestFleet.SHARDS));
                    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                            .isGreaterThanOrEqualTo(ShardLeader.LONGEST_EDIT_PAUSE);
                });
            }
        }
    }

    @Test
    void anEditThatStopsACampaignDoesNotWaitForThePause() throws Exception {
        try (var fleet = new TestFleet(folder, ALL)) {
            found(fleet);
            var made = new AtomicInteger();
            // A stall can slow any one edit, but none that waits for the pause is this quick.
            await().atMost(TestFleet.PATIENCE).pollInSameThread().untilAsserted(() -> {
                int number = made.getAndAdd(TestFleet.SHARDS);
                create(fleet, number);
                long startNanos = System.nanoTime();
                fleet.shard("a", 0).pauseEdits(true);
                fleet.json("a", "PATCH", "/v1/campaigns/" + id(number), "{\"status\": \"paused\"}");
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(ShardLeader.LONGEST_EDIT_PAUSE);
            });
        }
    }

    private static void found(TestFleet fleet) throws Exception {
        for (String name : ALL) {
            fleet.onDisk(name, "init");
        }
        fleet.start(ALL);
        fleet.awaitReady(ALL);
    }

    private static void create(TestFleet fleet, int number) {
        await().atMost(TestFleet.PATIENCE)
                .pollInSameThread()
                .pollDelay(Duration.ZERO)
                .untilAsserted(() -> fleet.json("a", "PUT", "/v1/campaigns/" + id(number), LedgerTest.CAMPAIGN));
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
