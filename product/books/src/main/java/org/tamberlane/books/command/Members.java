package org.tamberlane.books.command;

import java.nio.ByteBuffer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * One page of an uploaded list.
 *
 * @param list random, and the list's key in profiles
 * @param wallMillis when the upload began
 * @param users hashes, in rising order. The array never changes.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Members(long list, long wallMillis, int page, long[] users) {
    public static final int MOST = 4_096;

    public Members keeping(LongPredicate isKept) {
        return new Members(
                list, wallMillis, page, LongStream.of(users).filter(isKept).toArray());
    }

    public static void write(WireWriter out, Members members) {
        ByteBuffer bytes = ByteBuffer.allocate(members.users.length * Long.BYTES);
        bytes.asLongBuffer().put(members.users);
        out.number(members.list).number(members.wallMillis).number(members.page).bytes(bytes.array());
    }

    public static Members read(WireReader in) {
        return new Members(in.number(), in.amount(), in.index(), unpack(in.bytes()));
    }

    private static long[] unpack(byte[] bytes) {
        var users = new long[bytes.length / Long.BYTES];
        ByteBuffer.wrap(bytes).asLongBuffer().get(users);
        return users;
    }
}
