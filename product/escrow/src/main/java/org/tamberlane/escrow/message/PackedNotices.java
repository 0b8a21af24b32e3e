package org.tamberlane.escrow.message;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.TextRange;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Notices as one or more {@link NoticeRun}s. A bidder packs each once, and brokers and the leader pass the bytes on. They
 * know what they need from one look as the bytes arrive, which also checks them. Using it as a list unpacks it.
 */
public final class PackedNotices extends AbstractList<Notice> {
    /** More than {@link MessageLimits} admits. Three bytes can stand for a notice, so a frame's size is no bound. */
    private static final int MOST_NOTICES = 200_000;

    /** Packs notices as they come, and can then start again. */
    public static final class Packer {
        private final WireWriter out = new WireWriter();
        private final NoticeRun run = new NoticeRun();
        private Summary summary = new Summary();

        public void add(NoticeFields notice) {
            if (summary.size == 0) {
                run.restart();
            }
            run.write(out, notice);
            summary.add(notice);
        }

        public int size() {
            return summary.size;
        }

        public PackedNotices finish() {
            var packed = new PackedNotices(out.toBytes(), summary);
            out.clear();
            summary = new Summary();
            return packed;
        }
    }

    private static final class Summary {
        int size;
        int losses;
        long textBytes;
        boolean textsFit = true;
        int leastFormat = Format.JOINED_RUNS;
        boolean hasFees;
        long oldestStampMillis = Long.MAX_VALUE;

        // Of the first notice.
        boolean forwarded;
        long takenStampMillis;

        void add(NoticeFields notice) {
            if (size++ == 0) {
                forwarded = notice.isForwarded();
                takenStampMillis = notice.takenStampMillis();
            }
            losses += notice.isWin() ? 0 : 1;
            int text = notice.textBytes();
            textBytes += text;
            leastFormat = Math.max(leastFormat, notice.leastFormat());
            hasFees |= notice.fees() != 0;
            textsFit &= text <= MessageLimits.mostTextBytes(!notice.isWin())
                    && notice.exchangeText().hasAtMost(MessageLimits.LONGEST_NAME);
            oldestStampMillis = Math.min(oldestStampMillis, notice.stampMillis());
        }

        void add(Summary more) {
            if (size == 0) {
                forwarded = more.forwarded;
                takenStampMillis = more.takenStampMillis;
            }
            size += more.size;
            losses += more.losses;
            textBytes += more.textBytes;
            textsFit &= more.textsFit;
            leastFormat = Math.max(leastFormat, more.leastFormat);
            hasFees |= more.hasFees;
            oldestStampMillis = Math.min(oldestStampMillis, more.oldestStampMillis);
        }
    }

    /** The first notice restarts its run. */
    private final byte[] bytes;

    private final Summary summary;
    private volatile @Nullable List<Notice> unpacked;

    private PackedNotices(byte[] bytes, Summary summary) {
        this.bytes = bytes;
        this.summary = summary;
    }

    public static PackedNotices of(List<Notice> notices) {
        if (notices instanceof PackedNotices packed) {
            return packed;
        }
        var packer = new Packer();
        var fields = new NoticeFields();
        notices.forEach(notice -> packer.add(fields.set(notice)));
        return packer.finish();
    }

    public static PackedNotices join(List<PackedNotices> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        var summary = new Summary();
        int length = 0;
        for (PackedNotices part : parts) {
            summary.add(part.summary);
            length += part.bytes.length;
        }
        var bytes = new byte[length];
        int at = 0;
        for (PackedNotices part : parts) {
            System.arraycopy(part.bytes, 0, bytes, at, part.bytes.length);
            at += part.bytes.length;
        }
        return new PackedNotices(bytes, summary);
    }

    public static PackedNotices read(WireReader in, int format) {
        if (format < Format.PACKED_MESSAGES) {
            return of(in.records(Notice::read));
        }
        int count = (int) WireReader.upTo(MOST_NOTICES, in.number());
        int start = in.position();
        var summary = new Summary();
        for (NoticeCursor each = NoticeCursor.checking(in, count); each.next(); ) {
            summary.add(each);
        }
        return new PackedNotices(restarting(in.since(start)), summary);
    }

    public WireWriter write(WireWriter out) {
        return out.number(size()).raw(bytes, 0, bytes.length);
    }

    public NoticeCursor cursor() {
        return new NoticeCursor().over(this);
    }

    public PackedNotices only(Predicate<NoticeFields> isWanted) {
        var wanted = new Packer();
        for (NoticeCursor each = cursor(); each.next(); ) {
            if (isWanted.test(each)) {
                wanted.add(each);
            }
        }
        return wanted.finish();
    }

    /** In parts, so that a release which can't read some notices can read the others. Most are one part. */
    public List<PackedNotices> byOldestReader() {
        if (summary.leastFormat < Format.REVISED) {
            return List.of(this);
        }
        Map<Integer, Packer> byHeader = new TreeMap<>();
        for (NoticeCursor each = cursor(); each.next(); ) {
            int format = Math.max(Format.OLDEST_LIVE, each.leastFormat());
            int header = Format.header(format, each.fees() == 0 ? 0 : Format.FEES_REVISION);
            byHeader.computeIfAbsent(header, _ -> new Packer()).add(each);
        }
        return byHeader.values().stream().map(Packer::finish).toList();
    }

    /** Unlike its use as a list, this keeps no objects. */
    public List<Notice> unpack() {
        List<Notice> notices = new ArrayList<>(size());
        for (NoticeCursor each = cursor(); each.next(); ) {
            notices.add(each.notice());
        }
        return notices;
    }

    @Override
    public Notice get(int place) {
        List<Notice> notices = unpacked;
        if (notices == null) {
            notices = unpack();
            unpacked = notices;
        }
        return notices.get(place);
    }

    @Override
    public int size() {
        return summary.size;
    }

    /** Those whose receipts, one for each, are {@link Receipt#DEFERRED}. */
    public PackedNotices deferredBy(List<Receipt> receipts) {
        List<Notice> all = unpack();
        return of(IntStream.range(0, all.size())
                .filter(place -> receipts.get(place) == Receipt.DEFERRED)
                .mapToObj(all::get)
                .toList());
    }

    /** Clicks and conversions count among them, since they share their lane. */
    public int losses() {
        return summary.losses;
    }

    public int packedBytes() {
        return bytes.length;
    }

    public long textBytes() {
        return summary.textBytes;
    }

    /** Whether no notice has more text than {@link MessageLimits} admits. */
    public boolean textsFit() {
        return summary.textsFit;
    }

    public long oldestStampMillis() {
        return summary.oldestStampMillis;
    }

    /** Whether the first comes from a spool. */
    public boolean isForwarded() {
        return summary.forwarded;
    }

    /** Of the first. */
    public long takenStampMillis() {
        return summary.takenStampMillis;
    }

    boolean hasFees() {
        return summary.hasFees;
    }

    int leastFormat() {
        return summary.leastFormat;
    }

    byte[] bytes() {
        return bytes;
    }

    /** A copy whose first notice says that it restarts, as none did before {@link Format#JOINED_RUNS}. */
    private static byte[] restarting(TextRange run) {
        if (run.length() == 0) {
            return new byte[0];
        }
        var in = new WireReader(run.bytes, run.from, run.to);
        var head = new WireWriter().number(in.number() | NoticeRun.RESTART);
        var bytes = new byte[head.size() + run.to - in.position()];
        head.copyTo(bytes);
        System.arraycopy(run.bytes, in.position(), bytes, head.size(), run.to - in.position());
        return bytes;
    }
}
