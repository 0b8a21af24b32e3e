package org.tamberlane.bidder.user;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.request.User;
import org.tamberlane.auction.text.Text;
import org.tamberlane.escrow.message.BidField;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.http.Postponed;
import org.tamberlane.http.RequestHandler;
import org.tamberlane.http.Responder;
import org.tamberlane.profiles.store.Seal;
import org.tamberlane.profiles.store.StoreReader;

/**
 * One request thread's questions to the store. A request that needs a profile is postponed, the turn's users are asked for
 * together, and each request is handled again when its answer comes or its wait ends.
 */
public final class LookUps implements User.Profiles {
    static final long WAIT_NANOS = 3_000_000;

    /** What a request needs after its wait, for other campaigns to bid in time. */
    private static final long MARGIN_NANOS = 1_000_000;

    /** Nothing wakes the thread for an answer on its own line, so it looks this often. */
    private static final long LOOK_NANOS = 250_000;

    /** The spellings of all its ids. A request with more gets no profile. */
    private static final int USERS_PER_REQUEST = 96;

    /** More are under way only if the store has stopped answering. */
    static final int MOST_QUESTIONS = 256;

    private final StoreConnection store;
    private final OwnLine line = new OwnLine();
    private final ArrayDeque<Question> awaited = new ArrayDeque<>();

    /** One can be used again once the store's thread has finished with it. One that it has lost is dropped. */
    private final ArrayDeque<Question> used = new ArrayDeque<>();

    private volatile @Nullable Postponed worker;
    private @Nullable Question open;
    private @Nullable Question resumed;
    private int resumedPlace;
    private @Nullable String key;
    private @Nullable UserHasher hasher;
    private long deadlineNanos;

    private final long[] spellings = new long[UserHasher.MOST_SPELLINGS];

    /** The hashes of the last request, with each spelling once. */
    private final LongArrayList sought = new LongArrayList();

    /** The place of each one's id. */
    private final IntArrayList idOfSought = new IntArrayList();

    /** So many of them, from the first, have the wins that caps count. The rest only have audiences. */
    private int counted;

    private int soughtIds;
    private boolean soughtAll;

    /** For each of its first choice of ids, the hash that wins are filed under. */
    private final LongArrayList filed = new LongArrayList();

    public LookUps(StoreConnection store) {
        this.store = store;
    }

    /** Call it before each auction. A deadline that has passed keeps the request from waiting. */
    public void start(long requestDeadlineNanos) {
        deadlineNanos = requestDeadlineNanos;
    }

    /** Whether the request being handled has waited already. */
    public boolean isResuming() {
        return resumed != null;
    }

    @Override
    public void find(List<Text> ids, boolean ofDevice, User user) {
        UserHasher keyed = hasher();
        if (keyed == null) {
            user.identify(UserHasher.NO_USER, User.Status.UNAVAILABLE);
            return;
        }
        seekWins(ids, ofDevice, user.scopeOfIds(), keyed);
        if (sought.isEmpty()) {
            return;
        }
        soughtAll = store.hasAudiences() && seekAudiences(ids, user, keyed);
        User.Status status;
        if (resumed != null
                && Arrays.equals(
                        sought.elements(),
                        0,
                        sought.size(),
                        resumed.users,
                        resumed.starts[resumedPlace],
                        resumed.starts[resumedPlace + 1])) {
            status = answer(resumed, keyed.fingerprint(), user);
        } else {
            status = sought.size() <= USERS_PER_REQUEST && mayAsk() ? User.Status.NOT_ASKED : User.Status.UNAVAILABLE;
        }
        user.identify(filed.getLong(0), status);
        for (int i = 1; i < filed.size(); i++) {
            user.identifyAlso(filed.getLong(i), BidField.OTHER_USERS.size());
        }
    }

    /** Supplies the profiles that the request being resumed has waited for. */
    public void recall(User user) {
        Question question = Objects.requireNonNull(resumed);
        long fingerprint = Objects.requireNonNull(hasher()).fingerprint();
        boolean isSameKey = question.fingerprints[resumedPlace] == fingerprint;
        user.identify(UserHasher.NO_USER, isSameKey ? answer(question, fingerprint, user) : User.Status.UNAVAILABLE);
    }

    private void seekWins(List<Text> ids, boolean ofDevice, long scope, UserHasher keyed) {
        sought.clear();
        idOfSought.clear();
        filed.clear();
        for (soughtIds = 0; soughtIds < ids.size() && sought.size() <= USERS_PER_REQUEST; soughtIds++) {
            Text id = ids.get(soughtIds);
            int count = keyed.spellings(id.bytes(), id.offset(), id.length(), ofDevice, spellings);
            for (int each = 0; scope != 0 && each < count; each++) {
                spellings[each] = UserHasher.within(scope, spellings[each]);
            }
            seekSpellings(count);
            if (count > 0) {
                filed.add(spellings[keyed.placeOfWins()]);
            }
            if (keyed.placeOfDevice() >= 0) {
                filed.add(spellings[keyed.placeOfDevice()]);
            }
        }
        counted = sought.size();
    }

