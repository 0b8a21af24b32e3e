package org.tamberlane.profiles;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.Members;
import org.tamberlane.books.users.Audience;
import org.tamberlane.campaign.PartialCaps;
import org.tamberlane.campaign.Profile;
import org.tamberlane.profiles.feed.Ask;
import org.tamberlane.profiles.feed.Batch;
import org.tamberlane.profiles.feed.Catalog;
import org.tamberlane.profiles.feed.Progress;
import org.tamberlane.profiles.store.OwnStore;

/** A played ledger has more members than a store has room or time for. */
class CrowdedStoreTest implements Feeder.Source {
    private static final long TTL = 60_000;
    private static final long FLOOD = Profile.keyOf("flood");
    private static final long QUIET = Profile.keyOf("quiet");
    private static final long WIN = Profile.head(Profile.keyOf("cap"), 24);

    /** For 131,072 profiles of one entry. */
    private static final long SMALL_HEAP = 40 << 20;

    @TempDir
    Path dir;

    private final List<Batch.Impression> log = new ArrayList<>();
    private final List<Members> pages = new ArrayList<>();
    private final List<Catalog.Live> live = new ArrayList<>(
            List.of(new Catalog.Live(FLOOD, TTL, 0, false, 1), new Catalog.Live(QUIET, TTL, 0, false, 1)));
    private Catalog.Item upload = new Catalog.Item(3, Audience.EXPIRED, 3);
    private long now = 1_000_000;
    private long lastUser;
    private ErasureFile erasures;
    private OwnStore store;
    private Feeder feeder;

    @BeforeEach
    void open() throws IOException {
        erasures = new ErasureFile(dir);
        erasures.markKnownTo(1);
    }

    @AfterEach
    void close() throws IOException {
        erasures.close();
    }

