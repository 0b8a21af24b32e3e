package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Hashes that tell repeats, in a page for each ten minutes of their bids' times, so that they are forgotten a page at a time. */
final class SeenKeys {
    private static final long SPAN_MILLIS = TimeUnit.MINUTES.toMillis(10);

    private static final class Span extends Page {
        final long number;
        final LongOpenHashSet keys = new LongOpenHashSet();

        Span(long number) {
            this.number = number;
        }

        @Override
        protected void write(WireWriter out) {
            freeze().accept(out);
        }

        /** The sorting is left to the snapshot's thread. */
        @Override
        protected Consumer<WireWriter> freeze() {
            long[] copy = keys.toLongArray();
            return out -> {
                ByteBuffer bytes = ByteBuffer.allocate(copy.length * Long.BYTES);
                LongStream.of(copy).sorted().forEach(bytes::putLong);
                out.number(number).bytes(bytes.array());
            };
        }
    }

    private final NavigableMap<Long, Span> spans = new TreeMap<>();
    private long size;

    /** Keys of earlier bids have been dropped. It holds even if the time is taken back. */
    private long knownFromMillis;

    long size() {
        return size;
    }

    /** Whether it has all the keys that it was given for bids of this time. */
    boolean knows(long bidMillis) {
        return bidMillis >= knownFromMillis;
    }

    boolean contains(long bidMillis, long key) {
        Span span = spans.get(bidMillis / SPAN_MILLIS);
        return span != null && span.keys.contains(key);
    }

    void add(long bidMillis, long key) {
        Span span = spans.computeIfAbsent(bidMillis / SPAN_MILLIS, Span::new);
        span.beforeChange();
        size += span.keys.add(key) ? 1 : 0;
    }

    void forgetBefore(long bidMillis) {
        while (!spans.isEmpty() && spans.firstKey() < bidMillis / SPAN_MILLIS) {
            Span oldest = spans.pollFirstEntry().getValue();
            size -= oldest.keys.size();
            knownFromMillis = (oldest.number + 1) * SPAN_MILLIS;
        }
    }

    void write(WireWriter out, List<Page> pages) {
        out.number(knownFromMillis).number(spans.size());
        pages.addAll(spans.values());
    }

    void read(WireReader in, SnapshotReader snapshot, boolean keepPages) throws IOException {
        knownFromMillis = in.amount();
        for (int left = in.index(); left > 0; left--) {
            WireReader page = snapshot.next();
            long bidMillis = page.amount() * SPAN_MILLIS;
            for (LongBuffer keys = ByteBuffer.wrap(page.bytes()).asLongBuffer(); keepPages && keys.hasRemaining(); ) {
                add(bidMillis, keys.get());
            }
        }
    }
}
