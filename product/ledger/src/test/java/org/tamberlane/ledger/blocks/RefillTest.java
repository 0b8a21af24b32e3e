package org.tamberlane.ledger.blocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.ledger.blocks.BlockLog.Filling;

/** A log of about 40 MB in several files, and replicas that copy it. */
class RefillTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final long MINUTE = Duration.ofMinutes(1).toMillis();
    private static final int BLOCKS = 200;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final AtomicInteger singleFetches = new AtomicInteger();

    @TempDir
    private Path folder;

    private BlockLog source;
    private int appended;
    private List<String> peers = List.of("sound");
    private volatile long suppliedUntil = Long.MAX_VALUE;

    @BeforeEach
    void write() throws IOException {
        source = open("source");
        while (appended < BLOCKS) {
            append();
        }
    }

    @AfterEach
    void nothingFailed() {
        assertThat(failures).isEmpty();
    }

    @Test
    void rangesComeFromThePeerThatHasThem() throws Exception {
        peers = List.of("empty", "failing", "damaged", "sound");
        BlockLog copy = open("copy");

        copy.moveEnd(source.endOffset(), Filling.AT_ONCE);
        copy.awaitUsable();

        assertThat(copy.isWhole()).isTrue();
        assertThat(singleFetches).as("at the start, and past the damage").hasValueLessThanOrEqualTo(2);
        assertSameAsSource(copy);
    }

    @Test
    void whatHasExpiredAtThePeersIsLeftOut() throws Exception {
        source.syncAndExpire(BLOCKS / 2 * MINUTE);
        BlockLog copy = open("copy");

        copy.moveEnd(source.endOffset(), Filling.BEHIND_IF_LONG);

        await().atMost(PATIENCE).until(copy::isWhole);
        assertThat(copy.expiredUntilMillis()).isPresent().isEqualTo(source.expiredUntilMillis());
        assertSameAsSource(copy);
    }

    @Test
    void whileALongGapIsFilledOnlyNewerBlocksAreReadAndNoRestartOrSnapshotHidesIt() throws Exception {
        suppliedUntil = 0;
        long gapEnd = source.endOffset();
        BlockLog first = open("copy");
        first.moveEnd(gapEnd, Filling.BEHIND_IF_LONG);
        assertThatThrownBy(first::expiredUntilMillis).isInstanceOf(NotFetchedException.class);
        suppliedUntil = gapEnd * 3 / 4;
        for (int i = 0; i < 70; i++) {
            append(first);
        }
        await().atMost(PATIENCE).until(() -> first.lackingBytes() < gapEnd * 3 / 4);

        assertThat(digests(first, gapEnd)).hasSize(70).isEqualTo(digests(source, gapEnd));
        assertThatThrownBy(() -> digests(first, gapEnd - 1)).isInstanceOf(NotFetchedException.class);

        first.syncAndExpire(0);
        first.close();
        first.endRefill();
        BlockLog restarted = open("copy");
        restarted.moveEnd(source.endOffset(), Filling.BEHIND_IF_LONG);
        append(restarted);
        append();
        restarted.moveEnd(source.endOffset(), Filling.BEHIND_IF_LONG);
        append(restarted);

        assertThat(restarted.isWhole()).isFalse();
        assertThatThrownBy(() -> digests(restarted, 0)).isInstanceOf(NotFetchedException.class);

        suppliedUntil = Long.MAX_VALUE;
        await().atMost(PATIENCE).until(restarted::isWhole);
        assertSameAsSource(restarted);
        assertThat(folder.resolve("copy")).isDirectoryNotContaining("glob:**/lacking-*");
    }

    @Test
    void blocksThatAKilledRefillWroteAreSyncedBeforeTheyCount() throws Exception {
        Path copy = folder.resolve("copy");
        try (var killed = new Segments(copy, Segments.WINS)) {
            new GapNote(copy).open(0, source.endOffset());
            for (long offset = 0; offset < source.endOffset(); ) {
                List<Block> blocks = source.segments().read(offset);
                killed.write(blocks);
                offset = blocks.getLast().endOffset();
            }
        }
        Path syncs = folder.resolve("syncs.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            BlockLog restarted = open("copy");
            restarted.moveEnd(source.endOffset(), Filling.AT_ONCE);
            await().atMost(PATIENCE).until(restarted::isWhole);
            recording.dump(syncs);
        }

        try (Stream<Path> files = Files.list(copy)) {
            assertThat(RecordingFile.readAllEvents(syncs))
                    .map(sync -> sync.getString("path"))
                    .containsAll(files.map(Path::toString).toList());
        }
    }

    /** With the peers gone, so that nothing is repaired. */
    private void assertSameAsSource(BlockLog copy) throws Exception {
        suppliedUntil = 0;
        assertThat(digests(copy, 0)).isEqualTo(digests(source, 0));
    }

    private void append(BlockLog... others) throws IOException {
        byte[] rows = new byte[appended == BLOCKS / 3 ? 5 << 20 : random.nextInt(1, 350_000)];
        random.nextBytes(rows);
        source.append(appended * MINUTE, rows);
        for (BlockLog other : others) {
            other.append(appended * MINUTE, rows);
        }
        appended++;
    }

    private static List<Integer> digests(BlockLog log, long from) throws Exception {
        List<Integer> digests = new ArrayList<>();
        log.scan(from, log.endOffset(), block -> digests.add(Arrays.hashCode(Block.join(List.of(block)))));
        return digests;
    }

    private BlockLog open(String name) throws IOException {
        return new BlockLog(new Segments(folder.resolve(name), Segments.WINS), new Peers(), 1 << 20, failures::add);
    }

    private final class Peers implements Copies {
        @Override
        public Optional<List<Block>> fetch(long offset) {
            singleFetches.incrementAndGet();
            try {
                Segments segments = source.segments();
                return offset < suppliedUntil
                        ? Optional.of(segments.read(Math.max(offset, segments.firstOffset())))
                        : Optional.empty();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public Optional<Range> ask(long offset, int length, Set<String> notOf, boolean isAwaited) {
            return peers.stream()
                    .filter(peer -> !notOf.contains(peer))
                    .findFirst()
                    .map(peer -> new Range(
                            peer, offset, length, CompletableFuture.supplyAsync(() -> answer(peer, offset, length))));
        }

        private byte[] answer(String peer, long offset, int length) {
            try {
                byte[] bytes = source.segments().readBytes(offset, length);
                if (peer.equals("failing")) {
                    throw new IOException("the link has closed");
                }
                if (peer.equals("damaged")) {
                    bytes[length / 2]++;
                }
                return peer.equals("empty") || offset >= suppliedUntil ? new byte[0] : bytes;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
