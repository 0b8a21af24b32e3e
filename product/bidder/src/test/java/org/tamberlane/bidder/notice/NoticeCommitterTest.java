package org.tamberlane.bidder.notice;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.bidder.notice.Samples.loss;
import static org.tamberlane.bidder.notice.Samples.win;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.escrow.flow.Lane;
import org.tamberlane.escrow.message.Addition;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.message.ShownBid;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.notice.NoticeCommitter;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.escrow.spool.Spool;
import org.tamberlane.escrow.wire.Format;

@Timeout(60)
@SuppressWarnings("FutureReturnValueIgnored")
class NoticeCommitterTest {
    private static final long SECOND = 1_000_000_000L;

    @TempDir
    Path dataDir;

    private final List<NoticeMessage.Notices> sent = new ArrayList<>();
    private final List<NoticeMessage.Claims> claims = new ArrayList<>();
    private final Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();
    private BlockingQueue<Runnable> controlTasks;
    private long nowNanos;
    private Spool spool;
    private NoticeCommitter committer;

    @BeforeEach
    void open() throws IOException {
        controlTasks = new LinkedBlockingQueue<>();
        spool = SpoolExecutors.open(0, dataDir, new DiskFiles(), controlTasks::add);
        committer = new NoticeCommitter(0, spool, (_, message) -> record(message), new SplittableRandom(), 0);
    }

