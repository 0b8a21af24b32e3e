package org.tamberlane.admin.campaigns;

import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.tamberlane.admin.Shard;
import org.tamberlane.admin.UnavailableException;

/** Keeps all of this node's bulk edits together within the credit of one shard's leader. They take turns, batch by batch. */
final class BulkGate {
    /** Smaller batches would pass the leader's window as single edits do. */
    private static final int LEAST_BATCH_BYTES = 32 << 10;

    private static final int MOST_BATCH_BYTES = 512 << 10;

    /** So that the next batches are on their way while one is applied. */
    private static final int BATCHES_IN_A_CREDIT = 4;

    private final Shard shard;
    private final Lock turn = new ReentrantLock(true);
    private long uncommittedBytes;

    BulkGate(Shard shard) {
        this.shard = shard;
    }

    int batchBytes() {
        return Math.clamp(shard.bulkCredit() / BATCHES_IN_A_CREDIT, LEAST_BATCH_BYTES, MOST_BATCH_BYTES);
    }

    /** Waits for room, which a batch of any size has while no other is uncommitted. */
    void enter(int bytes) {
        turn.lock();
        try {
            awaitRoom(bytes);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UnavailableException("this node is stopping", e);
        } finally {
            turn.unlock();
        }
    }

    synchronized void leave(int bytes) {
        uncommittedBytes -= bytes;
        notifyAll();
    }

    private synchronized void awaitRoom(int bytes) throws InterruptedException {
        while (uncommittedBytes > 0 && uncommittedBytes + bytes > shard.bulkCredit()) {
            wait();
        }
        uncommittedBytes += bytes;
    }
}
