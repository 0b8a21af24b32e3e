package org.tamberlane.profiles;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.campaign.Profile;
import org.tamberlane.escrow.token.UserHasher;

/** Erasures in two files, which mend each other. One has a checksum for each. The other has none, so 0.3.0-beta.2 can use it. */
final class MirroredRecords implements Closeable {
    /** Stands for a record that neither file has whole. */
    static final Erasure LOST = new Erasure(UserHasher.NO_USER, 0);

    private static final int PLAIN_BYTES = 2 * Long.BYTES;
    private static final int CHECKED_BYTES = PLAIN_BYTES + Integer.BYTES;

    /** More than this differ if a record was overwritten, checksum and all. */
    private static final int MOST_FLIPPED_BITS = 16;

    final Path plainPath;
    final Path checkedPath;
    private final FileChannel plainFile;
    private final FileChannel checkedFile;

    MirroredRecords(Path dataDir) throws IOException {
        plainPath = dataDir.resolve("erasures");
        checkedPath = dataDir.resolve("erasures.checked");
        plainFile = FileChannel.open(plainPath, CREATE, WRITE);
        checkedFile = FileChannel.open(checkedPath, CREATE, WRITE);
        try (FileChannel folder = FileChannel.open(dataDir)) {
            folder.force(true);
        }
    }

    List<Erasure> readAndMend() throws IOException {
        ByteBuffer plain = ByteBuffer.wrap(Files.readAllBytes(plainPath));
        ByteBuffer checked = ByteBuffer.wrap(Files.readAllBytes(checkedPath));
        List<Erasure> records = new ArrayList<>();
        while (plain.remaining() >= PLAIN_BYTES || checked.remaining() >= CHECKED_BYTES) {
            Erasure ofPlain = plain.remaining() >= PLAIN_BYTES ? new Erasure(plain.getLong(), plain.getLong()) : LOST;
            records.add(choose(records.size(), isPlausible(ofPlain) ? ofPlain : LOST, checked));
        }
        if (!encode(0, records, false).equals(plain.rewind())
                || !encode(0, records, true).equals(checked.rewind())) {
            write(0, records);
        }
        return records;
    }

    /** The checked file goes first, so a torn write is never taken for a record of the last release. */
    void write(int place, List<Erasure> records) throws IOException {
        sync(checkedFile, (long) place * CHECKED_BYTES, encode(place, records, true));
        sync(plainFile, (long) place * PLAIN_BYTES, encode(place, records, false));
    }

    @Override
    public void close() throws IOException {
        try (plainFile) {
            checkedFile.close();
        }
    }

    private static Erasure choose(int place, Erasure ofPlain, ByteBuffer checked) {
        if (checked.remaining() < CHECKED_BYTES) {
            return ofPlain;
        }
        var ofChecked = new Erasure(checked.getLong(), checked.getLong());
        int checksum = checked.getInt();
        if (checksum == checksum(place, ofChecked)) {
            return ofChecked;
        }
        int differing = Long.bitCount(ofChecked.user() ^ ofPlain.user())
                + Long.bitCount(ofChecked.wallMillis() ^ ofPlain.wallMillis());
        boolean areBothFlipped =
                differing > 0 && differing <= MOST_FLIPPED_BITS && checksum != checksum(place, ofPlain);
        return areBothFlipped && !ofChecked.equals(LOST) ? LOST : ofPlain;
    }

    private static boolean isPlausible(Erasure record) {
        return record.user() == UserHasher.NO_USER
                || (record.wallMillis() > 0 && record.wallMillis() <= Profile.wallMillis(-1));
    }

    private static ByteBuffer encode(int firstPlace, List<Erasure> records, boolean withChecksums) {
        ByteBuffer bytes = ByteBuffer.allocate(records.size() * CHECKED_BYTES);
        int place = firstPlace;
        for (Erasure each : records) {
            bytes.putLong(each.user()).putLong(each.wallMillis());
            if (withChecksums) {
                bytes.putInt(checksum(place++, each));
            }
        }
        return bytes.flip();
    }

    private static int checksum(int place, Erasure record) {
        var crc = new CRC32C();
        crc.update(ByteBuffer.allocate(CHECKED_BYTES)
                .putInt(place)
                .putLong(record.user())
                .putLong(record.wallMillis())
                .flip());
        return (int) crc.getValue();
    }

    private static void sync(FileChannel file, long position, ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            file.write(bytes, position + bytes.position());
        }
        file.force(false);
    }
}
