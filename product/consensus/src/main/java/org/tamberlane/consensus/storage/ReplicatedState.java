package org.tamberlane.consensus.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.OptionalLong;

/**
 * The deterministic state behind one shard's log. {@link #apply}, {@link #beginSnapshot} and {@link #restore} are never
 * called at the same time. An exception from any of them stops the replica.
 *
 * @param <R> what applying an entry tells the leader that appended it
 */
public interface ReplicatedState<R> {
    /** @throws NeverUsableException if it has changed nothing, and never will */
    R apply(byte[] entry) throws IOException, InterruptedException;

    /** Marks the present state, quickly. Entries go on being applied while another thread writes it. */
    Snapshot beginSnapshot();

    /** Replaces the state with a snapshot, which may be another replica's. */
    void restore(InputStream snapshot) throws IOException;

    /** Throws if {@link #restore} would, but changes nothing and needs little memory. Any thread may call it. */
    void check(InputStream snapshot) throws IOException;

    /** Replaces the state with the one before the first entry. */
    void reset() throws IOException;

    /** False while data that a restored snapshot refers to is still being fetched. Until then the replica is no witness, and does not count as a copy when the members change. */
    boolean isWhole();

    /** Whether it has all that it needs to apply entries. The replica neither leads nor serves until then. */
    default boolean isUsable() {
        return isWhole();
    }

    /**
     * The tag of this history's epoch, which is the same on all its replicas. Zero if it has none, and empty
     * until the entry that sets it has been applied. Any thread may call it.
     */
    default OptionalLong epoch() {
        return OptionalLong.of(0);
    }

    /** A random number that an upgrade has given this history, or zero. Any thread may call it. */
    default long upgradeMark() {
        return 0;
    }

    /** False while the node may go back to a release that would let the {@link MembersFile}'s copy go stale. Any thread may call it. */
    default boolean mayCopyMembers() {
        return true;
    }

    /** The state was closed while it waited to become {@link #isUsable usable}. */
    final class NeverUsableException extends IOException {}

    /** The state as of {@link #beginSnapshot}. */
    interface Snapshot {
        void writeTo(OutputStream out) throws IOException;
    }
}
