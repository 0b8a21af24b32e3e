package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.books.wins.BidKey;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** A set of bids: a bitmap of bid numbers for each bidder thread and minute of stamps, so that old ones drop whole. */
final class BidSet {
    static final long MINUTE_MILLIS = 60_000;

    private final Long2ObjectSortedMap<Minute> byMinute = new Long2ObjectAVLTreeMap<>();

    /** The last ones that were looked for, by the low bits of their numbers. */
    private final @Nullable Minute[] recent = new Minute[8];

    private long firstPlainMinute;
    private boolean hasRuns;

    /** For losses, which come in runs. Wins must be stored as ever, since all releases archive their bytes alike. */
    static BidSet ofRuns() {
        var set = new BidSet();
        set.hasRuns = true;
        return set;
    }

    /** A bidder thread's bids whose numbers have the same upper half. */
    record Bitmap(long lease, int thread, int block, RoaringBitmap numbers) {
        BidKey bid(int lowerHalf) {
            return new BidKey(lease, thread, ((long) block << Integer.SIZE) | Integer.toUnsignedLong(lowerHalf));
        }
    }

    /** A bidder thread, the upper half of some of its bid numbers, and their lower halves. */
    private static final class Part extends BidNumbers {
        final long minute;
        final long lease;
        final int thread;
        final int block;
        final boolean hasRuns;

        Part(long minute, long lease, int thread, int block, boolean hasRuns) {
            this.hasRuns = hasRuns;
            this.minute = minute;
            this.lease = lease;
            this.thread = thread;
            this.block = block;
        }

        @Override
        protected void write(WireWriter out) {
            RoaringBitmap bitmap = toBitmap();
            if (hasRuns) {
                // By way of the plain form, so that equal sets give equal bytes.
                bitmap = bitmap.clone();
                bitmap.removeRunCompression();
                bitmap.runOptimize();
            }
            ByteBuffer bytes = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
            bitmap.serialize(bytes);
            out.number(minute).number(lease).number(thread).number(block).bytes(bytes.array());
        }
    }

    /** A hash table that is so empty that a part is nearly always in its first slot, where {@link #load} looks. */
    private static final class Minute {
        private static final int SLOTS_PER_PART = 4;

        final long number;
        final List<Part> parts = new ArrayList<>();

        @Nullable
        Part[] slots = new Part[SLOTS_PER_PART];

        Minute(long number) {
            this.number = number;
        }

        /** The part's slot, or the empty one that would be. */
        int slotOf(long lease, int thread, int block) {
            for (int slot = hash(lease, thread, block); ; slot++) {
                Part part = slots[slot & (slots.length - 1)];
                if (part == null || (part.lease == lease && part.thread == thread && part.block == block)) {
                    return slot & (slots.length - 1);
                }
            }
        }

        Part add(Part part) {
            parts.add(part);
            if (SLOTS_PER_PART * parts.size() > slots.length) {
                slots = new Part[2 * slots.length];
                parts.forEach(this::place);
            }
            place(part);
            return part;
        }

        private void place(Part part) {
            slots[slotOf(part.lease, part.thread, part.block)] = part;
        }
    }

    static int hash(NoticeFields bid) {
        return hash(bid.lease(), bid.thread(), blockOf(bid));
    }

    boolean contains(NoticeFields bid) {
        Part part = find(bid);
        return part != null && part.contains((int) bid.number());
    }

    /** Returns false if the bid was in the set already. */
    boolean add(NoticeFields bid) {
        Part part = find(bid);
        if (part == null) {
            part = open(bid.stampMillis() / MINUTE_MILLIS, bid.lease(), bid.thread(), blockOf(bid));
        }
        return part.add((int) bid.number());
    }

    /** Returns false if the bid was not in the set. */
    boolean remove(NoticeFields bid) {
        Part part = find(bid);
        return part != null && part.remove((int) bid.number());
    }

    /** Reads what some bids will be looked up in. See {@link Lookahead}. */
    long load(long[] minutes, int[] hashes, int[] numbers, int count) {
        @Nullable Part[] parts = new Part[count];
        for (int i = 0; i < count; i++) {
            Minute minute = minute(minutes[i]);
            parts[i] = minute == null ? null : minute.slots[hashes[i] & (minute.slots.length - 1)];
        }
        long read = 0;
        for (Part part : parts) {
            read += part == null ? 0 : part.block + part.changeCount();
        }
        for (int i = 0; i < count; i++) {
            Part part = parts[i];
            read += part == null ? 0 : part.touch(numbers[i]);
        }
        return read;
    }

    /** May forget any bid with an older stamp. */
    void dropBefore(long stampMillis) {
        while (!byMinute.isEmpty() && byMinute.firstLongKey() < stampMillis / MINUTE_MILLIS) {
            byMinute.remove(byMinute.firstLongKey());
            Arrays.fill(recent, null);
        }
    }

    /** {@link Long#MAX_VALUE} if it has none. */
    long firstMinute() {
        return byMinute.isEmpty() ? Long.MAX_VALUE : byMinute.firstLongKey();
    }

    List<Bitmap> removeMinute(long number) {
        Minute minute = byMinute.remove(number);
        Arrays.fill(recent, null);
        return minute == null
                ? List.of()
                : minute.parts.stream()
                        .map(part -> new Bitmap(part.lease, part.thread, part.block, part.toBitmap()))
                        .toList();
    }

    /** Saves memory on the bids with older stamps, which will seldom be looked for again. */
    void compressBefore(long stampMillis) {
        long minute = stampMillis / MINUTE_MILLIS;
        if (minute > firstPlainMinute) {
            byMinute.subMap(firstPlainMinute, minute)
                    .values()
                    .forEach(each -> each.parts.forEach(Part::compressIfSparse));
            firstPlainMinute = minute;
        }
    }

    /** Adds this set's pages to a list, and returns their count. */
    int addPagesTo(List<Page> pages) {
        int before = pages.size();
        byMinute.values().forEach(minute -> pages.addAll(minute.parts));
        return pages.size() - before;
    }

    void read(SnapshotReader snapshot, int pages, boolean keep) throws IOException {
        for (int left = pages; left > 0; left--) {
            WireReader in = snapshot.next();
            Part part = open(in.amount(), in.amount(), in.index(), in.index());
            var numbers = new RoaringBitmap();
            numbers.deserialize(ByteBuffer.wrap(in.bytes()));
            part.load(numbers);
            if (!keep) {
                byMinute.clear();
            }
        }
    }

    private static int hash(long lease, int thread, int block) {
        return (int) HashCommon.mix(lease + ((long) thread << 44) + ((long) block << 54));
    }

    private static int blockOf(NoticeFields bid) {
        return (int) (bid.number() >>> Integer.SIZE);
    }

    private @Nullable Minute minute(long number) {
        int place = (int) number & (recent.length - 1);
        Minute minute = recent[place];
        if (minute == null || minute.number != number) {
            minute = byMinute.get(number);
            recent[place] = minute;
        }
        return minute;
    }

    private @Nullable Part find(NoticeFields bid) {
        Minute minute = minute(bid.stampMillis() / MINUTE_MILLIS);
        return minute == null ? null : minute.slots[minute.slotOf(bid.lease(), bid.thread(), blockOf(bid))];
    }

    private Part open(long minute, long lease, int thread, int block) {
        return byMinute.computeIfAbsent(minute, _ -> new Minute(minute))
                .add(new Part(minute, lease, thread, block, hasRuns));
    }
}
