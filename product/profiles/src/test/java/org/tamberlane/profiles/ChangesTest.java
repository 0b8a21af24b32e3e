package org.tamberlane.profiles;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.books.command.Members;
import org.tamberlane.books.users.Audience;
import org.tamberlane.campaign.PartialCaps;
import org.tamberlane.campaign.Profile;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.profiles.feed.Batch;
import org.tamberlane.profiles.feed.Catalog;
import org.tamberlane.profiles.feed.Progress;
import org.tamberlane.profiles.feed.SecondFeed;

class ChangesTest {
    private static final long USER = 7;
    private static final long NOW = 1_800_000_000_000L;
    private static final long CAP = Profile.keyOf("cap");
    private static final long LIST = Profile.keyOf("list");

    private byte[] profile = {};
    private List<Long> winsUntil = List.of();
    private Catalog catalog = Catalog.EMPTY;

    @Test
    void aWinCountsOnceHoweverOftenItIsFedAndIsKeptForTheLongestCap() {
        feed(List.of(), List.of(), win(5, 1, 48), win(5, 2, 24));
        byte[] once = profile;
        feed(List.of(), List.of(), win(5, 2, 24), win(5, 1, 24));

        assertThat(profile).hasSize(2 * Profile.ENTRY_BYTES).isEqualTo(once);
    }

    @Test
    void theNewestWinsAreKeptInWhateverOrderTheyCome() {
        feed(List.of(), List.of(), win(1, 0, 24), win(4, 0, 24), win(2, 0, 24));
        feed(List.of(), List.of(), win(9, 0, 24), win(3, 0, 24));

        assertThat(agesInMinutes()).containsExactly(1, 2, 3);
    }

    @Test
    void aProfileSaysThatItHasDroppedWinsWhichAWiderCapWouldCount() {
        feed(List.of(), List.of(), win(1, 0, 24), win(2, 0, 24), win(3, 0, 24));
        assertThat(Profile.headAt(profile, 2 * Profile.ENTRY_BYTES)).isEqualTo(Profile.head(CAP, 24));
        feed(List.of(), List.of(), win(4, 0, 24));
        assertThat(Profile.headAt(profile, Profile.ENTRY_BYTES)).isEqualTo(Profile.head(CAP, 24));
        assertThat(Profile.headAt(profile, 2 * Profile.ENTRY_BYTES))
                .isEqualTo(Profile.afterDroppedWins(Profile.head(CAP, 24)));
    }

    @Test
    void theMarkOfDroppedWinsLastsAsLongAsAnyThatItStandsFor() {
        feed(List.of(), List.of(), win(1, 0, 24), win(2, 0, 24), win(3, 0, 24), win(4, 0, 48));
        assertThat(Profile.headAt(profile, 2 * Profile.ENTRY_BYTES))
                .isEqualTo(Profile.afterDroppedWins(Profile.head(CAP, 48)));
        feed(List.of(), List.of(), win(3, 0, 168));
        assertThat(Profile.headAt(profile, 2 * Profile.ENTRY_BYTES))
                .isEqualTo(Profile.afterDroppedWins(Profile.head(CAP, 168)));
    }

    @Test
    void aStoreGoesOnWithASecondFeedFromWhatAllItsBucketsHave() {
        Progress early = during(new SecondFeed(1, 3, 40));
        assertThat(Progress.decode(early.encode())).isEqualTo(early);
        assertThat(during(new SecondFeed(1, 3, 90)).least(early)).isEqualTo(early);
        assertThat(during(SecondFeed.after(3)).least(early)).isEqualTo(during(SecondFeed.after(1)));
        assertThat(early.least(during(SecondFeed.NONE)).secondFeed(1)).isEqualTo(SecondFeed.NONE);
    }

    @Test
    void aCatalogKeepsItsPartialCapsWhileListsLoad() {
        var partial = new PartialCaps(List.of(0L, 2L), List.of(CAP));
        for (long ends : new long[] {0, NOW}) {
            var catalog = new Catalog(List.of(new Catalog.Item(1, 10, 3, ends)), partial);
            assertThat(Catalog.decode(catalog.encode())).isEqualTo(catalog);
            assertThat(catalog.loadedBefore(1, Catalog.EMPTY).partial()).isEqualTo(partial);
        }
    }

