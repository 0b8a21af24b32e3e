package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.history.History;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Finds the {@link WinArchive}'s records in the history, and is stored there too. Each minute of stamps has a directory,
 * which is a sorted table of keys and addresses. Each hour has a table of its minutes, each day one of its hours, and
 * the root lists the days. A change writes them all anew, so the books keep only the root's address.
 */
final class WinIndex {
    static final long NONE = -1;

    private static final int MINUTES_PER_HOUR = 60;
    private static final int HOURS_PER_DAY = 24;
    private static final int MINUTES_PER_DAY = MINUTES_PER_HOUR * HOURS_PER_DAY;
    private static final int CACHE_ENTRY_BYTES = 128;
    private static final int ENTRY_BYTES = 3 * Long.BYTES + Integer.BYTES;

    /** Some of the bids of one bidder thread. The archive says what a section is. */
    record SectionKey(long lease, int thread, long section) implements Comparable<SectionKey> {
        @Override
        public int compareTo(SectionKey other) {
            if (lease != other.lease) {
                return Long.compare(lease, other.lease);
            }
            return thread != other.thread
                    ? Integer.compare(thread, other.thread)
                    : Long.compare(section, other.section);
        }
    }

    /** None of its records lies before {@code firstAddress}. */
    private record StampDay(long address, long firstAddress) {}

    private final History history;
    private final LongSupplier mostCachedBytes;

    /** The records that were last used, by address. They are no part of the state. */
    private final Long2ObjectLinkedOpenHashMap<ByteBuffer> cache = new Long2ObjectLinkedOpenHashMap<>();

    private long cachedBytes;
    private long rootAddress = NONE;

    /** The root, once it has been read. */
    private @Nullable NavigableMap<Long, StampDay> days;

    private long expiredBefore;

    WinIndex(History history, LongSupplier mostCachedBytes) {
        this.history = history;
        this.mostCachedBytes = mostCachedBytes;
    }

    long addressOf(long minute, SectionKey key) {
        ByteBuffer directory = directoryOf(minute);
        int low = 0;
        int high = directory.capacity() / ENTRY_BYTES;
        while (low < high) {
            int middle = (low + high) >>> 1;
            int order = keyAt(directory, middle).compareTo(key);
            if (order == 0) {
                return addressAt(directory, middle);
            }
            low = order < 0 ? middle + 1 : low;
            high = order < 0 ? high : middle;
        }
        return NONE;
    }

    /** Any of the archive's records, which the caller must leave as it is. */
    ByteBuffer record(long address) {
        ByteBuffer record = cache.getAndMoveToLast(address);
        if (record == null) {
            record = ByteBuffer.wrap(history.recall(address));
            while (!cache.isEmpty() && cachedBytes > mostCachedBytes.getAsLong()) {
                cachedBytes -= cache.removeFirst().capacity() + CACHE_ENTRY_BYTES;
            }
            cache.put(address, record);
            cachedBytes += record.capacity() + CACHE_ENTRY_BYTES;
        }
        return record;
    }

    /** Notes where the newest records of some of a minute's keys are. None lies before {@code firstAddress}. */
    void put(long minute, SortedMap<SectionKey, Long> addresses, long firstAddress) {
        SortedMap<SectionKey, Long> all = new TreeMap<>(addresses);
        ByteBuffer before = directoryOf(minute);
        for (int place = 0; place < before.capacity() / ENTRY_BYTES; place++) {
            all.putIfAbsent(keyAt(before, place), addressAt(before, place));
        }
        ByteBuffer directory = ByteBuffer.allocate(all.size() * ENTRY_BYTES);
        all.forEach((key, address) -> directory
                .putLong(key.lease)
                .putInt(key.thread)
                .putLong(key.section)
                .putLong(address));

        StampDay day = days().get(minute / MINUTES_PER_DAY);
        long ofDay = day == null ? NONE : day.address;
        long ofHour = appendChanged(
                addressIn(ofDay, hourOf(minute)),
                MINUTES_PER_HOUR,
                (int) (minute % MINUTES_PER_HOUR),
                history.append(directory.array()));
        days().put(
                        minute / MINUTES_PER_DAY,
                        new StampDay(
                                appendChanged(ofDay, HOURS_PER_DAY, hourOf(minute), ofHour),
                                day == null ? firstAddress : day.firstAddress));
        appendRoot();
    }

    /** Forgets the days that the history is about to delete. Returns the minute after the last of them, or else zero. */
    long expire() {
        if (expiredBefore == history.firstShown()) {
            return 0;
        }
        expiredBefore = history.firstShown();
        long endMinute = 0;
        for (var each = days().entrySet().iterator(); each.hasNext(); ) {
            var day = each.next();
            if (day.getValue().firstAddress < expiredBefore) {
                endMinute = (day.getKey() + 1) * MINUTES_PER_DAY;
                each.remove();
            }
        }
        if (endMinute > 0) {
            appendRoot();
        }
        return endMinute;
    }

    void write(WireWriter out) {
        out.difference(rootAddress).number(expiredBefore);
    }

    void read(WireReader in) {
        rootAddress = in.difference();
        expiredBefore = in.amount();
    }

    private NavigableMap<Long, StampDay> days() {
        if (days == null) {
            NavigableMap<Long, StampDay> read = new TreeMap<>();
            var in = new WireReader(rootAddress == NONE ? new byte[0] : history.recall(rootAddress));
            while (!in.atEnd()) {
                read.put(in.amount(), new StampDay(in.amount(), in.amount()));
            }
            days = read;
        }
        return days;
    }

    private void appendRoot() {
        var root = new WireWriter();
        days().forEach((number, day) -> root.number(number).number(day.address).number(day.firstAddress));
        rootAddress = days().isEmpty() ? NONE : history.append(root.toBytes());
    }

    /** Appends a copy of a table of addresses, or a new one, with one of them changed. */
    private long appendChanged(long table, int size, int place, long address) {
        ByteBuffer changed = ByteBuffer.allocate(size * Long.BYTES);
        for (int each = 0; each < size; each++) {
            changed.putLong(each == place ? address : addressIn(table, each));
        }
        return history.append(changed.array());
    }

    private long addressIn(long table, int place) {
        return table == NONE ? NONE : record(table).getLong(place * Long.BYTES);
    }

    private ByteBuffer directoryOf(long minute) {
        StampDay day = days().get(minute / MINUTES_PER_DAY);
        long address = day == null
                ? NONE
                : addressIn(addressIn(day.address, hourOf(minute)), (int) (minute % MINUTES_PER_HOUR));
        return address == NONE ? ByteBuffer.allocate(0) : record(address);
    }

    private static int hourOf(long minute) {
        return (int) (minute % MINUTES_PER_DAY) / MINUTES_PER_HOUR;
    }

    private static SectionKey keyAt(ByteBuffer directory, int place) {
        int at = place * ENTRY_BYTES;
        return new SectionKey(
                directory.getLong(at),
                directory.getInt(at + Long.BYTES),
                directory.getLong(at + Long.BYTES + Integer.BYTES));
    }

    private static long addressAt(ByteBuffer directory, int place) {
        return directory.getLong((place + 1) * ENTRY_BYTES - Long.BYTES);
    }
}
