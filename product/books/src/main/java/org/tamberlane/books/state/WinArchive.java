package org.tamberlane.books.state;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;
import org.tamberlane.books.history.History;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.books.state.WinIndex.SectionKey;
import org.tamberlane.books.wins.BidKey;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Notes on single wins, and the bitmaps of wins that have passed the horizon, for as long as the history lasts. The
 * newest notes are in memory, up to a fixed size. All else is in the history, where every replica reads the same.
 */
final class WinArchive {
    /** For all shards together: once for notes, and once more for the records that were last read. */
    private static final long MOST_BYTES = 32 << 20;

    private static final long LEAST_BYTES_PER_SHARD = 1 << 20;

    /** About what a section takes in memory beside its notes. */
    private static final int SECTION_BYTES = 200;

    /** A run is a record of a section's notes. It starts with the address of the run with those before. */
    private static final int RUN_HEAD_BYTES = Long.BYTES;

    /** As in a container of a Roaring bitmap. */
    private static final int BITMAP_BITS = 16;

    private static final class Section extends Page {
        final long minute;
        final SectionKey key;
        final BidNotes notes;

        Section(long minute, SectionKey key, BidNotes notes) {
            this.minute = minute;
            this.key = key;
            this.notes = notes;
        }

        @Override
        protected void write(WireWriter out) {
            out.number(minute).number(key.lease()).number(key.thread()).number(key.section());
            out.bytes(notes.toBytes());
        }
    }

    private static final class Minute {
        final SortedMap<SectionKey, Section> sections = new TreeMap<>();
        long bytes;
    }

    private final NavigableMap<Long, Minute> unstored = new TreeMap<>();
    private final Timeline timeline;
    private final History history;
    private final WinIndex index;
    private long unstoredBytes;

    WinArchive(Timeline timeline, History history) {
        this.timeline = timeline;
        this.history = history;
        this.index = new WinIndex(history, this::mostBytes);
    }

    /** The bid's last note. */
    @Nullable
    WireReader noteOn(NoticeFields bid) {
        return noteOn(bid.stampMillis() / BidSet.MINUTE_MILLIS, BidKey.of(bid));
    }

    @Nullable
    WireReader noteOn(long minute, BidKey bid) {
        SectionKey key = notesKey(bid.lease(), bid.thread(), bid.number());
        Minute inMemory = unstored.get(minute);
        Section section = inMemory == null ? null : inMemory.sections.get(key);
        WireReader note = section == null ? null : section.notes.find(bid.number());
        for (long address = note == null ? index.addressOf(minute, key) : WinIndex.NONE;
                note == null && address != WinIndex.NONE; ) {
            ByteBuffer run = index.record(address);
            note = BidNotes.find(run, RUN_HEAD_BYTES, bid.number());
            address = run.getLong(0);
        }
        return note;
    }

    /** Whether the bid was among those given to {@link #close}. */
    boolean hasWon(NoticeFields bid) {
        long address = index.addressOf(
                bid.stampMillis() / BidSet.MINUTE_MILLIS, bitmapKey(bid.lease(), bid.thread(), bid.number()));
        return address != WinIndex.NONE
                && new ImmutableRoaringBitmap(index.record(address).duplicate()).contains((int) bid.number());
    }

    void note(long minute, BidKey bid, byte[] note) {
        SectionKey key = notesKey(bid.lease(), bid.thread(), bid.number());
        Minute inMemory = unstored.computeIfAbsent(minute, _ -> new Minute());
        Section section = inMemory.sections.get(key);
        if (section == null) {
            section = add(new Section(minute, key, new BidNotes()));
        }
        section.beforeChange();
        int before = section.notes.size();
        section.notes.add(bid.number(), note);
        count(inMemory, section.notes.size() - before);
        if (unstoredBytes > mostBytes()) {
            // The fullest frees the most for the directory that is written with it.
            long fullest = Collections.max(
                            unstored.entrySet(),
                            Map.Entry.comparingByValue(Comparator.comparingLong(each -> each.bytes)))
                    .getKey();
            store(fullest, List.of());
        }
    }

    /** Takes, once, all that won of a minute before it passed the horizon. */
    void close(long minute, List<BidSet.Bitmap> won) {
        store(minute, won);
    }

    /** See {@link WinIndex#expire}. */
    long expire() {
        return index.expire();
    }

    void write(WireWriter header, List<Page> pages) {
        int before = pages.size();
        unstored.values().forEach(minute -> pages.addAll(minute.sections.values()));
        index.write(header);
        header.number(pages.size() - before);
    }

    void read(WireReader header, SnapshotReader snapshot) throws IOException {
        index.read(header);
        for (int left = header.index(); left > 0; left--) {
            WireReader in = snapshot.next();
            add(new Section(
                    in.amount(),
                    new SectionKey(in.number(), (int) in.number(), in.amount()),
                    new BidNotes(ByteBuffer.wrap(in.bytes()), 0)));
        }
    }

    private void store(long minute, List<BidSet.Bitmap> won) {
        long firstAddress = history.end();
        SortedMap<SectionKey, Long> addresses = new TreeMap<>();
        Minute inMemory = unstored.remove(minute);
        if (inMemory != null) {
            unstoredBytes -= inMemory.bytes;
            inMemory.sections.forEach((key, section) -> addresses.put(key, store(section)));
        }
        for (BidSet.Bitmap bitmap : won) {
            for (ContainerPointer each = bitmap.numbers().getContainerPointer();
                    each.getContainer() != null;
                    each.advance()) {
                var part = new RoaringBitmap();
                part.append(each.key(), each.getContainer());
                ByteBuffer bytes = ByteBuffer.allocate(part.serializedSizeInBytes());
                part.serialize(bytes);
                BidKey first = bitmap.bid(each.key() << BITMAP_BITS);
                addresses.put(bitmapKey(first.lease(), first.thread(), first.number()), history.append(bytes.array()));
            }
        }
        index.put(minute, addresses, firstAddress);
    }

    /** Takes in the earlier runs that are not much longer, so that a section has few. */
    private long store(Section section) {
        BidNotes notes = section.notes;
        long earlier = index.addressOf(section.minute, section.key);
        while (earlier != WinIndex.NONE && index.record(earlier).capacity() <= 2 * (RUN_HEAD_BYTES + notes.size())) {
            ByteBuffer run = index.record(earlier);
            var joined = new BidNotes(run, RUN_HEAD_BYTES);
            joined.addAll(notes);
            notes = joined;
            earlier = run.getLong(0);
        }
        return history.append(ByteBuffer.allocate(RUN_HEAD_BYTES + notes.size())
                .putLong(earlier)
                .put(notes.toBytes())
                .array());
    }

    private Section add(Section section) {
        Minute minute = unstored.computeIfAbsent(section.minute, _ -> new Minute());
        minute.sections.put(section.key, section);
        count(minute, SECTION_BYTES + section.notes.size());
        return section;
    }

    private void count(Minute minute, int bytes) {
        minute.bytes += bytes;
        unstoredBytes += bytes;
    }

    private long mostBytes() {
        return Math.max(
                LEAST_BYTES_PER_SHARD,
                MOST_BYTES / Math.max(1, timeline.settings().shards()));
    }

    private static SectionKey notesKey(long lease, int thread, long number) {
        return new SectionKey(lease, thread, 2 * (number >>> BidNotes.NUMBER_BITS));
    }

    private static SectionKey bitmapKey(long lease, int thread, long number) {
        return new SectionKey(lease, thread, 2 * (number >>> BITMAP_BITS) + 1);
    }
}
