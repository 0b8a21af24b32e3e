package org.tamberlane.profiles;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.escrow.token.UserHasher;

/**
 * This node's own copy of the erasures. A restore takes the ledger back to before some, and they are handed to it again from here.
 * Each is two words. One that names no user says that all before it are known to the books of an epoch.
 */
final class ErasureFile implements Closeable {
    private static final int RECORD_BYTES = 2 * Long.BYTES;

    private final FileChannel file;
    private final Long2LongOpenHashMap wallMillisByUser = new Long2LongOpenHashMap();
    private volatile long epoch = -1;

    ErasureFile(Path dataDir) throws IOException {
        Path path = dataDir.resolve("erasures");
        file = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        ByteBuffer records = ByteBuffer.wrap(Files.readAllBytes(path));
        note(records);
        file.position(records.position());
        try (FileChannel folder = FileChannel.open(dataDir)) {
            folder.force(true);
        }
    }

    /** Any thread may ask. */
    boolean isKnownTo(long booksEpoch) {
        return epoch == booksEpoch;
    }

    void markKnownTo(long booksEpoch) throws IOException {
        append(List.of(new Erasure(UserHasher.NO_USER, booksEpoch)));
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

    /** The position moves only once all is synced, so the next try writes over a torn record. */
    private void append(List<Erasure> erasures) throws IOException {
        ByteBuffer records = ByteBuffer.allocate(erasures.size() * RECORD_BYTES);
        erasures.forEach(each -> records.putLong(each.user()).putLong(each.wallMillis()));
        for (records.flip(); records.hasRemaining(); ) {
            file.write(records, file.position() + records.position());
        }
        file.force(false);
        file.position(file.position() + records.limit());
        note(records.rewind());
    }

    private void note(ByteBuffer records) {
        while (records.remaining() >= RECORD_BYTES) {
            long user = records.getLong();
            if (user == UserHasher.NO_USER) {
                epoch = records.getLong();
            } else {
                wallMillisByUser.put(user, records.getLong());
            }
        }
    }
}