    @Test
    void aFloodLeavesRoomForWinsAndOtherListsAndItsOwnListIsMarkedUntilTheLostOnesHaveExpired() throws Exception {
        start(SMALL_HEAP);
        long first = append(FLOOD, 200_000);
        feedUntil(this::hasWholeLog);
        assertThat(lacking()).containsExactly(FLOOD);

        long quiet = append(QUIET, 100);
        long winner = append(WIN, 5_000);
        log.add(new Batch.Impression(first, FLOOD, Profile.tail(now + 1, 0), 1, 0));
        restartFeeder();
        feedUntil(this::hasWholeLog);
        assertThat(countWithProfiles(quiet, 100)).isEqualTo(100);
        assertThat(countWithProfiles(winner, 5_000)).isEqualTo(5_000);
        assertThat(Profile.wallMillis(Profile.tailAt(store.read(new long[] {first})[0], 0)))
                .as("a renewal takes no room")
                .isEqualTo(now + 1);
        assertThat(lacking()).containsExactly(FLOOD);

        now += TTL;
        feeder.feed();
        assertThat(lacking()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void winsAndQuietListsPassAFloodWhichIsMarkedWhileItIsLateAndLosesNobody(boolean restarts) throws Exception {
        start(1 << 30);
        long flood = append(FLOOD, 100_000);
        long quiet = append(QUIET, 1);
        long winner = append(WIN, 1);
        now += 4_000;

        feedUntil(() -> countWithProfiles(winner, 1) == 1);
        assertThat(countWithProfiles(quiet, 1)).isEqualTo(1);
        assertThat(countWithProfiles(flood, 100_000)).isLessThanOrEqualTo(Backlog.MOST_ADDITIONS);
        assertThat(lacking()).containsExactly(FLOOD);

        if (restarts) {
            restartFeeder();
        }
        feedUntil(this::hasWholeLog);
        assertThat(countWithProfiles(flood, 100_000)).isEqualTo(100_000);
        assertThat(lacking()).isEmpty();
    }

    @Test
    void aReplacementThatHasNoRoomBesideTheOldListWaitsAndTakesNoOthersRoom() throws Exception {
        start(SMALL_HEAP);
        long old = upload(20);
        Catalog.Item oldItem = upload;
        feedUntil(() -> store.catalog().items().contains(upload));

        long first = upload(20);
        feedUntil(() -> countWithProfiles(first, 1) == 1);
        feedUntil(() -> countWithProfiles(first, 20 * Members.MOST) == 0);
        long winner = append(WIN, 1);
        long quiet = append(QUIET, 5_000);
        feedUntil(this::hasWholeLog);
        assertThat(countWithProfiles(winner, 1)).isEqualTo(1);
        assertThat(countWithProfiles(quiet, 5_000)).isEqualTo(5_000);
        assertThat(store.catalog().items()).contains(oldItem);
        assertThat(countWithProfiles(old, 20 * Members.MOST)).isEqualTo(20 * Members.MOST);
    }

    @Test
    void aListThatHasWaitedIsLoadedWholeOnceThereIsRoom() throws Exception {
        start(SMALL_HEAP);
        append(FLOOD, 80_000);
        feedUntil(this::hasWholeLog);
        long first = upload(20);
        feedUntil(() -> countWithProfiles(first, 1) == 1);
        feedUntil(() -> countWithProfiles(first, 1) == 0);

        now += TTL;
        feedUntil(() -> store.catalog().items().contains(upload));
        assertThat(countWithProfiles(first, 20 * Members.MOST)).isEqualTo(20 * Members.MOST);
    }

    @Test
    void oneAdvertisersManyListsLeaveRoomForAnothersAndForAnUpload() throws Exception {
        start(SMALL_HEAP);
        append(FLOOD, 110_000);
        for (int i = 0; i < 18; i++) {
            append(newList(1), 2_000);
        }
        feedUntil(this::hasWholeLog);

        long other = newList(2);
        long member = append(other, 500);
        upload(1);
        feedUntil(() -> hasWholeLog() && store.catalog().items().contains(upload));
        assertThat(countWithProfiles(member, 500)).isEqualTo(500);
        assertThat(lacking()).contains(FLOOD).doesNotContain(other);
    }

    @Test
    void aRebuildBringsBackTheMembersThatCameBeforeALargeUpload() throws Exception {
        start(SMALL_HEAP);
        long first = append(QUIET, 86_000);
        feedUntil(this::hasWholeLog);
        upload(7);
        feedUntil(() -> store.catalog().items().contains(upload));

        rebuild();
        assertThat(lacking()).isEmpty();
        assertThat(countWithProfiles(first, 86_000)).isEqualTo(86_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRebuildLetsNoFloodTakeTheRoomOfTheListsThatFollowIt(boolean wasFed) throws Exception {
        start(SMALL_HEAP);
        append(QUIET, 1);
        now += 10_000;
        feedUntil(this::hasWholeLog);
        now++;
        append(FLOOD, 200_000);
        long quiet = append(QUIET, 500);
        if (wasFed) {
            feedUntil(this::hasWholeLog);
        }

        rebuild();
        assertThat(lacking()).containsExactly(FLOOD);
        assertThat(countWithProfiles(quiet, 500)).isEqualTo(500);
    }

    @Test
    void oneAdvertisersListsLeaveRoomInAProfileAndThoseThatLoseItAreMarked() throws Exception {
        start(1 << 30);
        long user = append(WIN, 1);
        for (int i = 0; i < 4_100; i++) {
            log.add(new Batch.Impression(user, newList(1), Profile.tail(now, 0), 1, 0));
        }
        long other = newList(2);
        log.add(new Batch.Impression(user, other, Profile.tail(now, 0), 1, 0));
        feedUntil(this::hasWholeLog);

        byte[] profile = store.read(new long[] {user})[0];
        List<Long> heads = IntStream.range(0, profile.length / Profile.ENTRY_BYTES)
                .mapToObj(entry -> Profile.headAt(profile, entry * Profile.ENTRY_BYTES))
                .toList();
        assertThat(heads).hasSizeBetween(3_000, Profile.MOST_ENTRIES - 200).contains(WIN, other);
        assertThat(lacking()).hasSize(4_102 - heads.size()).doesNotContainAnyElementsOf(heads);
    }

    private void start(long heapBytes) throws Exception {
        store = new OwnStore(heapBytes);
        restartFeeder();
        feeder.feed();
        assertThat(store.catalog().items()).contains(upload);
    }

    private void restartFeeder() throws IOException {
        feeder = new Feeder(
                "east",
                this,
                store,
                erasures,
                new LastCatalog(dir.resolve("lists")),
                new HeldFile(dir.resolve("held")),
                List::of);
    }

    private void feedUntil(BooleanSupplier isDone) throws Exception {
        for (int batches = 0; !isDone.getAsBoolean(); batches++) {
            assertThat(batches).isLessThan(1_000);
            feeder.feed();
        }
    }

    private boolean hasWholeLog() {
        return store.progress().firstShardRow() == log.size();
    }

    private List<Long> lacking() {
        return store.catalog().live().stream()
                .filter(Catalog.Live::mayLackMembers)
                .map(Catalog.Live::list)
                .toList();
    }

    private long countWithProfiles(long first, int users) {
        return List.of(store.read(LongStream.range(first, first + users).toArray())).stream()
                .filter(profile -> profile.length > 0)
                .count();
    }

    /** Returns the first of the new users. */
    private long append(long head, int users) {
        for (int i = 0; i < users; i++) {
            log.add(new Batch.Impression(++lastUser, head, Profile.tail(now, 0), 16, 0));
        }
        return lastUser - users + 1;
    }

    private long newList(int owner) {
        live.add(new Catalog.Live(Profile.keyOf("live " + live.size()), TTL, 0, false, owner));
        return live.getLast().list();
    }

    private void rebuild() throws Exception {
        store = new OwnStore(SMALL_HEAP);
        restartFeeder();
        feedUntil(() -> hasWholeLog() && store.catalog().items().contains(upload));
    }

    private long upload(int count) {
        long first = lastUser + 1;
        upload = new Catalog.Item(3, Profile.keyOf("list " + first), upload.serial() + 1);
        pages.clear();
        for (int page = 0; page < count; page++) {
            long[] users =
                    LongStream.generate(() -> ++lastUser).limit(Members.MOST).toArray();
            pages.add(new Members(upload.list(), now, page, users));
        }
        return first;
    }

    @Override
    public Batch ask(Ask sent) {
        Ask ask = Ask.decode(sent.encode());
        Progress from = ask.progress();
        int row = (int) from.firstShardRow();
        int endRow = Math.min(log.size(), row + (ask.mostWins() == 0 ? 32_768 : ask.mostWins()));
        int page = from.serial() > upload.serial() ? pages.size() : from.serial() == upload.serial() ? from.page() : 0;
        int endPage = Math.min(pages.size(), page + 8);
        boolean isLoaded = endPage == pages.size();
        var next = new Progress(
                1, List.of((long) endRow), 0, upload.serial() + (isLoaded ? 1 : 0), isLoaded ? 0 : endPage);
        List<Catalog.Item> items = Stream.concat(
                        live.stream().map(each -> new Catalog.Item(each.list(), each.list(), 1)), Stream.of(upload))
                .toList();
        Catalog catalog = Catalog.decode(new Catalog(items, PartialCaps.NONE, live).encode());
        return new Batch(
                0,
                "",
                next,
                endRow == log.size(),
                now,
                0,
                catalog,
                List.of(),
                log.subList(row, endRow),
                pages.subList(page, endPage),
                false);
    }

    @Override
    public void report(Ask report) {}
}
