package org.tamberlane.admin.campaigns;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import org.tamberlane.admin.http.EditKeys;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Upload;
import org.tamberlane.campaign.codec.CampaignCodec;

/** Keeps all of this node's bulk edits together within the credit of one shard's leader. They take turns, batch by batch. */
public final class BulkGate {
    /** Smaller batches would pass the leader's window as single edits do. */
    private static final int LEAST_BATCH_BYTES = 32 << 10;

    private static final int MOST_BATCH_BYTES = 512 << 10;

    /** So that the next batches are on their way while one is applied. */
    private static final int BATCHES_IN_A_CREDIT = 4;

    /** Any link that the ledger can work on carries this much in well under a second. */
    private static final int WHOLE_BYTES = 128 << 10;

    private final Shard shard;
    private final Lock turn = new ReentrantLock(true);
    private long uncommittedBytes;

    private BulkGate(Shard shard) {
        this.shard = shard;
    }

    public static Map<Shard, BulkGate> forEach(Shards shards) {
        return shards.all().stream().collect(Collectors.toMap(shard -> shard, BulkGate::new));
    }

    boolean takesWhole(int bytes) {
        return bytes <= Math.max(WHOLE_BYTES, shard.bulkCredit());
    }

    /** Commits a write's campaign in pieces, and returns what is left to write. */
    CampaignWrite upload(CampaignWrite write) {
        return write.after(upload(CampaignCodec.encode(write.campaign())));
    }

    Upload upload(byte[] whole) {
        var upload = new Upload(EditKeys.fresh(), whole.length);
        var failure = new AtomicReference<RuntimeException>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int offset = 0; offset < whole.length && failure.get() == null; ) {
                int bytes = Math.min(batchBytes(), whole.length - offset);
                var piece =
                        new EditCommand.Piece(upload.id(), offset, Arrays.copyOfRange(whole, offset, offset + bytes));
                offset += bytes;
                enter(bytes);
                threads.execute(() -> {
                    try {
                        var _ = shard.submit(piece);
                    } catch (RuntimeException e) {
                        failure.set(e);
                    } finally {
                        leave(bytes);
                    }
                });
            }
        }
        if (failure.get() != null) {
            throw failure.get();
        }
        return upload;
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
