package org.tamberlane.books.users;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.Conditions;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.books.command.LogEntry;
import org.tamberlane.books.command.Members;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.books.command.UserCommand.AddMembers;
import org.tamberlane.books.command.UserCommand.ErasuresCopied;
import org.tamberlane.books.command.UserCommand.SetAudience;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.wins.WinRows;
import org.tamberlane.escrow.message.KeyPins;
import org.tamberlane.escrow.wire.Format;

class UserBookTest {
    private static final long START_MILLIS = 1_800_000_000_000L;

    private Books books = new Books();

    @Test
    void aListReplacesTheOldOneOnlyWhenItIsWhole() throws IOException {
        apply(page(1, 0, 10, 11), set(1, 1, 0), page(2, 1, 22));
        refuse(set(2, 2, 0));
        assertThat(members()).containsExactly(10, 11);

        apply(page(3, 1, 32), page(3, 0, 30), page(3, 0, 30));
        assertThat(members()).containsExactly(10, 11);
        apply(set(3, 2, 0));
        refuse(set(3, 2, 0));
        refuse(set(1, 1, 0));
        apply(page(3, 2, 33));
        assertThat(members()).containsExactly(30, 32);
        assertThat(users().members()).isEqualTo(2);
    }

    @Test
    void anErasureReachesEveryUploadThatBeganBeforeIt() throws IOException {
        apply(
                page(1, 0, 10, 11),
                set(1, 1, 0),
                new UserCommand.Erase(List.of(new Erasure(10, 2), new Erasure(10, 2)), Conditions.NONE));
        assertThat(members()).containsExactly(11);
        assertThat(users().erasures().after(0)).containsExactly(new Erasure(10, 2));

        apply(page(2, 0, 10, 12), set(2, 1, 0));
        assertThat(members()).containsExactly(12);
        apply(page(3, 0, 10), set(3, 1, 0));
        assertThat(members()).containsExactly(10);
    }

    @Test
    void listsAndAbandonedUploadsExpireByLedgerTime() throws IOException {
        apply(page(1, 0, 10), set(1, 1, 100_000), page(2, 0, 20));
        users().expire(99_999);
        assertThat(members()).containsExactly(10);
        assertThat(users().members()).isEqualTo(1);

        users().expire(100_000);
        assertThat(members()).isEmpty();
        assertThat(users().members()).isZero();
    }

    @Test
    void restoredBooksAwaitTheErasuresOfEveryRegionThatIsStillListed() throws IOException {
        List<String> regions = List.of("east", "west", "south");
        assertThat(users().copies().areAwaited()).isFalse();
        books.apply(List.of(new EpochCommand.Restore(1_800_000_000_000L, 0, 1)), new WinRows());

        apply(new ErasuresCopied("east", 0, regions), new ErasuresCopied("west", 0, regions));
        assertThat(users().copies().areAwaited()).isTrue();
        assertThat(users().copies().awaitedAmong(regions)).containsExactly("south");

        var withoutSouth = new ErasuresCopied("east", 0, regions.subList(0, 2));
        assertThat(users().copies().isNews(withoutSouth)).isTrue();
        apply(withoutSouth, new ErasuresCopied("east", 1, regions));
        assertThat(users().copies().areAwaited()).isFalse();
    }

    @Test
    void aListEndsByWallTimeAfterARestoreAndReturnsIfThatTimeIsTakenBack() throws IOException {
        long startMillis = 1_800_000_000_000L;
        apply(new TimeCommand.WallTime("a", startMillis, List.of("a")), page(1, 0, 10), set(1, 1, 100_000));
        books.apply(List.of(new EpochCommand.Restore(startMillis + 200_000, 0, 1)), new WinRows());
        apply(new TimeCommand.WallTime("a", startMillis + 200_000, List.of("a")));
        assertThat(members()).isEmpty();

        long version = users().versionOf("a");
        long epoch = users().storeEpoch(1, 2);
        var corrected = new TimeCommand.WallTime("a", startMillis + 50_000, List.of("a"));
        apply(corrected, new TimeCommand.ConfirmTime(startMillis + 50_000), corrected);
        assertThat(members()).containsExactly(10);
        assertThat(users().versionOf("a")).as("so that stores load it again").isGreaterThan(version);
        assertThat(users().storeEpoch(1, 2))
                .as("so that they get their wins again")
                .isNotEqualTo(epoch);
    }