    /** Closing does not wait for a write that is under way, which could make a file while the folder is being deleted. */
    @AfterEach
    void closeAndAwaitTheDisk() throws IOException, InterruptedException {
        close();
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (!earlierThreads.contains(thread) && thread.getName().matches("(spool|recent)-.*")) {
                thread.join();
            }
        }
    }

    private void close() throws IOException {
        spool.close();
    }

    @Test
    void aFileThatWasSetAsideIsForwardedOnceItCanBeRead() throws Exception {
        spool.close();
        leave(win(1));
        var failing = new AtomicBoolean(true);
        spool = SpoolExecutors.open(0, dataDir, failingWhile(failing), controlTasks::add);
        committer = new NoticeCommitter(0, spool, (_, message) -> record(message), new SplittableRandom(), 0);
        while (committer.awaitsReceipts()) {
            committer.tick("a", 0, LedgerTerms.UNKNOWN, nowNanos += 5 * SECOND);
            controlTasks.take().run();
        }
        assertThat(sent).isEmpty();

        failing.set(false);
        while (!committer.awaitsReceipts()) {
            Thread.sleep(10);
            committer.tick("a", 0, LedgerTerms.UNKNOWN, nowNanos);
        }
        controlTasks.take().run();
        committer.tick("a", 0, LedgerTerms.UNKNOWN, nowNanos);

        assertThat(sent.getLast().notices()).extracting(Notice::bid).containsExactly(win(1).bid());
    }

    @Test
    void aFileThatIsSetAsideClaimsItsMoneyMeanwhile() throws Exception {
        spool.close();
        leave(win(1).in(new TakenBy(7, 0, true)));
        spool = SpoolExecutors.open(0, dataDir, failingWhile(new AtomicBoolean(true)), controlTasks::add);
        committer = new NoticeCommitter(0, spool, (_, message) -> record(message), new SplittableRandom(), 0);
        while (committer.awaitsReceipts()) {
            committer.tick("a", 0, LedgerTerms.UNKNOWN, nowNanos += 5 * SECOND);
            controlTasks.take().run();
        }

        tick("a", 100, 60 * SECOND);

        assertThat(claims).singleElement().satisfies(made -> {
            assertThat(made.taker()).isEqualTo(7);
            assertThat(made.largest().getFirst().nanoUsd())
                    .isEqualTo(win(1).bid().reservedNanoUsd());
        });
    }

    @ParameterizedTest(name = "taken {0} ms after its bid, until it is {1}")
    @CsvSource({"1000, SAVED", "600000, SAVED", "600000, GONE"})
    void aSpooledWinThatIsRefusedIsForwardedAgainAtTheNextStart(long millis, Receipt last) throws Exception {
        var terms = new LedgerTerms(Format.NEWEST, 1, 300_000, 0, win(1).bid().epoch(), 0, 0, List.of());
        close();
        var takenBy = new TakenBy(7, win(1).bid().stampMillis() + millis, true);
        leave(win(1).in(takenBy));

        for (Receipt receipt : List.of(Receipt.REFUSED, Receipt.REFUSED, last)) {
            sent.clear();
            open();
            List<Path> offered = files();
            assertThat(offered).isNotEmpty();
            while (sent.isEmpty()) {
                committer.tick("a", 0, terms, nowNanos);
                runControlTask();
            }
            assertThat(lastForwarded()).containsExactly(win(1));
            acknowledge(receipt);
            while (!Collections.disjoint(files(), offered)) {
                runControlTask();
            }
            close();
        }

        assertThat(files()).isEmpty();
    }

    @Test
    void aRefusedWinThatWasOnlyInMemoryIsKept() throws Exception {
        Files.delete(dataDir.resolve("notices-0"));
        CompletableFuture<NoticeOutcome> won = submit(win(1));
        tick("a", 0, 0);
        tick("a", 0, NoticeCommitter.PATIENCE_NANOS);
        assertThat(await(won)).isEqualTo(NoticeOutcome.UNSAVED);
        acknowledge(Receipt.REFUSED);
        runControlTask();
        assertThat(committer.noticesInMemory()).isOne();

        Files.createDirectory(dataDir.resolve("notices-0"));
        while (committer.awaitsReceipts() || spool.bytes() > 0) {
            tick("a", 0, nowNanos + SECOND);
            acknowledge(Receipt.REFUSED);
            runControlTask();
        }

        assertThat(left(Spool::nextMended)).extracting(Notice::bid).containsExactly(win(1).bid());
    }

    @ParameterizedTest(name = "its sector is lost: {0}")
    @ValueSource(booleans = {false, true})
    void aWinThatHadNoAnswerOutlastsAKill(boolean isDamaged) throws Exception {
        Path page = dataDir.resolve("notices-0/000000000000000001.recent");
        submit(win(1));
        tick("a", 0, 0);
        Path copy = Path.of(page + ".copy");
        while (!Files.exists(copy) || Files.size(copy) == 0) {
            Thread.sleep(5);
        }
        close();
        if (isDamaged) {
            Files.write(page, new byte[Math.toIntExact(Files.size(page))]);
        }

        List<Notice> read = left(_ -> 1);

        assertThat(read).map(Notice::bid).containsExactly(win(1).bid());
    }

    @Test
    void answersEachNoticeOnlyWithItsReceipt() {
        CompletableFuture<NoticeOutcome> first = submit(win(1));
        CompletableFuture<NoticeOutcome> second = submit(win(2));
        tick("a", 0, 0);
        committer.receive(
                new NoticeMessage.Receipts(0, sent.getLast().batch() + 1, List.of(Receipt.SAVED, Receipt.SAVED)),
                nowNanos);
        assertThat(first).isNotDone();

        acknowledge(Receipt.SAVED, Receipt.GONE);
        assertThat(first).isCompletedWithValue(NoticeOutcome.SAVED);
        assertThat(second).isCompletedWithValue(NoticeOutcome.GONE);
        assertThat(committer.noticesInMemory()).isZero();
    }

    @Test
    void aDeferredWinHoldsUpNoOtherAndIsOfferedUntilItIsOnRecord() throws Exception {
        CompletableFuture<NoticeOutcome> first = submit(win(1));
        CompletableFuture<NoticeOutcome> second = submit(win(2));
        submit(win(3));
        tick("a", 0, 0);
        acknowledge(Receipt.DEFERRED, Receipt.SAVED, Receipt.DEFERRED);
        assertThat(first).isNotDone();
        assertThat(second).isCompletedWithValue(NoticeOutcome.SAVED);

        tick("a", 0, SECOND);
        acknowledge(Receipt.DEFERRED, Receipt.DEFERRED);
        tick("a", 0, 8 * SECOND);
        assertThat(await(first)).isEqualTo(NoticeOutcome.SPOOLED);
        assertThat(lastForwarded()).containsExactly(win(1), win(3));

        acknowledge(Receipt.SAVED, Receipt.DEFERRED);
        tick("a", 0, 9 * SECOND);
        assertThat(lastForwarded()).containsExactly(win(3));
        assertThat(committer.awaitsReceipts()).isTrue();
        acknowledge(Receipt.SAVED);
        assertThat(committer.awaitsReceipts()).isFalse();
        assertThat(committer.noticesInMemory()).isZero();
    }

    @Test
    void repeatsAfterSilenceAndAtOnceToANewBroker() {
        submit(win(1));
        tick("a", 0, 0);
        tick("a", 0, 1);
        assertThat(sent).hasSize(1);
        tick("b", 0, 2);
        tick("b", 0, SECOND);
        acknowledge(Receipt.SAVED);
        tick("b", 0, 9 * SECOND);
        assertThat(sent).hasSize(3).containsOnly(sent.getFirst());
    }

    @Test
    void aRefusedWinIsForwardedAfterARestartAndALossIsNot() throws Exception {
        CompletableFuture<NoticeOutcome> won = submit(win(1));
        CompletableFuture<NoticeOutcome> lost = submit(loss(2));
        tick("a", 0, 0);
        tick("a", 0, NoticeCommitter.PATIENCE_NANOS);
        assertThat(await(won)).isEqualTo(NoticeOutcome.SPOOLED);
        assertThat(await(lost)).isEqualTo(NoticeOutcome.UNSAVED);

        close();
        open();
        tick("a", 0, 0);
        controlTasks.take().run();
        tick("a", 1, 3600 * SECOND);
        assertThat(claims.getLast().taker())
                .isEqualTo(sent.getFirst().notices().getFirst().takenBy().taker());
        assertThat(lastForwarded()).containsExactly(win(1));
        assertThat(spool.bytes()).isPositive();

        acknowledge(Receipt.SAVED);
        while (spool.bytes() > 0) {
            Thread.sleep(5);
        }
        assertThat(dataDir.resolve("notices-0")).isEmptyDirectory();
    }

    @Test
    void aWinThatTheDiskRefusesIsForwardedFromMemory() throws Exception {
        Files.delete(dataDir.resolve("notices-0"));
        CompletableFuture<NoticeOutcome> won = submit(win(1));
        tick("a", 0, 0);
        tick("a", 0, NoticeCommitter.PATIENCE_NANOS);
        assertThat(await(won)).isEqualTo(NoticeOutcome.UNSAVED);

        sent.clear();
        tick("a", 0, 3600 * SECOND);
        assertThat(lastForwarded()).containsExactly(win(1));
    }

    @Test
    void shedsLossesFirstAndThenSpoolsWinsWithoutWaiting() throws Exception {
        for (int i = 0; i < NoticeCommitter.SHED_LOSSES_AT; i++) {
            submit(win(i));
        }
        assertThat(submit(loss(0))).isCompletedWithValue(NoticeOutcome.UNSAVED);
        for (int i = NoticeCommitter.SHED_LOSSES_AT; i < NoticeCommitter.SPOOL_WINS_AT - 1; i++) {
            submit(win(i));
        }
        tick("a", 0, 0);
        CompletableFuture<NoticeOutcome> oneTooMany = submit(win(NoticeCommitter.SPOOL_WINS_AT));
        tick("a", 0, 1);
        assertThat(await(oneTooMany)).isEqualTo(NoticeOutcome.SPOOLED);
    }

    @Test
    void whileOtherWinsAreAnsweredOneWaitsLongerButNotForEver() throws Exception {
        CompletableFuture<NoticeOutcome> slow = submit(win(0));
        tick("a", 0, 0);
        for (int second = 1; second < 7; second++) {
            submit(win(second));
            tick("a", 0, second * SECOND);
            acknowledge(Receipt.SAVED);
        }
        assertThat(spool.bytes()).isZero();
        assertThat(slow).isNotDone();

        tick("a", 0, 7 * SECOND);
        assertThat(await(slow)).isEqualTo(NoticeOutcome.SPOOLED);
    }

    @Test
    void aWinIsSpooledOnceHoweverOftenItIsRepeated() throws Exception {
        long bytes = 0;
        for (int repeat = 0; repeat < 3; repeat++) {
            submit(win(1));
            CompletableFuture<NoticeOutcome> won = submit(win(1));
            tick("a", 0, repeat * SECOND * 10);
            tick("a", 0, repeat * SECOND * 10 + NoticeCommitter.PATIENCE_NANOS);
            assertThat(await(won)).isEqualTo(NoticeOutcome.SPOOLED);
            bytes = repeat == 0 ? spool.bytes() : bytes;
        }
        assertThat(spool.bytes()).isEqualTo(bytes);

        long cost = win(1).costNanoUsd();
        for (Notice other : List.of(
                new Notice(win(1).kind(), win(1).bid(), cost + 1, 0),
                new Notice(win(1).kind(), win(1).bid(), cost, 0, TakenBy.NONE, 0, 2_000_000))) {
            CompletableFuture<NoticeOutcome> won = submit(other);
            tick("a", 0, nowNanos + 10 * SECOND);
            tick("a", 0, nowNanos + NoticeCommitter.PATIENCE_NANOS);
            assertThat(await(won)).isEqualTo(NoticeOutcome.SPOOLED);
            assertThat(spool.bytes()).isGreaterThan(bytes);
            bytes = spool.bytes();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slowWinsLowerTheShareOfBidsAndSlowRepeatsAreSpooledInstead(boolean repeats) throws Exception {
        for (int step = 0; step < 100; step++) {
            IntStream.range(0, 200).forEach(number -> submit(win(number)));
            tick("a", 0, step * SECOND / 10);
            // The ledger takes half as many as come.
            if (step % 2 == 1) {
                NoticeMessage.Notices oldest = sent.getFirst();
                sent.removeIf(batch -> batch.batch() == oldest.batch());
                committer.receive(
                        new NoticeMessage.Receipts(
                                0, oldest.batch(), Collections.nCopies(200, Receipt.SAVED), repeats ? 200 : 0),
                        nowNanos);
            }
        }
        assertThat(committer.bidShare() < 0.5).isEqualTo(!repeats);
        assertThat(committer.bidShare() == 1).isEqualTo(repeats);
        assertThat(committer.isFull()).isFalse();

        var surplus = new Surplus(notice -> notice.number() == 999);
        IntPredicate isSurplus = number -> surplus.includes(new NoticeFields().set(win(number)), committer);
        assertThat(IntStream.range(1_000, 2_000).filter(isSurplus))
                .as("new wins")
                .isEmpty();
        assertThat(IntStream.range(999, 2_000).filter(isSurplus))
                .as("an old win and repeats")
                .hasSize(repeats ? 1_001 : 0);

        int awaited = committer.awaitedWins();
        var likelyRepeat = new CompletableFuture<NoticeOutcome>();
        committer.submit(new NoticeFields().set(win(999)), true, (_, given) -> likelyRepeat.complete(given), 0);
        CompletableFuture<NoticeOutcome> other = submit(win(1_000));
        tick("a", 0, nowNanos + SECOND / 10);
        assertThat(committer.awaitedWins()).isEqualTo(awaited + (repeats ? 1 : 2));
        if (repeats) {
            assertThat(await(likelyRepeat)).isEqualTo(NoticeOutcome.SPOOLED);
            assertThat(other).isNotDone();
            tick("a", 0, nowNanos + SECOND / 2);
            assertThat(committer.bidShare()).isOne();
        }

        IntStream.range(0, Surplus.ALL_SURPLUS_AT).forEach(number -> submit(win(number)));
        tick("a", 0, nowNanos + SECOND / 10);
        assertThat(isSurplus.test(5_000)).as("any win, once many wait").isEqualTo(repeats);
    }

    @Test
    void noticesThatOthersWaitBehindAreAnsweredEarly() throws Exception {
        CompletableFuture<NoticeOutcome> won = submit(win(1));
        CompletableFuture<NoticeOutcome> lost = submit(loss(2));
        tick("a", 0, 0);
        committer.answerOldest();
        tick("a", 0, SECOND / 10);
        assertThat(lost).isNotDone();

        tick("a", 0, 6 * SECOND / 10);
        assertThat(lost).isCompletedWithValue(NoticeOutcome.UNSAVED);
        assertThat(await(won)).isEqualTo(NoticeOutcome.SPOOLED);

        CompletableFuture<NoticeOutcome> later = submit(loss(3));
        tick("a", 0, 2 * SECOND);
        tick("a", 0, 4 * SECOND);
        assertThat(later).isNotDone();
    }

    @Test
    void anOverdueWinIsClaimedAndALossIsNot() {
        submit(loss(1));
        tick("a", 100, 0);
        submit(win(2));
        tick("a", 200, SECOND / 2);
        NoticeMessage.Notices older = sent.getLast();
        submit(win(3));
        tick("a", 300, 3 * SECOND / 5);
        acknowledge(Receipt.SAVED);
        tick("a", 400, SECOND);
        assertThat(claims).isEmpty();
        tick("a", 500, 2 * SECOND);
        assertThat(claims.getLast().largest())
                .extracting(Claim::nanoUsd)
                .containsExactly(win(2).bid().reservedNanoUsd());

        committer.receive(new NoticeMessage.Receipts(0, older.batch(), List.of(Receipt.SAVED)), nowNanos);
        tick("a", 600, 3 * SECOND);
        assertThat(claims.getLast().isEmpty()).isTrue();
    }

    @Test
    void aSpoolThatCannotBeReadClaimsNothing() throws Exception {
        close();
        Files.createDirectory(dataDir.resolve("notices-0/000000000000000001.spool"));
        open();
        tick("a", 100, 0);
        controlTasks.take().run();
        tick("a", 200, 2 * SECOND);
        assertThat(claims).isEmpty();
    }

    @Test
    void aSegmentThatCannotBeRemovedIsDoneWithOnceItHasCommitted() throws Exception {
        CompletableFuture<NoticeOutcome> won = submit(win(1));
        tick("a", 100, 0);
        tick("a", 200, NoticeCommitter.PATIENCE_NANOS);
        assertThat(await(won)).isEqualTo(NoticeOutcome.SPOOLED);
        tick("a", 300, 60 * SECOND);
        assertThat(claims.getLast().isEmpty()).isFalse();

        // Even root can't delete a folder that is not empty.
        Path segment = dataDir.resolve("notices-0/000000000000000001.spool");
        Files.delete(segment);
        Files.createDirectories(segment.resolve("obstacle"));
        acknowledge(Receipt.SAVED);
        while (spool.bytes() > 0) {
            Thread.sleep(5);
        }
        tick("a", 400, 61 * SECOND);
        assertThat(claims.getLast().isEmpty()).isTrue();
    }

    @Test
    void aStalledWriteCountsAsRefusedAndItsWinsAreForwardedMeanwhile() {
        CompletableFuture<NoticeOutcome> won = submit(win(1));
        tick("a", 0, 0);
        // The write's result is never run.
        tick("a", 0, NoticeCommitter.PATIENCE_NANOS);
        assertThat(won).isNotDone();
        tick("a", 0, NoticeCommitter.PATIENCE_NANOS + 5 * SECOND);

        assertThat(won).isCompletedWithValue(NoticeOutcome.UNSAVED);
        assertThat(lastForwarded()).containsExactly(win(1));
        acknowledge(Receipt.SAVED);
        assertThat(committer.noticesInMemory()).isZero();
    }

    @Test
    void aWinThatTheDiskRefusedIsWrittenOnceItIsSound() throws Exception {
        Files.delete(dataDir.resolve("notices-0"));
        CompletableFuture<NoticeOutcome> won = submit(win(1));
        tick("a", 0, 0);
        tick("a", 0, NoticeCommitter.PATIENCE_NANOS);
        assertThat(await(won)).isEqualTo(NoticeOutcome.UNSAVED);

        Files.createDirectory(dataDir.resolve("notices-0"));
        tick("a", 0, NoticeCommitter.PATIENCE_NANOS + SECOND);
        controlTasks.take().run();

        assertThat(left(_ -> 1)).extracting(Notice::bid).containsExactly(win(1).bid());
    }

    @Test
    void aWinOutlastsAKillBeforeAnyTickTakesIt() throws Exception {
        submit(win(1));
        while (files().isEmpty() || Files.size(files().getFirst()) == 0) {
            Thread.sleep(5);
        }
        assertThat(spool.bytes()).isZero();

        close();
        open();
        tick("a", 0, 0);
        controlTasks.take().run();
        tick("a", 0, 1);
        assertThat(lastForwarded()).containsExactly(win(1));
    }

    @Test
    void aDiskThatIsSoundAgainSaysSoWithoutAnotherWin() throws Exception {
        Files.delete(dataDir.resolve("notices-0"));
        CompletableFuture<NoticeOutcome> won = submit(win(1));
        tick("a", 0, 0);
        tick("a", 0, NoticeCommitter.PATIENCE_NANOS);
        assertThat(await(won)).isEqualTo(NoticeOutcome.UNSAVED);
        acknowledge(Receipt.SAVED);
        Thread.sleep(1_200);
        assertThat(spool.isFailing()).isTrue();

        Files.createDirectory(dataDir.resolve("notices-0"));
        while (spool.isFailing()) {
            Thread.sleep(5);
        }
        assertThat(files()).isEmpty();
    }

    /** As an earlier process would. */
    private void leave(Notice win) throws IOException {
        try (Spool earlier = SpoolExecutors.open(0, dataDir, new DiskFiles(), Runnable::run)) {
            earlier.append(1, List.of(List.of(win))).join();
        }
    }

    /** What the next process would find in a segment. */
    private List<Notice> left(ToLongFunction<Spool> segment) throws IOException {
        try (Spool next = SpoolExecutors.open(0, dataDir, new DiskFiles(), Runnable::run)) {
            return next.read(segment.applyAsLong(next)).join();
        }
    }

    /** Only the sums can be read meanwhile. */
    private static DiskFiles failingWhile(AtomicBoolean failing) {
        return new DiskFiles() {
            @Override
            public void read(Path file, ByteBuffer into, long position) throws IOException {
                if (failing.get() && !file.toString().endsWith(".sums")) {
                    throw new IOException("Input/output error");
                }
                super.read(file, into, position);
            }
        };
    }

    private void runControlTask() throws InterruptedException {
        Optional.ofNullable(controlTasks.poll(10, TimeUnit.MILLISECONDS)).ifPresent(Runnable::run);
    }

    private List<Path> files() throws IOException {
        try (var files = Files.list(dataDir.resolve("notices-0"))) {
            return files.toList();
        }
    }

    @Test
    void eventsWaitForTheUpgradeAndAFloodOfClicksLeavesRoomForConversionsAndGoesBehindWins() {
        ShownBid bid = ShownBid.of(new NoticeFields().set(win(1)));
        committer.tick("a", 0, new LedgerTerms(8, 1, 300_000, 0, 0, 0, 0, List.of()), nowNanos);
        assertThat(submit(bid.conversion(0, 0))).isCompletedWithValue(NoticeOutcome.UNSAVED);

        var terms = new LedgerTerms(Format.EVENTS, 1, 300_000, 0, 0, 0, 0, List.of());
        committer.tick("a", 0, terms, nowNanos);
        assertThat(Stream.generate(() -> submit(bid.click())).limit(50_000).filter(outcome -> !outcome.isDone()))
                .hasSize(2_000);
        CompletableFuture<NoticeOutcome> conversion = submit(bid.conversion(0, 0));
        submit(win(1));
        committer.tick("a", 0, terms, nowNanos);
        assertThat(conversion).isNotDone();
        assertThat(sent.getFirst().notices()).extracting(Notice::kind).containsExactly(Notice.Kind.WIN);
        assertThat(sent.stream().skip(1).map(Lane::of)).containsOnly(Lane.LOSSES);

        committer.receive(new NoticeMessage.Receipts(0, sent.getFirst().batch(), List.of(Receipt.SAVED)), nowNanos);
        committer.tick("a", 0, terms, nowNanos += 3 * SECOND);
        assertThat(conversion).isCompletedWithValue(NoticeOutcome.UNSAVED);
        assertThat(submit(bid.click())).as("the places are free again").isNotDone();
    }

    @Test
    void additionsWaitForTheirRevisionAndAFloodOfThemLeavesRoomForClicksAndGoesBehindWins() {
        Notice addition = new Addition(1, 2, 3).into(new NoticeFields()).notice();
        var before = new LedgerTerms(Format.REVISED, 1, 300_000, 0, 0, 0, 0, List.of());
        committer.tick("a", 0, before, nowNanos);
        assertThat(submit(addition)).isCompletedWithValue(NoticeOutcome.UNSAVED);

        var terms = new LedgerTerms(
                Format.REVISED,
                1,
                300_000,
                0,
                0,
                0,
                0,
                List.of(),
                before.time(),
                before.keyPins(),
                before.rates(),
                0,
                Format.LIVE_AUDIENCES_REVISION);
        committer.tick("a", 0, terms, nowNanos);
        assertThat(Stream.generate(() -> submit(addition)).limit(50_000).filter(outcome -> !outcome.isDone()))
                .hasSize(2_000);
        assertThat(submit(ShownBid.of(new NoticeFields().set(win(1))).click())).isNotDone();
        submit(win(1));
        committer.tick("a", 0, terms, nowNanos);
        assertThat(sent.getFirst().notices()).extracting(Notice::kind).containsExactly(Notice.Kind.WIN);
        assertThat(sent.stream().skip(1).map(Lane::of)).containsOnly(Lane.LOSSES);
    }

    @Test
    void aFloodOfOneAudiencesPixelLeavesRoomForTheOthers() {
        var before = new LedgerTerms(Format.REVISED, 1, 300_000, 0, 0, 0, 0, List.of());
        var terms = new LedgerTerms(
                Format.REVISED,
                1,
                300_000,
                0,
                0,
                0,
                0,
                List.of(),
                before.time(),
                before.keyPins(),
                before.rates(),
                0,
                Format.LIVE_AUDIENCES_REVISION);
        for (int round = 0; round < 2; round++) { // The places come back.
            committer.tick("a", 0, terms, nowNanos);
            assertThat(LongStream.rangeClosed(1, 7).mapToObj(this::placesInAFloodOf))
                    .containsExactly(2_000L, 200L, 200L, 200L, 200L, 200L, 0L);
            for (int second = 0; second < 10; second++) {
                nowNanos += 1_000_000_000;
                committer.tick("a", 0, terms, nowNanos);
            }
        }
    }

    private long placesInAFloodOf(long audience) {
        Notice addition = new Addition(audience, 2, 3).into(new NoticeFields()).notice();
        return Stream.generate(() -> submit(addition))
                .limit(5_000)
                .filter(outcome -> !outcome.isDone())
                .count();
    }

    private void tick(String broker, long stampMillis, long atNanos) {
        nowNanos = atNanos;
        committer.tick(broker, stampMillis, LedgerTerms.UNKNOWN, nowNanos);
        if (stampMillis != 0) {
            // A second tick picks up the claims that the first had the other thread count.
            CompletableFuture.runAsync(() -> {}, spool.counter()).join();
            committer.tick(broker, stampMillis, LedgerTerms.UNKNOWN, nowNanos);
        }
        committer.sendClaims(broker, stampMillis, nowNanos);
    }

    private void record(Message message) {
        if (message instanceof NoticeMessage.Claims claimed) {
            claims.add(claimed);
        } else {
            sent.add((NoticeMessage.Notices) message);
        }
    }

    private List<Notice> lastForwarded() {
        assertThat(sent.getLast().isForwarded()).isTrue();
        return sent.getLast().notices().stream()
                .map(notice -> notice.in(TakenBy.NONE))
                .toList();
    }

    private <T> T await(CompletableFuture<T> result) throws Exception {
        while (!result.isDone()) {
            controlTasks.take().run();
        }
        return result.get();
    }

    private CompletableFuture<NoticeOutcome> submit(Notice notice) {
        var outcome = new CompletableFuture<NoticeOutcome>();
        committer.submit(notice, (_, given) -> outcome.complete(given), 0);
        return outcome;
    }

    private void acknowledge(Receipt... receipts) {
        committer.receive(new NoticeMessage.Receipts(0, sent.getLast().batch(), List.of(receipts)), nowNanos);
    }
}
