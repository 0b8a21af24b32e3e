package org.tamberlane.bidder.user;

import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.tamberlane.profiles.store.Line;
import org.tamberlane.profiles.store.Seal;
import org.tamberlane.profiles.store.StoreReader;

/** The users of some waiting requests, and what the store says of them. A request thread uses it again once it has finished. */
final class Question implements Runnable, StoreReader.Finds {
    static final int MOST_USERS = Line.MOST_USERS;

    private static final byte[] NO_PROFILE = {};

    /** Those of each request in turn. */
    final long[] users = new long[MOST_USERS];

    /** Each of them once, as the store is asked. The profiles and seals are in this order. */
    final long[] asked = new long[MOST_USERS];

    /** The place of each user among those. */
    final int[] askedPlaces = new int[MOST_USERS];

    /** The place of each one's id in its request. */
    final int[] ids = new int[MOST_USERS];

    final byte[][] profiles = new byte[MOST_USERS][];

    /** Each publishes its profile, so the servers of a cluster that answer in time are of use without the rest. */
    final AtomicReferenceArray<@Nullable Seal> seals = new AtomicReferenceArray<>(MOST_USERS);

    final int[] tickets = new int[MOST_USERS];

    /** Of the key that each request's ids were hashed under. */
    final long[] fingerprints = new long[MOST_USERS];

    /** Where each request's users start, and so where those of the one before end. */
    final int[] starts = new int[MOST_USERS + 1];

    /** Where those of each request end whose wins count. */
    final int[] countedEnds = new int[MOST_USERS];

    final boolean[] hasAllIds = new boolean[MOST_USERS];

    @Nullable
    StoreReader reader;

    boolean isLastSealLive;
    int requests;
    int askedCount;
    long dueNanos;
    volatile boolean finished = true;

    private final StoreConnection store;
    private final Runnable wakeAsker;
    private @Nullable Seal lastSeal;
    private volatile boolean isAwaited;

    Question(StoreConnection store, Runnable wakeAsker) {
        this.store = store;
        this.wakeAsker = wakeAsker;
    }

    void open() {
        requests = 0;
        askedCount = 0;
        isAwaited = true;
    }

    void put(int place, long user, int id) {
        int at = 0;
        while (at < askedCount && asked[at] != user) {
            at++;
        }
        if (at == askedCount) {
            seals.setPlain(at, null);
            asked[askedCount++] = user;
        }
        users[place] = user;
        ids[place] = id;
        askedPlaces[place] = at;
    }

    /** Its requests have gone on, so it lets go of their profiles, and takes no more. */
    void release() {
        isAwaited = false;
        Arrays.fill(profiles, 0, askedCount, NO_PROFILE);
    }

    /** Has the reader's thread ask it. */
    void handOver() {
        try {
            Objects.requireNonNull(reader).thread().execute(this);
        } catch (RejectedExecutionException _) {
            finished = true; // The reader has just been closed.
        }
    }

    @Override
    public void run() {
        if (!isAwaited) {
            finish();
            return;
        }
        try {
            var _ = Objects.requireNonNull(reader)
                    .lookUp(asked, askedCount, this)
                    .whenComplete((_, _) -> finish());
        } catch (RuntimeException _) {
            finish(); // The reader is being closed.
        }
    }

    private void finish() {
        finished = true;
        wakeAsker.run();
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void found(int place, byte[] profile, @Nullable Seal seal) {
        store.large.noteAnswer(asked[place], profile.length, !isAwaited);
        profiles[place] = isAwaited ? profile : NO_PROFILE;
        if (seal != lastSeal) {
            lastSeal = seal;
            isLastSealLive = store.heard(seal, Objects.requireNonNull(reader));
        }
        seals.setRelease(place, isLastSealLive ? seal : null);
    }
}