    @Test
    void theErasureOfAnotherIdTakesOnlyTheWinsThatNamedBoth() {
        long other = 0x9E3779B97F4A7C15L;
        Batch.Impression shared = win(5, 1, 24);
        long millis = Profile.wallMillis(shared.tail());
        var link = new Batch.Impression(
                USER, Profile.head(Profile.key(other), 24), Profile.tailOfLink(millis, other), 3, 0);
        feed(List.of(), List.of(page(LIST, 8)), shared, link, win(6, 1, 24));

        var changes = new Changes(
                new Batch(
                        1,
                        "",
                        Progress.NONE,
                        true,
                        NOW,
                        0,
                        null,
                        List.of(new Erasure(other, NOW)),
                        List.of(),
                        List.of(),
                        false),
                new long[0],
                list -> list == LIST);
        changes.followLinks(
                other,
                ByteBuffer.allocate(2 * Profile.ENTRY_BYTES)
                        .putLong(shared.head())
                        .putLong(shared.tail())
                        .putLong(Profile.head(Profile.key(USER), 24))
                        .putLong(Profile.tailOfLink(millis, USER))
                        .array());
        profile = changes.applyTo(USER, profile);

        assertThat(changes.users()).containsExactlyInAnyOrder(USER, other);
        assertThat(agesInMinutes()).containsExactly(6, 8);
    }

    @Test
    void expiredWinsAndListsOutOfUseGo() {
        feed(List.of(), List.of(page(LIST, 9_000), page(Profile.keyOf("old"), 1)), win(59, 0, 1), win(61, 0, 1));

        assertThat(agesInMinutes()).containsExactly(59, 9_000);
    }

    @Test
    void anErasureTakesOnlyWhatCameBeforeIt() {
        feed(List.of(), List.of(page(LIST, 8)), win(6, 0, 24), win(4, 0, 24));
        feed(List.of(new Erasure(USER, NOW - 5 * 60_000)), List.of());

        assertThat(agesInMinutes()).containsExactly(4);
        feed(List.of(), List.of());
        assertThat(Profile.headAt(profile, Profile.ENTRY_BYTES)).isEqualTo(Profile.ERASED);
    }

    @Test
    void aWinThatIsSentAgainAfterARestoreCountsOnce() {
        feed(List.of(), List.of(), win(30, 1, 24), win(9, 1, 24));
        Batch.Impression again = win(2, 1, 24);
        var resent = new Batch.Impression(USER, again.head(), again.tail(), 3, NOW - 10 * 60_000);
        feed(List.of(), List.of(), resent);
        feed(List.of(), List.of(), resent);
        assertThat(agesInMinutes()).containsExactly(2, 30);
    }

    @Test
    void anErasureThatFollowsAStoredWinInTheFeedTakesItWhateverItsDate() {
        feed(List.of(), List.of(), win(-10, 0, 24));
        winsUntil = List.of(Long.MAX_VALUE);
        feed(List.of(new Erasure(USER, NOW)), List.of(), win(-1, 0, 24));
        assertThat(agesInMinutes()).containsExactly(-1);
    }

    @Test
    void aFullProfileDropsOnlyTheOldestWinsOfItsBusiestKeyAndSaysSo() {
        feed(List.of(), List.of(page(LIST, 9_000)), win(600, 0, 24));
        long busy = Profile.head(Profile.keyOf("busy"), 24);
        Batch.Impression[] wins = IntStream.range(0, 5_000)
                .mapToObj(age -> new Batch.Impression(USER, busy, Profile.tail(NOW - age, 0), 5_000, 0))
                .toArray(Batch.Impression[]::new);
        feed(List.of(), List.of(), wins);
        byte[] once = profile;
        feed(List.of(), List.of(), wins);

        assertThat(agesInMinutes()).hasSize(Profile.MOST_ENTRIES - 1).endsWith(0, 600, 9_000);
        assertThat(Profile.headAt(profile, profile.length - 3 * Profile.ENTRY_BYTES))
                .isEqualTo(Profile.afterDroppedWins(busy));
        assertThat(Profile.headAt(profile, profile.length - 4 * Profile.ENTRY_BYTES))
                .isEqualTo(busy);
        assertThat(profile).isEqualTo(once);
    }

    @Test
    void anExpiryWaitsForNoOtherListToLoad() {
        var old = new Catalog(List.of(new Catalog.Item(1, 10, 1)));
        var expired = new Catalog.Item(1, Audience.EXPIRED, 3);
        assertThat(new Catalog(List.of(expired, new Catalog.Item(2, 20, 2)))
                        .loadedBefore(2, old)
                        .items())
                .containsExactly(expired);
    }

    @Test
    void theOldListHoldsUntilTheNewOneIsLoaded() {
        var old = new Catalog(List.of(new Catalog.Item(1, 10, 1), new Catalog.Item(2, 20, 2)));
        var next = new Catalog(List.of(new Catalog.Item(1, 11, 3), new Catalog.Item(3, 30, 4)));

        assertThat(next.loadedBefore(3, old).items())
                .containsExactly(old.items().getFirst());
        assertThat(next.loadedBefore(1, old).items()).isEmpty();
        assertThat(next.loadedBefore(5, old)).isEqualTo(next);
    }

