package org.tamberlane.profiles;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.books.command.Members;
import org.tamberlane.campaign.PartialCaps;
import org.tamberlane.campaign.Profile;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.profiles.feed.Ask;
import org.tamberlane.profiles.feed.Batch;
import org.tamberlane.profiles.feed.Catalog;
import org.tamberlane.profiles.feed.Progress;
import org.tamberlane.profiles.store.Store;

class FeederFaultsTest implements Feeder.Source, Store {
    private static final long NOW = 1_000;
    private static final long LIST = Profile.keyOf("list");
    private static final List<Batch.Impression> WIN =
            List.of(new Batch.Impression(1, Profile.head(Profile.keyOf("cap"), 24), Profile.tail(NOW, 0), 16, 0));

    @TempDir
    Path dir;

    private final Map<Long, byte[]> profiles = new HashMap<>();
    private final List<State> states = new ArrayList<>();
    private ErasureFile erasures;
    private Feeder feeder;
    private Batch next;
    private boolean isFull;

    /** The user whose server takes no write, while the others' do. */
    private long unwritten;

    @BeforeEach
    void open() throws IOException {
        erasures = new ErasureFile(dir);
        erasures.markKnownTo(1);
        feeder = newFeeder();
    }

    @AfterEach
    void closeFile() throws IOException {
        erasures.close();
    }

    @Test
    void aFullStoreIsSweptButNeitherSealedNorMovedOn() throws Exception {
        var listed = new Catalog(List.of(new Catalog.Item(1, LIST, 1)));
        next = new Batch(
                0,
                "",
                at(0),
                true,
                NOW,
                0,
                listed,
                List.of(),
                List.of(),
                List.of(new Members(LIST, 1, 0, new long[] {2})),
                false);
        feeder.feed();
        assertThat(profiles.get(2L)).isNotEmpty();

        isFull = true;
        next = new Batch(0, "", at(1), true, NOW, 0, Catalog.EMPTY, List.of(), WIN, List.of(), false);
        assertThatThrownBy(feeder::feed).isInstanceOf(FullException.class);
        assertThat(profiles.get(2L)).isEmpty();
        assertThat(states.getLast().progress()).isEqualTo(at(0));
        assertThat(states.getLast().sealedUntilNanos() - System.nanoTime()).isNotPositive();
    }

    @Test
    void anErasureThatIsHandedInLateSparesLaterWins() throws Exception {
        next = new Batch(0, "", at(1), true, NOW, 0, Catalog.EMPTY, List.of(), WIN, List.of(), true);
        feeder.feed();
        assertThat(states.getLast().seal().mayLackErasures()).isTrue();

        next = new Batch(
                0, "", at(1), true, NOW, 0, null, List.of(new Erasure(1, NOW - 1)), List.of(), List.of(), false);
        feeder.feed();
        assertThat(Profile.headAt(profiles.get(1L), 0)).isEqualTo(WIN.getFirst().head());
        assertThat(states.getLast().seal().mayLackErasures()).isFalse();
    }

    @Test
    void anOldErasureThatNobodyAwaitedSparesLaterWins() throws Exception {
        assertThat(firstHeadAfterAWinAndAnErasureOf(NOW - 1, NOW - 1))
                .isEqualTo(WIN.getFirst().head());
    }

    @Test
    void aNewErasureTakesAWinThatIsDatedAhead() throws Exception {
        assertThat(firstHeadAfterAWinAndAnErasureOf(NOW + 1, Long.MAX_VALUE)).isEqualTo(Profile.ERASED);
    }

    @Test
    void anOldErasureWithAFalseDateSparesLaterWins() throws Exception {
        firstHeadAfterAWinAndAnErasureOf(NOW + 600_000, NOW);
        assertThat(Profile.headAt(profiles.get(1L), Profile.ENTRY_BYTES))
                .isEqualTo(WIN.getFirst().head());
    }

    @Test
    void anOldErasureThatComesWhileTheTimeIsAwaitedSparesLaterWins() throws Exception {
        next = new Batch(0, "", at(1), true, 0, 0, Catalog.EMPTY, List.of(), WIN, List.of(), false);
        feeder.feed();
        next = new Batch(0, "", at(1), true, 0, 0, null, List.of(new Erasure(1, 1)), List.of(), List.of(), false);
        feeder.feed();
        assertThat(Profile.headAt(profiles.get(1L), 0)).isEqualTo(WIN.getFirst().head());
    }

