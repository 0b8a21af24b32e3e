package org.tamberlane.bidder.user;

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

    final long[] users = new long[MOST_USERS];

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
    long dueNanos;
    volatile boolean finished = true;

    private final StoreConnection store;
    private final Runnable wakeAsker;
    private @Nullable Seal lastSeal;

    Question(StoreConnection store, Runnable wakeAsker) {
        this.store = store;
        this.wakeAsker = wakeAsker;
    }

    int size() {
        return starts[requests];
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
        try {
            var _ = Objects.requireNonNull(reader).lookUp(users, size(), this).whenComplete((_, _) -> finish());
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
        profiles[place] = profile;
        if (seal != lastSeal) {
            lastSeal = seal;
            isLastSealLive = store.heard(seal, Objects.requireNonNull(reader));
        }
        seals.setRelease(place, isLastSealLive ? seal : null);
    }
}
