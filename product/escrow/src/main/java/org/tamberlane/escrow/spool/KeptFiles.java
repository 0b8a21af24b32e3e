package org.tamberlane.escrow.spool;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * A bounded folder, apart from the spool, of records that are offered again until they are settled. It does not know what they
 * say. Any thread may {@link #add}, which never waits for the disk. One other thread does all that uses it.
 * See journal/kept-notices.md.
 */
public final class KeptFiles {
    /** To be called once for each record that is under way, on any thread. One that is not settled is offered again. */
    @FunctionalInterface
    public interface Ending {
        void end(boolean isSettled);
    }

    /** Knows what the records say. */
    public interface Owner {
        void offer(KeptShare share, byte[] payload, Ending ending);

        /** @param beside the sound records of the file from which so many are lost for good */
        void lose(KeptShare share, int count, Collection<byte[]> beside);
    }

    public static final long NO_LABEL = 0;

    /** Past this, the disk is stalled, failing or full, and further records are refused. */
    private static final long MOST_IN_MEMORY = 16 << 20;

    private static final int LONGEST_PAYLOAD = 16 * 1024;

    /** The spool's copies stop at half of this. */
    private static final long ROOM_BYTES = 2 * SpoolRoom.ROOM_BYTES;

    private static final int MOST_GIVEN_UP_AT_ONCE = 16;

    private static final Pattern NAME =
            Pattern.compile(Arrays.stream(KeptShare.values()).map(Enum::name).collect(Collectors.joining("|", "(", ")"))
                    + "-(\\d{1,4})-(\\d{1,18})");

    private record Key(KeptShare share, int shard) {}

    /** Each has its own files and pace, so a shard that is down holds up no other. */
    private static final class Queue {
        final KeptShare share;
        final KeptPace pace = new KeptPace();
        /** The next to be offered is first. */
        final ArrayDeque<KeptFile> files = new ArrayDeque<>();

        @Nullable
        KeptFile open;

        Queue(Key key) {
            share = key.share;
        }
    }

    private record Offer(KeptFile file, int place, byte[] payload) {}

    private final Path dataDir;
    private final Path folder;
    private final SpoolFiles files;
    private final Logger log;

    // Under this object's lock, as are the queues' files.
    private final Map<Key, Queue> queues = new LinkedHashMap<>();
    private final long[] bytesByShare = new long[KeptShare.values().length];
    private long bytesInMemory;
    private long lastNumber;

    private boolean failing;

    /** The first write makes it, since a full disk must not keep a bidder from starting and forwarding its spool. */
    private boolean hasFolder;

    /** Blocks while it lists what earlier processes left. */
    public KeptFiles(Path dataDir, SpoolFiles files, Logger log) throws IOException {
        folder = dataDir.resolve("kept");
        this.files = files;
        this.log = log;
        this.dataDir = dataDir;
        hasFolder = files.list(dataDir).contains(folder);
        for (Path path : hasFolder ? files.list(folder) : List.<Path>of()) {
            Matcher name = NAME.matcher(path.getFileName().toString());
            if (name.matches()) {
                Queue queue = queueOf(KeptShare.valueOf(name.group(1)), Integer.parseInt(name.group(2)));
                queue.files.add(KeptFile.inherit(path, files));
                bytesByShare[queue.share.ordinal()] += queue.files.getLast().length();
                lastNumber = Math.max(lastNumber, Long.parseLong(name.group(3)));
            }
        }
    }

    /** Null if there is no room. Otherwise the record is under way, and the next {@link #write} writes it. */
    public @Nullable Ending add(KeptShare share, int shard, byte[] payload) {
        return add(share, shard, payload, NO_LABEL);
    }

    /** @param label what {@link #unsyncedLabels} tells of it */
    public @Nullable Ending add(KeptShare share, int shard, byte[] payload, long label) {
        ByteBuffer record = SpoolRecords.of(payload);
        synchronized (this) {
            if (payload.length > LONGEST_PAYLOAD
                    || bytesByShare[share.ordinal()] + record.limit() > share.mostBytes
                    || bytesInMemory >= (share.isVital() ? 2 : 1) * MOST_IN_MEMORY) {
                return null;
            }
            Queue queue = queueOf(share, shard);
            if (queue.open == null || queue.open.length() >= KeptFile.FULL_BYTES) {
                queue.open = new KeptFile(folder.resolve(share.name() + "-" + shard + "-" + ++lastNumber), files);
                queue.files.add(queue.open);
            }
            KeptFile file = queue.open;
            int place = file.add(record, label);
            bytesByShare[share.ordinal()] += record.limit();
            bytesInMemory += record.limit();
            return isSettled -> file.end(place, isSettled);
        }
    }

    /** Of all records that are neither synced nor settled, and perhaps of others in their files. */
    public LongSet unsyncedLabels() {
        var labels = new LongOpenHashSet();
        for (Queue queue : queuesNow()) {
            filesOf(queue).forEach(file -> file.addUnsyncedLabelsTo(labels));
        }
        return labels;
    }

    public boolean isSynced(KeptShare share) {
        return queuesNow().stream()
                .filter(queue -> queue.share == share)
                .allMatch(queue -> filesOf(queue).stream().allMatch(KeptFile::isSynced));
    }

    /** The next record starts a file, so that the earlier ones can be deleted without it. */
    public synchronized void closeFile(KeptShare share, int shard) {
        queueOf(share, shard).open = null;
    }

    public synchronized long bytes() {
        return Arrays.stream(bytesByShare).sum();
    }

    /** Saves new records from a kill, and if it {@code syncs}, from a loss of power. Returns false if some are left. */
    public boolean write(boolean syncs) {
        IOException failure = null;
        boolean wrote = false;
        for (Queue queue : queuesNow()) {
            try {
                wrote |= write(queue, syncs);
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null && !failing) {
            log.error("Cannot write {}, so uncommitted events are only in memory: {}", folder, failure.toString());
        }
        failing = failure != null || (failing && !wrote);
        return failure == null;
    }

    public void deleteSettled() {
        for (Queue queue : queuesNow()) {
            filesOf(queue).forEach(file -> deleteIfSettled(queue, file));
        }
    }

    public void offerDue(Owner owner, long nowNanos) {
        for (Queue queue : queuesNow()) {
            List<Offer> round = take(queue, queue.pace.allowed(nowNanos), owner, nowNanos);
            for (Offer offer : round) {
                owner.offer(queue.share, offer.payload, isSettled -> {
                    offer.file.end(offer.place, isSettled);
                    queue.pace.end(isSettled);
                });
            }
        }
    }

    /** Call it while the spool fails. If that is for lack of room, some files are given up. */
    public void makeRoomForWins(Owner owner) {
        int left = MOST_GIVEN_UP_AT_ONCE;
        for (Queue queue : queuesNow()) {
            for (KeptFile file : queue.share.isVital() ? List.<KeptFile>of() : filesOf(queue)) {
                if (left == 0 || files.freeBytes(dataDir) >= SpoolRoom.ROOM_BYTES) {
                    return;
                }
                KeptFile.Contents contents = file.isInMemory() ? null : read(queue, file, owner);
                if (contents != null) {
                    for (int place = file.takeNext(contents); place >= 0; place = file.takeNext(contents)) {
                        owner.lose(queue.share, 1, List.of(contents.payloadAt(place)));
                        file.end(place, true);
                    }
                    deleteIfSettled(queue, file);
                    left--;
                }
            }
        }
    }

    /** For a process that ends. Tells of the waiting records that no sync has saved. */
    public void loseUnsynced(Owner owner) {
        for (Queue queue : queuesNow()) {
            for (KeptFile file : filesOf(queue)) {
                KeptFile.Contents contents = file.isSynced() ? null : read(queue, file, owner);
                List<byte[]> lost = contents == null ? List.of() : file.waitingUnsynced(contents);
                if (!lost.isEmpty()) {
                    owner.lose(queue.share, lost.size(), lost);
                }
            }
        }
    }

    private boolean write(Queue queue, boolean syncs) throws IOException {
        boolean wrote = false;
        for (KeptFile file : filesOf(queue)) {
            if (!(syncs ? file.isSynced() : file.isWritten())) {
                if (!queue.share.isVital() && files.freeBytes(dataDir) < ROOM_BYTES) {
                    throw new IOException("the disk is nearly full, and the rest is for wins");
                }
                if (!hasFolder) {
                    files.createFolder(folder);
                    files.syncFolder(dataDir);
                    hasFolder = true;
                }
                file.write(syncs);
                wrote = true;
            }
            if (syncs) {
                leaveMemoryIfSafe(queue, file);
            }
        }
        return wrote;
    }

    private synchronized void leaveMemoryIfSafe(Queue queue, KeptFile file) {
        if (!file.equals(queue.open) && file.isSynced()) {
            bytesInMemory -= file.leaveMemory();
        }
    }

    private List<Offer> take(Queue queue, int most, Owner owner, long nowNanos) {
        List<Offer> round = new ArrayList<>();
        boolean hasTried = false;
        for (KeptFile file : filesOf(queue)) {
            if (round.size() < most && file.hasWaiting()) {
                hasTried = true;
                moveToEnd(queue, file);
                KeptFile.Contents contents = read(queue, file, owner);
                if (contents == null) {
                    break;
                }
                for (int place; round.size() < most && (place = file.takeNext(contents)) >= 0; ) {
                    round.add(new Offer(file, place, contents.payloadAt(place)));
                }
            }
        }
        if (hasTried) {
            queue.pace.begin(round.size(), nowNanos);
        }
        return round;
    }

    /** Null if the disk fails, which is no proof of damage. */
    private KeptFile.@Nullable Contents read(Queue queue, KeptFile file, Owner owner) {
        try {
            KeptFile.Contents contents = file.read();
            if (contents.lost() > 0) {
                log.error("Part of {} is damaged or missing, and what that part held is lost", file.path);
                owner.lose(
                        queue.share, contents.lost(), contents.payloadsByPlace().values());
            }
            return contents;
        } catch (IOException e) {
            if (file.noteFailedRead()) {
                log.error("Cannot read {}, which will be tried again: {}", file.path, e.toString());
            }
            return null;
        }
    }

    private void deleteIfSettled(Queue queue, KeptFile file) {
        synchronized (this) {
            if (!file.isSettled()) {
                return;
            }
            queue.files.remove(file);
            queue.open = file.equals(queue.open) ? null : queue.open;
            bytesByShare[queue.share.ordinal()] -= file.length();
            bytesInMemory -= file.leaveMemory();
        }
        try {
            files.delete(file.path);
        } catch (IOException e) {
            log.warn("Cannot delete {}, so the next start forwards it again: {}", file.path, e.toString());
        }
    }

    private synchronized void moveToEnd(Queue queue, KeptFile file) {
        queue.files.remove(file);
        queue.files.add(file);
    }

    private Queue queueOf(KeptShare share, int shard) {
        return queues.computeIfAbsent(new Key(share, shard), Queue::new);
    }

    private synchronized List<Queue> queuesNow() {
        return List.copyOf(queues.values());
    }

    private synchronized List<KeptFile> filesOf(Queue queue) {
        return List.copyOf(queue.files);
    }
}
