package org.tamberlane.escrow.spool;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.spool.SpoolFiles.Output;

/**
 * One small file of {@link KeptFiles}, and which of its {@link SpoolRecords records} are still owed. A record is known by its
 * <i>place</i>, which follows from where it starts. Any thread may add and end records, and one other uses the disk.
 */
final class KeptFile {
    static final int FULL_BYTES = 64 * 1024;

    /** No two records start within so many bytes. */
    private static final int PLACE_BYTES = SpoolRecords.HEADER_BYTES;

    /** @param lost how many owed records are damaged. Of an earlier process's file, it is at most 1 */
    record Contents(NavigableMap<Integer, byte[]> payloadsByPlace, int lost) {
        byte[] payloadAt(int place) {
            return Objects.requireNonNull(payloadsByPlace.get(place));
        }
    }

    final Path path;
    private final SpoolFiles files;

    /** Null once all are synced, and no more will come. */
    private byte @Nullable [] bytes;

    private int length;
    private final BitSet waiting = new BitSet();
    private int underWay;
    private boolean isUnread;

    /** Of the records that were added since all were last synced. */
    private final LongSet unsyncedLabels = new LongOpenHashSet();

    // Of the thread that uses the disk.
    private int written;
    private int synced;
    private int nextPlace;
    private long failedReads;

    /** A new one, whose file the first write makes. */
    KeptFile(Path path, SpoolFiles files) {
        this.path = path;
        this.files = files;
        bytes = new byte[0];
    }

    static KeptFile inherit(Path path, SpoolFiles files) throws IOException {
        var file = new KeptFile(path, files);
        file.bytes = null;
        file.isUnread = true;
        file.length = Math.toIntExact(files.size(path));
        file.written = file.length;
        file.synced = file.length;
        return file;
    }

    /** Returns the place of the record, which is under way until it is {@link #end ended}. */
    synchronized int add(ByteBuffer record, long label) {
        if (bytes == null) {
            throw new IllegalStateException(path + " is closed");
        }
        int place = length / PLACE_BYTES;
        int end = length + record.limit();
        bytes = end <= bytes.length ? bytes : Arrays.copyOf(bytes, Math.max(end, Math.min(2 * end, FULL_BYTES)));
        record.get(0, bytes, length, record.limit());
        length = end;
        if (label != KeptFiles.NO_LABEL) {
            unsyncedLabels.add(label);
        }
        underWay++;
        return place;
    }

    synchronized void addUnsyncedLabelsTo(LongSet labels) {
        if (!isSettled()) {
            labels.addAll(unsyncedLabels);
        }
    }

    synchronized void end(int place, boolean isSettled) {
        underWay--;
        waiting.set(place, !isSettled);
    }

    synchronized int length() {
        return length;
    }

    synchronized boolean isInMemory() {
        return bytes != null;
    }

    synchronized boolean hasWaiting() {
        return isUnread || !waiting.isEmpty();
    }

    synchronized boolean isSettled() {
        return underWay == 0 && !hasWaiting();
    }

    /** Returns true the first time. */
    boolean noteFailedRead() {
        return failedReads++ == 0;
    }

    boolean isWritten() {
        return written == length();
    }

    boolean isSynced() {
        return synced == length();
    }

    void write(boolean syncs) throws IOException {
        ByteBuffer rest = copyFrom(written);
        if (rest == null) {
            return;
        }
        int end = written + rest.remaining();
        try (Output output = files.open(path)) {
            output.write(rest, written);
            if (syncs) {
                output.sync();
                if (synced == 0) {
                    files.syncFolder(Objects.requireNonNull(path.getParent()));
                }
                noteSynced(end);
            }
            written = end;
        } catch (IOException e) {
            // A sync that has failed may have dropped what it was given.
            written = synced;
            throw e;
        }
    }

    /** No more may be added. Returns how many bytes that frees. */
    synchronized int leaveMemory() {
        int freed = bytes == null ? 0 : length;
        bytes = null;
        return freed;
    }

    /** A waiting record that turns out to be damaged waits no longer. */
    Contents read() throws IOException {
        BitSet missing = waitingNow();
        ByteBuffer all = copyFrom(0);
        try {
            all = all == null ? files.readAll(path) : all;
        } catch (NoSuchFileException _) {
            all = ByteBuffer.allocate(0);
        }
        NavigableMap<Integer, byte[]> payloads = new TreeMap<>();
        int soundBytes = 0;
        for (int at = 0; at < all.limit(); ) {
            byte[] payload = SpoolRecords.payloadAt(all, at);
            if (payload == null) {
                at++;
            } else {
                payloads.put(at / PLACE_BYTES, payload);
                missing.clear(at / PLACE_BYTES);
                at += SpoolRecords.HEADER_BYTES + payload.length;
                soundBytes += SpoolRecords.HEADER_BYTES + payload.length;
            }
        }
        synchronized (this) {
            waiting.andNot(missing);
            if (!isUnread) {
                return new Contents(payloads, missing.cardinality());
            }
            isUnread = false;
            payloads.keySet().forEach(waiting::set);
            return new Contents(payloads, soundBytes < length ? 1 : 0);
        }
    }

    /** Puts one of those records under way, each in its turn. Returns its place, or -1 if none of them waits. */
    synchronized int takeNext(Contents of) {
        for (int from : new int[] {nextPlace, 0}) {
            for (int place = waiting.nextSetBit(from); place >= 0; place = waiting.nextSetBit(place + 1)) {
                if (of.payloadsByPlace.containsKey(place)) {
                    waiting.clear(place);
                    underWay++;
                    nextPlace = place + 1;
                    return place;
                }
            }
        }
        return -1;
    }

    synchronized List<byte[]> waitingUnsynced(Contents of) {
        return of.payloadsByPlace.tailMap(synced / PLACE_BYTES, true).keySet().stream()
                .filter(waiting::get)
                .map(of::payloadAt)
                .toList();
    }

    private synchronized void noteSynced(int end) {
        synced = end;
        if (isSynced()) {
            unsyncedLabels.clear();
        }
    }

    private synchronized BitSet waitingNow() {
        return (BitSet) waiting.clone();
    }

    private synchronized @Nullable ByteBuffer copyFrom(int from) {
        return bytes == null ? null : ByteBuffer.wrap(Arrays.copyOfRange(bytes, from, length));
    }
}