    /** Adds the request's other ids, unless they are too many. A list does not say which exchange its ids are of. */
    private boolean seekAudiences(List<Text> first, User user, UserHasher keyed) {
        for (List<Text> ids = user.scopeOfIds() != 0 ? first : user.nextIds(); !ids.isEmpty(); ids = user.nextIds()) {
            for (int i = 0; i < ids.size(); i++, soughtIds++) {
                Text id = ids.get(i);
                seekSpellings(keyed.spellings(id.bytes(), id.offset(), id.length(), user.readDevice(), spellings));
                if (sought.size() > USERS_PER_REQUEST) {
                    sought.size(counted);
                    idOfSought.size(counted);
                    return false;
                }
            }
        }
        return !user.missedIds();
    }

    private void seekSpellings(int count) {
        for (int each = 0; each < count; each++) {
            if (!sought.contains(spellings[each])) {
                sought.add(spellings[each]);
                idOfSought.add(soughtIds);
            }
        }
    }

    /** In a cluster each profile has its own seal, and the least that they say holds. */
    private User.Status answer(Question question, long fingerprint, User user) {
        Seal common = question.seals.getAcquire(question.askedPlaces[question.starts[resumedPlace]]);
        for (int place = question.starts[resumedPlace]; place < question.starts[resumedPlace + 1]; place++) {
            int asked = question.askedPlaces[place];
            Seal seal = question.seals.getAcquire(asked);
            if (common == null || seal == null || seal.fingerprint() != fingerprint) {
                return User.Status.UNAVAILABLE;
            }
            common = common.and(seal);
            user.addProfile(question.ids[place], place < question.countedEnds[resumedPlace], question.profiles[asked]);
        }
        if (!question.hasAllIds[resumedPlace]) {
            user.lackSomeIds();
        }
        user.setSeal(
                store.audiencesUnder(Objects.requireNonNull(common)),
                common.wallMillis(),
                common.mayLackErasures(),
                common.hasPartialCaps());
        return User.Status.KNOWN;
    }

    /** Has the request wait for the user that was last {@link #find found} not to have been asked for, and returns its ticket if it can. */
    public int postpone(Responder responder) {
        int ticket = responder.postpone();
        if (ticket == Responder.NO_TICKET) {
            return ticket;
        }
        Question question = Objects.requireNonNull(open);
        int place = question.starts[question.requests];
        question.countedEnds[question.requests] = place + counted;
        question.hasAllIds[question.requests] = soughtAll;
        for (int i = 0; i < sought.size(); i++, place++) {
            question.put(place, sought.getLong(i), idOfSought.getInt(i));
            store.large.charge(sought.getLong(i));
        }
        question.fingerprints[question.requests] =
                Objects.requireNonNull(hasher).fingerprint();
        question.tickets[question.requests++] = ticket;
        question.starts[question.requests] = place;
        if (place + USERS_PER_REQUEST > Question.MOST_USERS) {
            ask();
        }
        return ticket;
    }

    /** See {@link RequestHandler#tend}. */
    @SuppressWarnings("ReferenceEquality")
    public long tend(Postponed postponed) {
        if (worker != postponed) {
            worker = postponed;
        }
        long lookedNanos = System.nanoTime();
        line.takeAnswers();
        ask();
        for (int left = awaited.size(); left > 0; left--) {
            Question first = awaited.element();
            if (!first.finished && first.dueNanos - lookedNanos > 0) {
                break;
            }
            resumed = awaited.remove();
            for (resumedPlace = 0; resumedPlace < first.requests; resumedPlace++) {
                postponed.resume(first.tickets[resumedPlace]);
            }
            resumed = null;
            first.release();
            used.add(first);
        }
        ask(); // For the requests that were behind those on their connections.
        if (awaited.isEmpty()) {
            return Long.MAX_VALUE;
        }
        return Math.min(awaited.element().dueNanos - System.nanoTime(), line.awaitsAnswer() ? LOOK_NANOS : WAIT_NANOS);
    }

    private boolean mayAsk() {
        long nowNanos = System.nanoTime();
        if (deadlineNanos - nowNanos < WAIT_NANOS + MARGIN_NANOS || !store.isSound()) {
            return false;
        }
        for (int i = 0; i < sought.size(); i++) {
            if (!store.large.mayAsk(sought.getLong(i), nowNanos)) {
                return false;
            }
        }
        if (open == null && !used.isEmpty()) {
            Question next = used.remove();
            if (next.finished) {
                open = next;
                open.open();
            } else if (nowNanos - next.dueNanos < StoreConnection.LOST_NANOS) {
                used.add(next);
            }
        }
        if (open == null && awaited.size() + used.size() < MOST_QUESTIONS) {
            open = new Question(store, () -> Optional.ofNullable(worker).ifPresent(Postponed::wake));
            open.open();
        }
        return open != null;
    }

    private void ask() {
        Question question = open;
        if (question == null || question.requests == 0) {
            return;
        }
        open = null;
        long nowNanos = System.nanoTime();
        question.dueNanos = nowNanos + WAIT_NANOS;
        awaited.add(question);
        StoreReader reader = store.reader();
        if (reader != null) {
            question.reader = reader;
            question.finished = false;
            if (!line.ask(question, reader, nowNanos)) {
                question.handOver();
            }
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private @Nullable UserHasher hasher() {
        String latest = store.key();
        if (latest != null && latest != key) {
            key = latest;
            hasher = new UserHasher(latest);
        }
        return hasher;
    }
}
