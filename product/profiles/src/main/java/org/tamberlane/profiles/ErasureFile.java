package org.tamberlane.profiles;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.escrow.token.UserHasher;

/**
 * This node's own copy of the erasures. A restore takes the ledger back to before some, and they are handed to it again from here.
 * A record that names no user says that all before it are known to the books of an epoch.
 */
final class ErasureFile implements Closeable {
    private final MirroredRecords file;
    private final IntArrayList lostPlaces = new IntArrayList();
    private final Long2LongOpenHashMap wallMillisByUser = new Long2LongOpenHashMap();
    private final Set<Long> epochs = new LinkedHashSet<>();
    private volatile long epoch = -1;
    private int count;

    ErasureFile(Path dataDir) throws IOException {
        file = new MirroredRecords(dataDir);
        note(file.readAndMend());
    }

    /** Any thread may ask. */
    boolean isKnownTo(long booksEpoch) {
        return epoch == booksEpoch;
    }

    /** All that it has been known to. */
    List<Long> epochs() {
        return List.copyOf(epochs);
    }

    /** Throws if a record is lost, which those books may lack too. */
    void markKnownTo(long booksEpoch) throws IOException {
        if (!lostPlaces.isEmpty()) {
            throw new IOException(
                    ("%s and %s have both lost %d records. If the ledger was restored, repeat the erasures since its backup. "
                                    + "Then delete both files, and restart this node")
                            .formatted(file.plainPath, file.checkedPath, lostPlaces.size()));
        }
        append(List.of(new Erasure(UserHasher.NO_USER, booksEpoch)));
    }

    /** All that the books have has been added since the start, so nothing is lost any more. */
    void markWhole() throws IOException {
        while (!lostPlaces.isEmpty()) {
            file.write(lostPlaces.topInt(), List.of(new Erasure(UserHasher.NO_USER, epoch)));
            lostPlaces.popInt();
        }
    }

    Stream<Erasure> all() {
        return wallMillisByUser.long2LongEntrySet().stream()
                .map(each -> new Erasure(each.getLongKey(), each.getLongValue()));
    }

    void add(List<Erasure> erasures) throws IOException {
        List<Erasure> news = erasures.stream()
                .filter(each -> each.wallMillis() > wallMillisByUser.get(each.user()))
                .toList();
        if (!news.isEmpty()) {
            append(news);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    /** The count moves only once all is synced, so the next try writes over a torn record. */
    private void append(List<Erasure> erasures) throws IOException {
        file.write(count, erasures);
        note(erasures);
    }

    private void note(List<Erasure> records) {
        for (Erasure each : records) {
            if (each.equals(MirroredRecords.LOST)) {
                lostPlaces.add(count);
            } else if (each.user() == UserHasher.NO_USER) {
                epoch = each.wallMillis();
                epochs.add(epoch);
            } else {
                wallMillisByUser.put(each.user(), each.wallMillis());
            }
            count++;
        }
    }
}
