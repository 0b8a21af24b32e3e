package org.tamberlane.bidder.user;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tamberlane.auction.privacy.PrivacyTerms;
import org.tamberlane.auction.request.Context;
import org.tamberlane.auction.request.User;
import org.tamberlane.auction.text.Text;
import org.tamberlane.campaign.PartialCaps;
import org.tamberlane.campaign.Profile;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.http.Postponed;
import org.tamberlane.http.Responder;
import org.tamberlane.profiles.feed.Catalog;
import org.tamberlane.profiles.store.Line;
import org.tamberlane.profiles.store.Seal;
import org.tamberlane.profiles.store.StoreReader;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LookUpsTest implements StoreReader, Postponed {
    private static final long LIST = Profile.keyOf("list");
    private static final long AUDIENCE = Profile.keyOf("buyers");

    private static final UserHasher HASHER = new UserHasher("key");

    private final StoreConnection store = new StoreConnection("key", this);
    private final LookUps lookUps = new LookUps(store);
    private final Context context = new Context();
    private final List<User.Status> resumed = new ArrayList<>();
    private final List<Integer> questions = new ArrayList<>();
    private final Responder responder = (Responder)
            Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Responder.class}, (_, _, _) -> 0);
    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private long storesBytes;

    /** It runs the store's side at once, and notes what that allocates. */
    private final ScheduledExecutorService thread = new ScheduledThreadPoolExecutor(0) {
        @Override
        public void execute(Runnable task) {
            storesBytes -= threads.getCurrentThreadAllocatedBytes();
            task.run();
            storesBytes += threads.getCurrentThreadAllocatedBytes();
        }
    };

    private final Map<Long, byte[]> stored = new HashMap<>();
    private List<Text> ids = List.of(Text.of("ann"));
    private PrivacyTerms terms = new PrivacyTerms(0, true);
    private long unsealed;
    private Supplier<Seal> seals = LookUpsTest::sound;
    private Finds lastFinds;
    private boolean frozen;
    private boolean closed;
    private boolean hasLines;
    private volatile FakeLine line;
    private CompletableFuture<byte[]> catalog = CompletableFuture.completedFuture(Catalog.EMPTY.encode());

    @BeforeEach
    void connect() {
        context.user.setIds((_, _) -> ids);
        context.user.profiles = lookUps;
        context.privacy.clear();
    }

    @Test
    void aTurnsUsersGoInOneQuestion() {
        for (String id : List.of("ann", "bob", "cyd")) {
            ids = List.of(Text.of(id));
            postpone(1);
        }
        assertThat(questions).isEmpty();

        assertThat(lookUps.tend(this)).isEqualTo(Long.MAX_VALUE);
        assertThat(questions)
                .containsExactly(
                        3 * (int) HASHER.spellings("ann", true).distinct().count());
        assertThat(resumed).hasSize(3).last().isEqualTo(User.Status.KNOWN);
    }

    @Test
    void aUserWhoComesOftenInATurnIsAskedForOnce() {
        postpone(3);
        lookUps.tend(this);
        assertThat(questions)
                .containsExactly((int) HASHER.spellings("ann", true).distinct().count());
        assertThat(resumed).hasSize(3).containsOnly(User.Status.KNOWN);
    }

    @Test
    void aBusyUserWithALargeProfileSlowsOnlyItself() {
        stored.put(HASHER.hash("ann"), new byte[64_000]);
        long startNanos = System.nanoTime();
        int asked = 0;
        for (int request = 0; request < 1_000; request++) {
            hearRenewal();
            if (status(Long.MAX_VALUE / 2) == User.Status.NOT_ASKED) {
                lookUps.postpone(responder);
                lookUps.tend(this);
                asked++;
            }
        }
        long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        assertThat((long) asked).as("a burst, and then one in 5 ms").isBetween(1L, 5 + millis / 5);

        ids = List.of(Text.of("bob"));
        askAndWait();
        assertThat(resumed).last().isEqualTo(User.Status.KNOWN);
    }

    @Test
    void aQuestionThatWaitsToBeUsedAgainKeepsNoProfile() {
        stored.put(HASHER.hash("ann"), entry(LIST, 1));
        askAndWait();
        var question = (Question) lastFinds;
        assertThat(Stream.of(question.profiles)).allMatch(profile -> profile == null || profile.length == 0);

        question.found(0, entry(LIST, 1), sound());
        assertThat(question.profiles[0]).as("a late answer").isEmpty();
    }

    @Test
    void theWinsOfEveryIdAndSpellingCountOnceAndEachNeedsItsSeal() {
        String uuid = "6d92078a-8246-4ba4-ae5b-76104861e7dc";
        long cap = Profile.keyOf("cap");
        List.of(uuid, uuid.replace("-", ""), "bob")
                .forEach(id -> stored.put(HASHER.hash(id), entry(Profile.head(cap, 24), id.length())));
        ids = List.of(Text.of("null"), Text.of(uuid), Text.of("bob"), Text.of(uuid));
        askAndWait();
        assertThat(context.user.hash()).isEqualTo(HASHER.hash(uuid));
        assertThat(context.user.impressions(cap, 0)).isEqualTo(3);

        unsealed = HASHER.hash("bob");
        askAndWait();
        assertThat(resumed).containsExactly(User.Status.KNOWN, User.Status.UNAVAILABLE);
    }

    @Test
    void audiencesMatchAnyIdAndCapsCountOnlyTheFirstChoice() {
        long cap = Profile.keyOf("cap");
        useIds(Map.of(User.IdKind.BUYER, List.of("cookie"), User.IdKind.EXTENDED, List.of("null", "shared")));
        stored.put(HASHER.hash("cookie"), entry(Profile.head(cap, 24), 1));
        stored.put(HASHER.hash("shared"), Bytes.concat(entry(Profile.head(cap, 24), 2), entry(LIST, 2)));
        askAndWait();
        assertThat(questions.getLast()).as("in a fleet without audiences").isEqualTo(1);
        assertThat(context.user.shows(AUDIENCE)).isFalse();

        askWithAnAudience();
        assertThat(context.user.memberships().contains(AUDIENCE)).isTrue();
        assertThat(context.user.shows(AUDIENCE)).isTrue();
        assertThat(context.user.impressions(cap, 0)).isEqualTo(1);
        assertThat(List.of(context.user.hash(), context.user.otherHash(0))).containsExactly(HASHER.hash("cookie"), 0L);
    }

    @Test
    void blocksAreJudgedAgainOnceARebuildBringsBackTheCatalogBefore() {
        askWithAnAudience();
        assertThat(context.user.shows(AUDIENCE)).isTrue();

        catalog = CompletableFuture.completedFuture(Catalog.EMPTY.encode());
        seals = LookUpsTest::sound;
        askAndWait();
        askAndWait();
        assertThat(context.user.shows(AUDIENCE)).isFalse();

        askWithAnAudience();
        assertThat(context.user.shows(AUDIENCE)).isTrue();
    }

    @Test
    void tooManyFurtherIdsLeaveTheFirstChoiceAndPassNoBlock() {
        List<String> many = IntStream.range(0, 100).mapToObj(i -> "id-" + i).toList();
        useIds(Map.of(User.IdKind.BUYER, List.of("cookie"), User.IdKind.EXTENDED, many));
        askWithAnAudience();
        assertThat(context.user.mayBeTargeted()).isTrue();
        assertThat(context.user.shows(AUDIENCE)).isFalse();
    }

    @Test
    void anExchangesOwnIdHasItsOwnWinsAndIsListedAsItIsSpelt() {
        long cap = Profile.keyOf("cap");
        useIds(Map.of(User.IdKind.EXCHANGES_OWN, List.of("u-1")));
        stored.put(HASHER.hash("u-1"), Bytes.concat(entry(Profile.head(cap, 24), 2), entry(LIST, 2)));
        terms = new PrivacyTerms(0, true, List.of(), UserHasher.scopeOf("one"));
        askWithAnAudience();
        assertThat(context.user.memberships().contains(AUDIENCE)).isTrue();
        assertThat(context.user.impressions(cap, 0)).isZero();

        stored.put(context.user.hash(), entry(Profile.head(cap, 24), 3));
        askAndWait();
        assertThat(context.user.impressions(cap, 0)).isEqualTo(1);
        terms = new PrivacyTerms(0, true, List.of(), UserHasher.scopeOf("two"));
        askAndWait();
        assertThat(context.user.impressions(cap, 0)).isZero();
    }

    private void useIds(Map<User.IdKind, List<String>> byKind) {
        context.user.setIds((kind, _) ->
                byKind.getOrDefault(kind, List.of()).stream().map(Text::of).toList());
    }

    @Test
    void aLiveListsMemberExpiresByTheBooksTimeAndOneThatMayLackMembersShowsNoAbsence() {
        stored.put(HASHER.hash("ann"), entry(LIST, 5_000));
        askWithALiveList(14_999, false);
        assertThat(context.user.memberships().contains(AUDIENCE)).isTrue();

        askWithALiveList(15_000, false);
        assertThat(context.user.memberships().contains(AUDIENCE)).isFalse();
        assertThat(context.user.shows(AUDIENCE)).isTrue();

        askWithALiveList(14_999, true);
        assertThat(context.user.memberships().contains(AUDIENCE)).isTrue();
        assertThat(context.user.mayBeTargeted()).isTrue();
        assertThat(context.user.shows(AUDIENCE)).isFalse();
    }

    private void askWithALiveList(long booksMillis, boolean mayLackMembers) {
        var listed = new Catalog(
                List.of(new Catalog.Item(AUDIENCE, LIST, 1)),
                PartialCaps.NONE,
                List.of(new Catalog.Live(LIST, 10_000, 0, mayLackMembers)));
        catalog = CompletableFuture.completedFuture(listed.encode());
        seals = () -> new Seal(HASHER.fingerprint(), listed.digest(), booksMillis, false, System.nanoTime());
        askAndWait();
        askAndWait();
    }

    private void askWithAnAudience() {
        var listed = new Catalog(List.of(new Catalog.Item(AUDIENCE, LIST, 1)));
        catalog = CompletableFuture.completedFuture(listed.encode());
        seals = () -> new Seal(HASHER.fingerprint(), listed.digest(), 0, false, System.nanoTime());
        askAndWait(); // Its seal has the catalog fetched.
        askAndWait();
    }

    @Test
    void aSealCountsOnlyOnceItsMakerIsSeenToRenewIt() {
        assertThat(LongStream.of(600, 600, 601, 30, 30, 31, 0)
                        .mapToObj(second -> store.heard(seal(HASHER.fingerprint(), second * 1_000_000_000), this)))
                .containsExactly(false, false, true, false, false, true, false);
    }

    @Test
    void noProfileIsBelievedUnderAnOldSeal() {
        askAndWait();
        seals = () -> seal(HASHER.fingerprint(), System.nanoTime() - 2 * Seal.LIFE.toNanos());
        askAndWait();
        assertThat(resumed).containsExactly(User.Status.KNOWN, User.Status.UNAVAILABLE);
    }

    @Test
    void aWinIsFiledUnderEachIdAndCountsOnceOrElseNoCapPasses() {
        context.user.setIds((kind, _) -> kind == User.IdKind.EXTENDED ? ids : List.of());
        long cap = Profile.keyOf("cap");
        List.of("a", "b").forEach(id -> stored.put(HASHER.hash(id), entry(Profile.head(cap, 24), 5)));
        ids = Stream.of("a", "b", "a", "null", "c", "d").map(Text::of).toList();
        askAndWait();
        assertThat(IntStream.range(0, 4).mapToLong(context.user::otherHash))
                .containsExactly(HASHER.hash("b"), HASHER.hash("c"), HASHER.hash("d"), 0L);
        assertThat(context.user.impressions(cap, 0)).isEqualTo(1);

        ids = Stream.of("c", "d", "e", "f", "g").map(Text::of).toList();
        askAndWait();
        assertThat(context.user.impressions(cap, 0)).isEqualTo(Profile.MOST_ENTRIES);
    }

    @Test
    void aBuyersWinsOutlastTheErasureOfAnotherLetterCase() {
        context.user.setIds((kind, _) -> kind == User.IdKind.BUYER ? ids : List.of());
        long cap = Profile.keyOf("cap");
        stored.put(HASHER.hash("ann"), entry(Profile.head(cap, 24), 10));
        HASHER.erasedWith("Ann").forEach(user -> stored.put(user, entry(Profile.ERASED, 11)));
        askAndWait();
        assertThat(context.user.impressions(cap, 9)).isEqualTo(1);
    }

    @Test
    void aDevicesWinsAreFiledWhereItsErasureAndEverySpellingFindThem() {
        List<String> spellings = List.of("TV-X1", "Tv-x1", "tv-x1", " TV-X1");
        for (String id : spellings) {
            ids = List.of(Text.of(id));
            askAndWait();
            long filed = context.user.hash();
            assertThat(HASHER.erasedWith(id)).as(id).contains(filed);
            spellings.forEach(other -> assertThat(HASHER.spellings(other, true)).contains(filed));
            List<Long> all = List.of(filed, context.user.otherHash(0));
            spellings.forEach(other -> assertThat(HASHER.erasedWith(other)).containsAnyElementsOf(all));
        }
    }

    @Test
    void noProfileIsBelievedWithoutASealUnderTheSameKey() {
        for (var each : List.<Supplier<Seal>>of(LookUpsTest::sound, () -> null, () -> seal(1, System.nanoTime()))) {
            seals = each;
            postpone(1);
            lookUps.tend(this);
        }
        assertThat(resumed).containsExactly(User.Status.KNOWN, User.Status.UNAVAILABLE, User.Status.UNAVAILABLE);
    }

    @Test
    void aWaitEndsWithoutTheAnswerOfAnEarlierQuestion() {
        postpone(1);
        lookUps.tend(this);
        frozen = true;
        postpone(1);
        for (long nanos; (nanos = lookUps.tend(this)) != Long.MAX_VALUE; ) {
            assertThat(nanos).isLessThanOrEqualTo(LookUps.WAIT_NANOS);
        }
        assertThat(resumed).containsExactly(User.Status.KNOWN, User.Status.UNAVAILABLE);
    }

    @Test
    void questionsThatAClosedReaderThrowsAtKeepNoLaterOneFromBeingAsked() {
        closed = true;
        for (int i = 0; i < LookUps.MOST_QUESTIONS; i++) {
            askAndWait();
        }
        closed = false;

        askAndWait();
        assertThat(resumed.getLast()).isEqualTo(User.Status.KNOWN);
    }

    @Test
    void aQuestionThatNeverEndsKeepsNoLaterOneFromBeingAsked() {
        frozen = true;
        askAndWait();
        frozen = false;

        for (int i = 0; i < 2 * LookUps.MOST_QUESTIONS; i++) {
            askAndWait();
        }
        assertThat(resumed.getLast()).isEqualTo(User.Status.KNOWN);
    }

    @Test
    void aCatalogThatNeverComesIsAskedForAgain() throws InterruptedException {
        catalog = new CompletableFuture<>();
        hearRenewal();
        assertThat(store.audiencesUnder(sound())).isNull();

        catalog = CompletableFuture.completedFuture(Catalog.EMPTY.encode());
        Thread.sleep(PATIENCE.multipliedBy(2));
        hearRenewal();
        assertThat(store.audiencesUnder(sound())).isNotNull();
    }

    @Test
    void aRequestNearItsDeadlineDoesNotWait() {
        hearRenewal();
        assertThat(status(LookUps.WAIT_NANOS)).isEqualTo(User.Status.UNAVAILABLE);
    }

    @Test
    void aBusyThreadAsksOnItsOwnLineUntilThatHasNoSeal() {
        FakeLine own = getALine();
        seals = () -> null;
        askAndWait();
        assertThat(resumed).containsExactly(User.Status.UNAVAILABLE);
        assertThat(own.isClosed).isTrue();

        seals = LookUpsTest::sound;
        questions.clear();
        askAndWait();
        assertThat(questions).hasSize(1);
        assertThat(resumed.getLast()).isEqualTo(User.Status.KNOWN);
    }

    @Test
    void theReaderAnswersTheQuestionsOfALineThatFails() {
        do { // A slow machine may let the wait run out first.
            getALine().fails = true;
            askAndWait();
        } while (questions.isEmpty());
        assertThat(resumed).containsExactly(User.Status.KNOWN);
        assertThat(line.isClosed).isTrue();
    }

    @Test
    void anAnswerThatLayLongOnALineIsNotRead() throws InterruptedException {
        FakeLine own = getALine();
        own.isSilent = true;
        askAndWait();
        assertThat(resumed).containsExactly(User.Status.UNAVAILABLE);

        TimeUnit.NANOSECONDS.sleep(2 * OwnLine.PATIENCE_NANOS);
        own.isSilent = false;
        int answers = own.answers;
        lookUps.tend(this);
        assertThat(own.answers).isEqualTo(answers);
        assertThat(own.isClosed).isTrue();
    }

    /** Returns once one has given a profile. */
    private FakeLine getALine() {
        hasLines = true;
        do {
            resumed.clear();
            questions.clear();
            askAndWait();
        } while (!questions.isEmpty() || resumed.getLast() != User.Status.KNOWN);
        resumed.clear();
        return line;
    }

    private final class FakeLine implements Line {
        private final ArrayDeque<Integer> counts = new ArrayDeque<>();
        boolean isSilent;
        boolean fails;
        boolean isClosed;
        int answers;

        @Override
        public void ask(long[] users, int count) {
            counts.add(count);
        }

        @Override
        public boolean takeAnswer(Finds finds) throws IOException {
            if (fails) {
                throw new IOException("planned");
            }
            if (!isSilent) {
                Seal seal = seals.get();
                IntStream.range(0, counts.remove()).forEach(place -> finds.found(place, new byte[0], seal));
                answers++;
            }
            return !isSilent;
        }

        @Override
        public void close() {
            isClosed = true;
        }
    }

    @Override
    public boolean hasLines() {
        return hasLines;
    }

    @Override
    public Line openLine() {
        line = new FakeLine();
        return line;
    }

    @Test
    void theRequestThreadMakesNoGarbage() {
        long bytes = 0;
        for (int pass = 0; pass < 3; pass++) {
            bytes = storesBytes - threads.getCurrentThreadAllocatedBytes();
            for (int turn = 0; turn < 1_000; turn++) {
                resumed.clear();
                postpone(10);
                lookUps.tend(this);
            }
            bytes += threads.getCurrentThreadAllocatedBytes() - storesBytes;
        }
        assertThat(bytes).isLessThan(10_000);
    }

    private static Seal seal(long fingerprint, long madeNanos) {
        return new Seal(fingerprint, Catalog.EMPTY.digest(), 0, false, madeNanos);
    }

    private static Seal sound() {
        return seal(HASHER.fingerprint(), System.nanoTime());
    }

    /** That is the store's side, and it takes two seals to see a renewal. */
    private void hearRenewal() {
        storesBytes -= threads.getCurrentThreadAllocatedBytes();
        long digest = Catalog.decode(catalog.getNow(Catalog.EMPTY.encode())).digest();
        while (!store.heard(new Seal(HASHER.fingerprint(), digest, 0, false, System.nanoTime()), this)) {
            Thread.onSpinWait();
        }
        storesBytes += threads.getCurrentThreadAllocatedBytes();
    }

    private static byte[] entry(long head, long wallMillis) {
        return ByteBuffer.allocate(Profile.ENTRY_BYTES)
                .putLong(head)
                .putLong(Profile.tail(wallMillis, 0))
                .array();
    }

    private void askAndWait() {
        postpone(1);
        while (lookUps.tend(this) != Long.MAX_VALUE) {
            Thread.onSpinWait();
        }
    }

    private void postpone(int requests) {
        for (int i = 0; i < requests; i++) {
            do {
                hearRenewal();
            } while (status(Long.MAX_VALUE / 2) != User.Status.NOT_ASKED);
            lookUps.postpone(responder);
        }
    }

    private User.Status status(long leftNanos) {
        lookUps.start(System.nanoTime() + leftNanos);
        context.applyPrivacy(terms);
        return context.user.status();
    }

    @Override
    public void resume(int ticket) {
        resumed.add(status(0));
    }

    @Override
    public void wake() {}

    @Override
    public ScheduledExecutorService thread() {
        return thread;
    }

    @Override
    public CompletableFuture<?> lookUp(long[] users, int count, Finds finds) {
        questions.add(count);
        lastFinds = finds;
        if (closed) {
            throw new IllegalStateException("cannot be started once stopped");
        }
        if (frozen) {
            return new CompletableFuture<>();
        }
        Seal seal = seals.get();
        IntStream.range(0, count)
                .forEach(place -> finds.found(
                        place, stored.getOrDefault(users[place], new byte[0]), users[place] == unsealed ? null : seal));
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<byte[]> catalog() {
        return catalog;
    }

    @Override
    public void close() {}
}