    @Test
    void anErasureTakesTheWinsUnderAnExchangesOwnIdThoughItDoesNotNameThat() throws Exception {
        long scope = UserHasher.scopeOf("one");
        List<Batch.Impression> wins = LongStream.of(17, 18)
                .mapToObj(user -> new Batch.Impression(
                        UserHasher.within(scope, user),
                        WIN.getFirst().head(),
                        WIN.getFirst().tail(),
                        16,
                        0))
                .toList();
        next = new Batch(0, "", at(2), true, NOW, 0, Catalog.EMPTY, List.of(), wins, List.of(), false);
        feeder.feed();

        next = new Batch(0, "", at(2), true, NOW, 0, null, List.of(new Erasure(17, NOW)), List.of(), List.of(), false);
        feeder.feed();

        assertThat(profiles.get(UserHasher.within(scope, 17))).isEmpty();
        assertThat(profiles.get(UserHasher.within(scope, 18))).isNotEmpty();
    }

    @Test
    void anErasedWinLeavesItsOtherIdThoughTheErasedIdsProfileWasLost() throws Exception {
        long erased = 0x9E3779B97F4A7C15L;
        Batch.Impression shared = WIN.getFirst();
        var link =
                new Batch.Impression(1, Profile.head(Profile.key(erased), 24), Profile.tailOfLink(NOW, erased), 16, 0);
        var own = new Batch.Impression(1, shared.head(), Profile.tail(NOW, 1), 16, 0);
        next = new Batch(
                0, "", at(2), true, NOW, 0, Catalog.EMPTY, List.of(), List.of(shared, link, own), List.of(), false);
        feeder.feed();

        var gone = List.of(new Batch.ErasedEntry(1, shared.tail()), new Batch.ErasedEntry(1, link.tail()));
        next = new Batch(
                0,
                "",
                at(1),
                true,
                NOW,
                0,
                null,
                List.of(new Erasure(erased, NOW)),
                List.of(),
                List.of(),
                false,
                gone,
                List.of());
        feeder.feed();
        assertThat(profiles.get(1L)).hasSize(Profile.ENTRY_BYTES);
        assertThat(Profile.tailAt(profiles.get(1L), 0)).isEqualTo(own.tail());
    }