    @Test
    void aListThatIsUploadedWhileTheBooksAreBehindOutlastsTheirCorrection() throws IOException {
        long startMillis = 1_800_000_000_000L;
        long trueMillis = startMillis + 10_000_000;
        apply(report(startMillis, 1_000), report(trueMillis, 2_000), page(1, 0, 10), set(1, 1, 100_000));
        apply(new TimeCommand.ConfirmTime(trueMillis), report(trueMillis + 1_000, 3_000));
        assertThat(members()).containsExactly(10);

        apply(report(trueMillis + 101_000, 103_000));
        assertThat(members()).isEmpty();
    }

    @Test
    void aListThatIsUploadedBeforeTheFirstReportAfterAnOutageOutlastsTheCorrection() throws IOException {
        long startMillis = 1_800_000_000_000L;
        long trueMillis = startMillis + 10_000_000;
        apply(report(startMillis, 1_000), page(1, 0, 10), set(1, 1, 100_000), report(trueMillis, 2_000));
        apply(new TimeCommand.ConfirmTime(trueMillis), report(trueMillis + 1_000, 3_000));
        assertThat(members()).containsExactly(10);

        apply(report(trueMillis + 101_000, 103_000));
        assertThat(members()).isEmpty();
    }

    @Test
    void aListsEndWaitsForAMajoritysReports() throws IOException {
        long trueMillis = START_MILLIS + 10_000_000;
        apply(report("a", START_MILLIS), report("b", START_MILLIS), report("c", START_MILLIS));
        apply(page(1, 0, 10), set(1, 1, 100_000), report("a", START_MILLIS + 1), report("a", trueMillis));
        apply(report("b", trueMillis), report("c", trueMillis));
        assertThat(members()).containsExactly(10);

        apply(report("a", trueMillis + 101_000), report("b", trueMillis + 101_000));
        assertThat(members()).isEmpty();
    }

    @Test
    void aListThatIsUploadedJustBeforeAnOutageEndsDuringIt() throws IOException {
        var set = new SetAudience("a", 1, 1, 100_000, 0, Conditions.NONE, START_MILLIS + 300);
        apply(report(START_MILLIS, 1_000), page(1, 0, 10), set, report(START_MILLIS + 200_000, 201_000));
        assertThat(members()).isEmpty();
    }

    @Test
    void anErasureThatTakesAListsFalseDateSparesLaterWins() throws IOException {
        apply(page(900, 0, 10), set(900, 1, 0), made(new Erasure(10, 900), 100));
        assertThat(members()).isEmpty();
        assertThat(users().erasures().coversWin(10, 100, false)).isTrue();
        assertThat(users().erasures().coversWin(10, 101, false)).isFalse();

        apply(made(new Erasure(10, 901), 200));
        apply(new UserCommand.Erase(List.of(new Erasure(10, 900), new Erasure(10, 901)), Conditions.NONE));
        assertThat(users().erasures().coversWin(10, 200, false)).isTrue();
        assertThat(users().erasures().coversWin(10, 201, false)).isFalse();
    }

    @Test
    void onlyAnErasureThatWasMadeSinceTheLastRestoreTakesEveryStoredWin() throws IOException {
        apply(report(START_MILLIS, 1_000), made(new Erasure(10, START_MILLIS + 9_000), START_MILLIS + 2_000));
        assertThat(users().erasures().storedWinsUntil(0)).isEqualTo(Long.MAX_VALUE);

        restore(1);
        var lost = List.of(new Erasure(11, 200), new Erasure(12, START_MILLIS + 600_000));
        apply(report(START_MILLIS, 1_000), new UserCommand.Erase(lost, Conditions.NONE), made(new Erasure(13, 5), 5));
        assertThat(LongStream.range(0, 4).map(users().erasures()::storedWinsUntil))
                .containsExactly(START_MILLIS + 2_000, 200L, START_MILLIS + 1_500, Long.MAX_VALUE);
    }

    @Test
    void aFolderThatWasMadeAfterARestoreIsNotBelievedWhileAListOfTheBackupIsLeft() throws IOException {
        apply(report(START_MILLIS, 1_000), page(1, 0, 10), set(1, 1, 0));
        long lost = storeEpoch();
        restore(1);
        long restored = storeEpoch();
        restore(2);
        apply(report(START_MILLIS, 1_000));

        assertThat(users().believesCopy(List.of(restored, storeEpoch()), 7)).isFalse();
        assertThat(users().believesCopy(List.of(lost, storeEpoch()), 7)).isTrue();
        assertThat(users().believesCopy(List.of(lost + 1), 7))
                .as("once the lost books went back")
                .isTrue();
        apply(new ErasuresCopied(ErasuresCopied.NO_REGION, 0, List.of("east")));
        assertThat(users().copies().isAwaited("east")).isTrue();

        apply(page(2, 0, 11), set(2, 1, 0));
        assertThat(users().believesCopy(List.of(storeEpoch()), 7)).isTrue();
    }

