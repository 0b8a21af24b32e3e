package org.tamberlane.consensus;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.tamberlane.consensus.storage.ReplicatedState;

/** A replicated list of numbers. An entry is one number, padded. */
final class Numbers implements ReplicatedState<Integer> {
    final AtomicInteger checks = new AtomicInteger();
    volatile boolean snapshotsAreUnreadable;
    volatile CompletableFuture<Void> mayRestore = CompletableFuture.completedFuture(null);

    private final List<Integer> numbers = new ArrayList<>();
    private int restores;
    volatile boolean failsSnapshots;
    volatile boolean isWhole = true;

    synchronized List<Integer> all() {
        return List.copyOf(numbers);
    }

    synchronized int restores() {
        return restores;
    }

    @Override
    public void check(InputStream snapshot) throws IOException {
        checks.incrementAndGet();
        if (snapshotsAreUnreadable) {
            throw new IOException("unreadable");
        }
    }

    @Override
    public synchronized Integer apply(byte[] entry) {
        numbers.add(ByteBuffer.wrap(entry).getInt());
        return numbers.size();
    }

    @Override
    public Snapshot beginSnapshot() {
        if (failsSnapshots) {
            throw new IllegalStateException("broken on purpose");
        }
        List<Integer> copy = all();
        return out -> {
            DataOutputStream data = new DataOutputStream(out);
            data.writeInt(copy.size());
            for (int number : copy) {
                data.writeInt(number);
            }
        };
    }

    @Override
    public synchronized void restore(InputStream snapshot) throws IOException {
        mayRestore.join();
        reset();
        restores++;
        DataInputStream data = new DataInputStream(snapshot);
        for (int left = data.readInt(); left > 0; left--) {
            numbers.add(data.readInt());
        }
    }

    @Override
    public synchronized void reset() {
        numbers.clear();
    }

    @Override
    public boolean isWhole() {
        return isWhole;
    }
}