    @Test
    void anErasedWinLeavesEveryOtherIdWhicheverServerMissesTheBatch() throws Exception {
        long[] ids = {0x9E3779B97F4A7C15L, 0x6A09E667F3BCC908L, 0x3C6EF372FE94F82BL};
        List<Batch.Impression> win = new ArrayList<>();
        for (long id : ids) {
            win.add(new Batch.Impression(
                    id, WIN.getFirst().head(), WIN.getFirst().tail(), 16, 0));
            LongStream.of(ids)
                    .filter(other -> other != id)
                    .forEach(other -> win.add(new Batch.Impression(
                            id, Profile.head(Profile.key(other), 24), Profile.tailOfLink(NOW, other), 16, 0)));
        }
        for (int erased = 1; erased < ids.length; erased++) {
            for (long missing : ids) {
                profiles.clear();
                next = new Batch(0, "", at(1), true, NOW, 0, Catalog.EMPTY, List.of(), win, List.of(), false);
                feeder.feed();
                List<Erasure> some = LongStream.of(ids)
                        .limit(erased)
                        .mapToObj(id -> new Erasure(id, NOW + 1))
                        .toList();
                next = new Batch(0, "", at(1), true, NOW + 1, 0, null, some, List.of(), List.of(), false);
                unwritten = missing;
                assertThatThrownBy(feeder::feed).isInstanceOf(IOException.class);
                unwritten = 0;
                feeder.feed();
                assertThat(profiles.get(ids[2])).isEmpty();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreTakesTheAdditionsThatItLostAndNoWin(boolean failsHalfway) throws Exception {
        var live = new Catalog(
                List.of(new Catalog.Item(1, LIST, 1)),
                PartialCaps.NONE,
                List.of(new Catalog.Live(LIST, NOW, 0, false)));
        var kept = new Batch.Impression(2, LIST, Profile.tail(NOW - 1, 0), 1, 0);
        var lostRenewal = new Batch.Impression(2, LIST, Profile.tail(NOW, 0), 1, 0);
        var lost = new Batch.Impression(1, LIST, Profile.tail(NOW, 0), 1, 0);
        var rows = List.of(kept, lostRenewal, lost, WIN.getFirst());
        next = new Batch(0, "", at(4), true, NOW, 0, live, List.of(), rows, List.of(), false);
        feeder.feed();

        erasures.markKnownTo(2);
        var restored = new Progress(2, List.of(1L), 0, 1, 1);
        next = new Batch(0, "", restored, true, NOW, 0, live, List.of(), List.of(kept), List.of(), false);
        if (failsHalfway) {
            unwritten = 1;
            assertThatThrownBy(feeder::feed).isInstanceOf(IOException.class);
            assertThat(states.getLast().progress()).isEqualTo(Progress.NONE);
            assertThat(states.getLast().sealedUntilNanos() - System.nanoTime()).isNotPositive();
            unwritten = 0;
            feeder = newFeeder();
        }
        feeder.feed();

        assertThat(profiles.get(1L)).hasSize(Profile.ENTRY_BYTES);
        assertThat(Profile.headAt(profiles.get(1L), 0)).isEqualTo(WIN.getFirst().head());
        assertThat(profiles.get(2L)).hasSize(Profile.ENTRY_BYTES);
        assertThat(Profile.tailAt(profiles.get(2L), 0)).isEqualTo(kept.tail());
    }

    private long firstHeadAfterAWinAndAnErasureOf(long wallMillis, long winsUntilMillis) throws Exception {
        var win = new Batch.Impression(1, WIN.getFirst().head(), Profile.tail(NOW + 10, 0), 16, 0);
        next = new Batch(0, "", at(1), true, NOW, 0, Catalog.EMPTY, List.of(), List.of(win), List.of(), false);
        feeder.feed();
        next = new Batch(
                0,
                "",
                at(1),
                true,
                NOW + 5,
                0,
                null,
                List.of(new Erasure(1, wallMillis)),
                List.of(),
                List.of(),
                false,
                List.of(),
                List.of(winsUntilMillis));
        feeder.feed();
        return Profile.headAt(profiles.get(1L), 0);
    }

    private Feeder newFeeder() throws IOException {
        return new Feeder(
                "east",
                this,
                this,
                erasures,
                new LastCatalog(dir.resolve("lists")),
                new HeldFile(dir.resolve("held")),
                () -> List.of("one"));
    }

    private static Progress at(long winRow) {
        return new Progress(1, List.of(winRow), 0, 1, 1);
    }

    @Override
    public Batch ask(Ask ask) {
        return Batch.decode(next.encode());
    }

    @Override
    public void report(Ask report) {}

    @Override
    public Progress progress() {
        return Progress.NONE;
    }

    @Override
    public Catalog catalog() {
        return Catalog.EMPTY;
    }

    @Override
    public byte[][] read(long[] users) {
        return LongStream.of(users)
                .mapToObj(user -> profiles.getOrDefault(user, new byte[0]))
                .toArray(byte[][]::new);
    }

    @Override
    public void write(long[] users, byte[][] written, State state) throws IOException {
        if (isFull) {
            throw new FullException("its maxmemory");
        }
        tidy(users, written, state);
    }

    @Override
    public void tidy(long[] users, byte[][] written, State state) throws IOException {
        prune(users, written);
        states.add(state);
    }

    @Override
    public void prune(long[] users, byte[][] written) throws IOException {
        for (int i = 0; i < users.length; i++) {
            if (users[i] != unwritten) {
                profiles.put(users[i], written[i]);
            }
        }
        if (LongStream.of(users).anyMatch(user -> user == unwritten)) {
            throw new IOException("a server is down");
        }
    }

    @Override
    public void visitUsers(UserVisitor visitor) throws IOException {
        visitor.visit(someUsers());
    }

    @Override
    public long[] someUsers() {
        return profiles.keySet().stream().mapToLong(user -> user).toArray();
    }
}