    @Test
    void erasuresAndWinsKeepTheirOrderWhenTheTimeIsTakenBack() throws IOException {
        apply(made(new Erasure(10, 900), 900));
        users().afterTimeWentBack(1);
        apply(new UserCommand.Erase(List.of(new Erasure(10, 900)), Conditions.NONE), made(new Erasure(11, 100), 100));

        assertThat(users().erasures().coversWin(10, 800, true)).isTrue();
        assertThat(users().erasures().coversWin(10, 200, false)).isFalse();
        assertThat(users().erasures().coversWin(11, 800, true)).isTrue();
        assertThat(users().erasures().coversWin(11, 200, false)).isFalse();

        apply(made(new Erasure(10, 901), 300));
        assertThat(users().erasures().coversWin(10, 200, false)).isTrue();
    }

    @Test
    void theUserKeyIsTheLastThatAMajorityHad() throws IOException {
        apply(vote("a", 7), vote("b", 8));
        assertThat(users().keyVotes().agreed()).isEmpty();
        apply(vote("c", 7), vote("a", 9));
        assertThat(users().keyVotes().agreed()).hasValue(7);
        apply(vote("c", 8));
        assertThat(users().keyVotes().agreed()).hasValue(8);
    }

    @Test
    void aLateRemovalLeavesANewerList() throws IOException {
        apply(page(2, 0, 20), set(2, 1, 0));
        refuse(new UserCommand.RemoveAudience("a", 1, Conditions.NONE));
        assertThat(members()).containsExactly(20);
        apply(new UserCommand.RemoveAudience("a", 2, Conditions.NONE));
        assertThat(users().audiences()).isEmpty();
    }

    private void refuse(Command command) {
        var result =
                (Result.Edited) books.apply(List.of(command), new WinRows()).getFirst();
        assertThat(result.outcomes()).extracting(WriteOutcome::kind).containsExactly(WriteOutcome.Kind.STALE);
    }

    /** Each goes through the log's bytes, and the books through a snapshot. */
    private void apply(Command... commands) throws IOException {
        for (Command command : commands) {
            assertThat(books.apply(CommandCodec.encode(new LogEntry(Format.NEWEST, List.of(command))), new WinRows()))
                    .containsExactly(Result.DONE);
            var snapshot = new ByteArrayOutputStream();
            books.capture().writeTo(snapshot);
            books = Books.read(new ByteArrayInputStream(snapshot.toByteArray()));
        }
    }

    /** Its upload began at the time that is the list's number. */
    private static AddMembers page(long list, int page, long... users) {
        return new AddMembers(new Members(list, list, page, users));
    }

    private static SetAudience set(long list, int pages, long ttlMillis) {
        return new SetAudience("a", list, pages, ttlMillis, 0);
    }

    private static Command report(long wallMillis, long monotonicMillis) {
        return new TimeCommand.WallTime(
                "a", new ClockReading(wallMillis, 1, monotonicMillis), 0, List.of("a"), null, KeyPins.NONE, 0);
    }

    /** One of three, whose machine has not booted. */
    private static Command report(String replica, long wallMillis) {
        var clocks = new ClockReading(wallMillis, 1, wallMillis - START_MILLIS);
        return new TimeCommand.WallTime(replica, clocks, 0, List.of("a", "b", "c"), null, KeyPins.NONE, 0);
    }

    private static Command made(Erasure erasure, long bidsUntilMillis) {
        return new UserCommand.Erase(List.of(erasure), Conditions.NONE, List.of(), bidsUntilMillis);
    }

    private void restore(long nonce) {
        books.apply(List.of(new EpochCommand.Restore(START_MILLIS, 0, nonce)), new WinRows());
    }

    private long storeEpoch() {
        return users().storeEpoch(books.state().epochs().getLast().tag(), 7);
    }

    private static Command vote(String replica, long userKey) {
        return new TimeCommand.WallTime(
                replica, new ClockReading(1_000, 1, 1_000), 0, List.of("a", "b", "c"), null, KeyPins.NONE, userKey);
    }

    private UserBook users() {
        return books.state().users();
    }

    private long[] members() {
        return users().pagesOf(users().audience("a").orElseThrow().listInForce()).stream()
                .flatMapToLong(page -> LongStream.of(page.users()))
                .toArray();
    }
}
