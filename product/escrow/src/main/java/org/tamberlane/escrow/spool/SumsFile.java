package org.tamberlane.escrow.spool;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.notice.WinSums;

/**
 * Has a record for each of a segment's, with where that starts and ends and what its wins have reserved. So their money
 * can be claimed while they are unread. It is not synced, as a segment whose sums are incomplete is read first.
 */
record SumsFile(SpoolFiles files, Path path) {
    private static final int PLACE_BYTES = 2 * Integer.BYTES;

    /** The batches' records follow each other from {@code from} on. */
    void append(int from, List<ByteBuffer> records, List<List<Notice>> batches) throws IOException {
        var all = new ByteArrayOutputStream();
        for (int i = 0, at = from; i < records.size(); at += records.get(i++).limit()) {
            byte[] sums = WinSums.of(batches.get(i)).bytes();
            ByteBuffer payload = ByteBuffer.allocate(PLACE_BYTES + sums.length);
            payload.putInt(at).putInt(at + records.get(i).limit()).put(sums);
            all.writeBytes(SpoolRecords.of(payload.array()).array());
        }
        try (SpoolFiles.Output file = files.open(path)) {
            file.write(ByteBuffer.wrap(all.toByteArray()), files.size(path));
        }
    }

    /** Of the records whose start and end are wanted. Null unless it tells of all of a segment of that length. */
    @Nullable
    WinSums read(long length, BiPredicate<Integer, Integer> isWanted) {
        ByteBuffer all;
        try {
            all = files.readAll(path);
        } catch (IOException _) {
            return null;
        }
        var wanted = new ByteArrayOutputStream();
        int end = 0;
        byte[] payload;
        for (int at = 0;
                (payload = SpoolRecords.payloadAt(all, at)) != null;
                at += SpoolRecords.HEADER_BYTES + payload.length) {
            ByteBuffer place = ByteBuffer.wrap(payload);
            int start = place.getInt();
            if (start != end) {
                return null;
            }
            end = place.getInt();
            if (isWanted.test(start, end)) {
                wanted.write(payload, PLACE_BYTES, payload.length - PLACE_BYTES);
            }
        }
        return end < length ? null : new WinSums(wanted.toByteArray());
    }
}