    @Test
    void aLiveListWaitsForNoUploadToLoad() {
        var old = new Catalog(List.of(new Catalog.Item(1, 10, 1)), PartialCaps.NONE, List.of(live(10)));
        var madeAgain = new Catalog.Item(1, 11, 3);
        var fresh = new Catalog.Item(3, 30, 4);
        var next = new Catalog(
                List.of(madeAgain, new Catalog.Item(2, 20, 2), fresh), PartialCaps.NONE, List.of(live(11), live(30)));
        assertThat(next.loadedBefore(2, old).items()).containsExactly(madeAgain, fresh);
    }

    @Test
    void aDeletedLiveListDoesNotStandInForAnUploadOfItsId() {
        var old = new Catalog(List.of(new Catalog.Item(1, 10, 1)), PartialCaps.NONE, List.of(live(10)));
        assertThat(new Catalog(List.of(new Catalog.Item(1, 11, 2)))
                        .loadedBefore(2, old)
                        .items())
                .isEmpty();
    }

    @Test
    void aNodeThatWouldKeepALiveListsMembersForGoodCannotReadItsBatch() {
        var items = List.of(new Catalog.Item(1, 10, 1));
        assertThat(encodedWith(new Catalog(items))[0]).isEqualTo((byte) Format.USERS);

        var withLive = new Catalog(items, PartialCaps.NONE, List.of(live(10)));
        assertThat(encodedWith(withLive)[0]).isEqualTo((byte) 92);
        assertThat(Batch.decode(encodedWith(withLive)).catalog()).isEqualTo(withLive);
    }

    private static byte[] encodedWith(Catalog lists) {
        return new Batch(1, "", Progress.NONE, true, NOW, 0, lists, List.of(), List.of(), List.of(), false).encode();
    }

    private static Catalog.Live live(long list) {
        return new Catalog.Live(list, 60_000, 0, false);
    }

    @Test
    void aLiveListKeepsOneEntryForAMemberUntilItExpires() {
        keepMembersFor(60);
        feed(List.of(), List.of(), addition(50), addition(40));
        feed(List.of(), List.of(), addition(30));
        assertThat(agesInMinutes()).containsExactly(30);

        feed(List.of(), List.of(), addition(90));
        assertThat(agesInMinutes()).as("while old rows are fed again").containsExactly(30);

        keepMembersFor(20);
        feed(List.of(), List.of());
        assertThat(profile).isEmpty();
    }

    @Test
    void anAdditionWithAFalseDateGivesWayToItsRowAndToAnErasure() {
        keepMembersFor(60);
        feed(List.of(), List.of(), addition(-500));
        feed(List.of(), List.of(), addition(1));
        assertThat(agesInMinutes()).containsExactly(1);

        feed(List.of(), List.of(), addition(-500));
        winsUntil = List.of(Long.MAX_VALUE);
        feed(List.of(new Erasure(USER, NOW)), List.of());
        assertThat(agesInMinutes()).isEmpty();
    }

    private void keepMembersFor(long minutes) {
        catalog = new Catalog(List.of(), PartialCaps.NONE, List.of(new Catalog.Live(LIST, minutes * 60_000, 0, false)));
    }

    private static Batch.Impression addition(long minutesAgo) {
        return new Batch.Impression(USER, LIST, Profile.tail(NOW - minutesAgo * 60_000, 0), 1, 0);
    }

    private static Batch.Impression win(long minutesAgo, int serial, int keptHours) {
        return new Batch.Impression(
                USER, Profile.head(CAP, keptHours), Profile.tail(NOW - minutesAgo * 60_000, serial), 3, 0);
    }

    private static Progress during(SecondFeed feed) {
        return new Progress(1, List.of(7L, 100L), 0, 0, 0, List.of(SecondFeed.NONE, feed));
    }

    private static Members page(long list, long minutesAgo) {
        return new Members(list, NOW - minutesAgo * 60_000, 0, new long[] {USER});
    }

    private void feed(List<Erasure> erasures, List<Members> members, Batch.Impression... wins) {
        var batch = new Batch(
                1,
                "",
                Progress.NONE,
                true,
                NOW,
                0,
                null,
                erasures,
                List.of(wins),
                members,
                false,
                List.of(),
                winsUntil);
        profile = new Changes(Batch.decode(batch.encode()), new long[] {USER}, list -> list == LIST, catalog)
                .applyTo(USER, profile);
    }

    private long[] agesInMinutes() {
        return IntStream.range(0, profile.length / Profile.ENTRY_BYTES)
                .filter(entry -> Profile.headAt(profile, entry * Profile.ENTRY_BYTES) != Profile.ERASED)
                .mapToLong(entry ->
                        (NOW - Profile.wallMillis(Profile.tailAt(profile, entry * Profile.ENTRY_BYTES))) / 60_000)
                .toArray();
    }
}
