package org.tamberlane.bidder.user;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.request.User;
import org.tamberlane.auction.text.Text;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.http.Postponed;
import org.tamberlane.http.RequestHandler;
import org.tamberlane.http.Responder;
import org.tamberlane.profiles.store.Seal;
import org.tamberlane.profiles.store.StoreReader;

/**
 * One request thread's questions to the store. A request that needs a profile is postponed, the turn's users are asked for
 * together, and each request is handled again when its answer comes or its wait ends. This thread makes no garbage for that.
 */
public final class LookUps implements User.Profiles {
    static final long WAIT_NANOS = 3_000_000;

    /** What a request needs after its wait, for other campaigns to bid in time. */
    private static final long MARGIN_NANOS = 1_000_000;

    private static final int USERS_PER_QUESTION = 128;

    /** More are under way only if the store has stopped answering. */
    static final int MOST_QUESTIONS = 256;

    private final StoreConnection store;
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
    private long lastUser;

    private final class Question implements Runnable, StoreReader.Finds {
        final long[] users = new long[USERS_PER_QUESTION];
        final int[] tickets = new int[USERS_PER_QUESTION];
        final byte[][] profiles = new byte[USERS_PER_QUESTION][];

        /** Each publishes its profile, so the servers of a cluster that answer in time are of use without the rest. */
        final AtomicReferenceArray<@Nullable Seal> seals = new AtomicReferenceArray<>(USERS_PER_QUESTION);

        @Nullable
        StoreReader reader;

        @Nullable
        Seal lastSeal;

        int size;
        long dueNanos;
        volatile boolean finished = true;

        @Override
        public void run() {
            try {
                var _ = Objects.requireNonNull(reader).lookUp(users, size, this).whenComplete((_, _) -> finish());
            } catch (RuntimeException _) {
                finish(); // The reader is being closed.
            }
        }

        private void finish() {
            finished = true;
            Optional.ofNullable(worker).ifPresent(Postponed::wake);
        }

        @Override
        @SuppressWarnings("ReferenceEquality")
        public void found(int place, byte[] profile, @Nullable Seal seal) {
            profiles[place] = profile;
            seals.setRelease(place, seal);
            if (seal != lastSeal) {
                lastSeal = seal;
                store.heard(seal, Objects.requireNonNull(reader));
            }
        }
    }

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
    public void find(Text id, boolean ofDevice, User user) {
        UserHasher keyed = hasher();
        if (keyed == null) {
            user.identify(UserHasher.NO_USER, User.Status.UNAVAILABLE);
            return;
        }
        lastUser = keyed.hash(id.bytes(), id.offset(), id.length(), ofDevice);
        if (lastUser == UserHasher.NO_USER) {
            return;
        }
        if (resumed == null || resumed.users[resumedPlace] != lastUser) {
            user.identify(lastUser, mayAsk() ? User.Status.NOT_ASKED : User.Status.UNAVAILABLE);
            return;
        }
        Seal seal = resumed.seals.getAcquire(resumedPlace);
        if (seal == null || seal.fingerprint() != keyed.fingerprint()) {
            user.identify(lastUser, User.Status.UNAVAILABLE);
        } else {
            user.identify(lastUser, User.Status.KNOWN);
            user.setProfile(resumed.profiles[resumedPlace], store.audiencesUnder(seal), seal.wallMillis());
        }
    }

    /** Has the request wait for the user that was last {@link #find found} not to have been asked for. False if it can't. */
    public boolean postpone(Responder responder) {
        int ticket = responder.postpone();
        if (ticket == Responder.NO_TICKET) {
            return false;
        }
        Question question = Objects.requireNonNull(open);
        question.seals.setPlain(question.size, null);
        question.tickets[question.size] = ticket;
        question.users[question.size++] = lastUser;
        if (question.size == USERS_PER_QUESTION) {
            ask();
        }
        return true;
    }

    /** See {@link RequestHandler#tend}. */
    @SuppressWarnings("ReferenceEquality")
    public long tend(Postponed postponed) {
        if (worker != postponed) {
            worker = postponed;
        }
        ask();
        for (int left = awaited.size(); left > 0; left--) {
            Question first = awaited.element();
            if (!first.finished && first.dueNanos - System.nanoTime() > 0) {
                break;
            }
            resumed = awaited.remove();
            for (resumedPlace = 0; resumedPlace < first.size; resumedPlace++) {
                postponed.resume(first.tickets[resumedPlace]);
            }
            resumed = null;
            used.add(first);
        }
        ask(); // For the requests that were behind those on their connections.
        return awaited.isEmpty() ? Long.MAX_VALUE : awaited.element().dueNanos - System.nanoTime();
    }

    private boolean mayAsk() {
        if (deadlineNanos - System.nanoTime() < WAIT_NANOS + MARGIN_NANOS || !store.isSound()) {
            return false;
        }
        if (open == null && !used.isEmpty()) {
            Question next = used.remove();
            if (next.finished) {
                open = next;
                open.size = 0;
            } else if (System.nanoTime() - next.dueNanos < StoreConnection.LOST_NANOS) {
                used.add(next);
            }
        }
        if (open == null && awaited.size() + used.size() < MOST_QUESTIONS) {
            open = new Question();
        }
        return open != null;
    }

    private void ask() {
        Question question = open;
        if (question == null || question.size == 0) {
            return;
        }
        open = null;
        question.dueNanos = System.nanoTime() + WAIT_NANOS;
        awaited.add(question);
        StoreReader reader = store.reader();
        if (reader != null) {
            question.reader = reader;
            question.finished = false;
            try {
                reader.thread().execute(question);
            } catch (RejectedExecutionException _) {
                question.finished = true; // The reader has just been closed.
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
