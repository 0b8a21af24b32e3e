package org.tamberlane.profiles.store;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** A region's profiles, as a bidder sees them. No call blocks, and each ends within {@link #PATIENCE}. */
public interface StoreReader extends AutoCloseable {
    Duration PATIENCE = Duration.ofSeconds(1);

    /** Hears of one user, with the seal as it stood at that moment. */
    @FunctionalInterface
    interface Finds {
        void found(int place, byte[] profile, @Nullable Seal seal);
    }

    /** The thread on which the other methods must be called. */
    ScheduledExecutorService thread();

    CompletableFuture<?> lookUp(long[] users, int count, Finds finds);

    /** Its bytes, or none. */
    CompletableFuture<byte[]> catalog();

    /** A profiles node that is the store shows its certificate instead. */
    default CompletableFuture<Owner> owner() {
        return CompletableFuture.completedFuture(Owner.NOBODY);
    }

    /** On any thread. */
    default boolean hasLines() {
        return false;
    }

    /** This one blocks, and is for any thread but the reader's own. */
    default Line openLine() throws IOException {
        throw new IOException("this store has no lines");
    }

    @Override
    void close();
}
