package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** A set of bids: a bitmap of bid numbers for each bidder thread and minute of stamps, so that old ones drop whole. */
final class BidSet {
    static final long MINUTE_MILLIS = 60_000;

    private final Long2ObjectSortedMap<ObjectLinkedOpenHashSet<Source>> byMinute = new Long2ObjectAVLTreeMap<>();

    /** Stands for the source that is looked for, so that a look-up allocates nothing. */
    private final Source wanted = new Source();

    private long firstPlainMinute;

    /** A bidder thread and the upper half of its bid numbers, which make it equal to another, and their lower halves. */
    private static final class Source extends BidNumbers {
        long minute;
        long lease;
        int thread;
        int block;

        Source of(long newMinute, long newLease, int newThread, int newBlock) {
            minute = newMinute;
            lease = newLease;
            thread = newThread;
            block = newBlock;
            return this;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Source that && lease == that.lease && thread == that.thread && block == that.block;
        }

        @Override
        public int hashCode() {
            return (int) HashCommon.mix(HashCommon.mix(lease) + ((long) block << Integer.SIZE) + thread);
        }

        @Override
        protected void write(WireWriter out) {
            RoaringBitmap bitmap = toBitmap();
            ByteBuffer bytes = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
            bitmap.serialize(bytes);
            out.number(minute).number(lease).number(thread).number(block).bytes(bytes.array());
        }
    }

    boolean contains(Bid bid) {
        Source source = find(sourceOf(bid));
        return source != null && source.contains((int) bid.number());
    }

    /** Returns false if the bid was in the set already. */
    boolean add(Bid bid) {
        return open(sourceOf(bid)).add((int) bid.number());
    }

    /** Returns false if the bid was not in the set. */
    boolean remove(Bid bid) {
        return contains(bid) && open(sourceOf(bid)).remove((int) bid.number());
    }

    /** Reads what these notices' bids will be looked up in. See {@link Prefetch}. */
    long touch(List<Notice> notices) {
        @Nullable Source[] sources = new Source[notices.size()];
        for (int i = 0; i < sources.length; i++) {
            sources[i] = find(sourceOf(notices.get(i).bid()));
        }
        long read = 0;
        for (int i = 0; i < sources.length; i++) {
            Source source = sources[i];
            read += source == null ? 0 : source.touch((int) notices.get(i).bid().number());
        }
        return read;
    }

    /** May forget any bid with an older stamp. */
    void dropBefore(long stampMillis) {
        while (!byMinute.isEmpty() && byMinute.firstLongKey() < stampMillis / MINUTE_MILLIS) {
            byMinute.remove(byMinute.firstLongKey());
        }
    }

    /** Saves memory on the bids with older stamps, which will seldom be looked for again. */
    void compressBefore(long stampMillis) {
        long minute = stampMillis / MINUTE_MILLIS;
        if (minute > firstPlainMinute) {
            byMinute.subMap(firstPlainMinute, minute).values().forEach(sources -> sources.forEach(Source::compress));
            firstPlainMinute = minute;
        }
    }

    /** Adds this set's pages to a list, and returns their count. */
    int addPagesTo(List<Page> pages) {
        int before = pages.size();
        byMinute.values().forEach(pages::addAll);
        return pages.size() - before;
    }

    void read(SnapshotReader snapshot, int pages, boolean keep) throws IOException {
        for (int left = pages; left > 0; left--) {
            WireReader in = snapshot.next();
            open(wanted.of(in.amount(), in.amount(), in.index(), in.index()))
                    .compress()
                    .deserialize(ByteBuffer.wrap(in.bytes()));
            if (!keep) {
                byMinute.clear();
            }
        }
    }

    private Source sourceOf(Bid bid) {
        return wanted.of(
                bid.stampMillis() / MINUTE_MILLIS, bid.lease(), bid.thread(), (int) (bid.number() >>> Integer.SIZE));
    }

    private @Nullable Source find(Source like) {
        ObjectLinkedOpenHashSet<Source> sources = byMinute.get(like.minute);
        return sources == null ? null : sources.get(like);
    }

    private Source open(Source like) {
        Source source = find(like);
        if (source == null) {
            source = new Source().of(like.minute, like.lease, like.thread, like.block);
            byMinute.computeIfAbsent(like.minute, _ -> new ObjectLinkedOpenHashSet<>())
                    .add(source);
        }
        return source;
    }
}
