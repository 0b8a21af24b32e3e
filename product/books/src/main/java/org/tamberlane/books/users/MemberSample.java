package org.tamberlane.books.users;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.function.LongConsumer;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Tells a live audience's size from a few of its members: those whose hashes start with so many zero bits. It is exact while
 * there is room for all.
 */
final class MemberSample {
    static final int MOST = 256;

    /** In the order of their latest additions. */
    private final Long2LongLinkedOpenHashMap millisByUser = new Long2LongLinkedOpenHashMap();

    /** It has every member with this many zero bits. */
    private int countedBits;

    /** New members need only this many. It is less for a while after the audience has shrunk. */
    private int keptBits;

    private long widenedMillis;

    boolean takes(long user) {
        return Long.numberOfLeadingZeros(user) >= keptBits;
    }

    void add(long user, long millis) {
        millisByUser.putAndMoveToLast(user, millis);
        while (millisByUser.size() > MOST) {
            keptBits++;
            countedBits = Math.max(countedBits, keptBits);
            for (long each : millisByUser.keySet().toLongArray()) {
                if (!takes(each)) {
                    millisByUser.remove(each);
                }
            }
        }
    }

    void forEachUser(LongConsumer visitor) {
        millisByUser.keySet().forEach(visitor);
    }

    boolean has(long user) {
        return millisByUser.containsKey(user);
    }

    void erase(long user, long untilMillis) {
        if (millisByUser.get(user) <= untilMillis) {
            millisByUser.remove(user);
        }
    }

    long estimate(long afterMillis) {
        long counted = millisByUser.long2LongEntrySet().stream()
                .filter(each -> each.getLongValue() > afterMillis
                        && Long.numberOfLeadingZeros(each.getLongKey()) >= countedBits)
                .count();
        return counted << countedBits;
    }

    /** Whether {@link #expire} would change anything. */
    boolean isDue(long untilMillis) {
        return hasExpired(untilMillis) || (widenedMillis <= untilMillis && (keptBits < countedBits || isThin()));
    }

    /** A sample that has grown thin takes more, and counts those once all that it had passed over have expired. */
    void expire(long untilMillis, long nowMillis) {
        while (hasExpired(untilMillis)) {
            millisByUser.removeFirstLong();
        }
        if (widenedMillis <= untilMillis) {
            countedBits = keptBits;
            if (isThin()) {
                keptBits = millisByUser.isEmpty() ? 0 : keptBits - 1;
                widenedMillis = nowMillis;
            }
        }
    }

    /** After the time was taken back. */
    void dateNoLaterThan(long millis) {
        millisByUser.long2LongEntrySet().forEach(each -> each.setValue(Math.min(each.getLongValue(), millis)));
        widenedMillis = Math.min(widenedMillis, millis);
    }

    void write(WireWriter out) {
        out.number(countedBits).number(keptBits).number(widenedMillis);
        out.list(
                millisByUser.long2LongEntrySet(),
                (item, each) -> item.number(each.getLongKey()).number(each.getLongValue()));
    }

    void read(WireReader in) {
        countedBits = in.index();
        keptBits = in.index();
        widenedMillis = in.amount();
        for (int left = in.index(); left > 0; left--) {
            millisByUser.put(in.number(), in.amount());
        }
    }

    private boolean hasExpired(long untilMillis) {
        return !millisByUser.isEmpty() && millisByUser.get(millisByUser.firstLongKey()) <= untilMillis;
    }

    private boolean isThin() {
        return keptBits > 0 && millisByUser.size() < MOST / 4;
    }
}
