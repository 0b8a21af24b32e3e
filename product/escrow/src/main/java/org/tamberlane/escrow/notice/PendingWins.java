package org.tamberlane.escrow.notice;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.PackedNotices;

/**
 * The wins that got no receipt in time, each once, until they are on record. They are offered to the ledger and to the
 * disk for as long as either refuses them. They are forwarded from memory: the disk is read only for what an earlier
 * process left, and for the newest segments when there are too many to remember. The control thread owns it.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class PendingWins {
    /** A write that takes longer counts as refused, though it may still land. */
    private static final long DISK_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A file without sums holds up the claims of all the others, so it gets these at once. A bad sector is then set aside. */
    private static final int QUICK_READS = 3;

    /** After about 10 s of these, the others' claims wait no longer. */
    private static final int MOST_FAILED_READS = QUICK_READS + 2;

    private static final long SORT_GAP_NANOS = TimeUnit.SECONDS.toNanos(2);

    static final class Batch {
        PackedNotices wins;
        private final long position;
        private long claimFromMillis;
        /** Null while only memory has it. */
        private @Nullable Segment segment;

        private Batch(List<Notice> wins, long position, long claimFromMillis) {
            this.wins = PackedNotices.of(wins);
            this.position = position;
            this.claimFromMillis = claimFromMillis;
        }
    }

    private enum Known {
        /** An earlier process left it, or it has been mended, and it has not been read. */
        NOT_AT_ALL,
        BY_SUMS,
        IN_FULL
    }

    private static final class Segment {
        final long number;
        /** Its uncommitted batches, while it is known in full. */
        final Set<Batch> batches = new LinkedHashSet<>();

        final ArrayDeque<Batch> unsent = new ArrayDeque<>();
        /** Unsent too, and of recalled accounts. */
        final ArrayDeque<Batch> urgent = new ArrayDeque<>();

        long sortedNanos;
        Known known;
        int wins;
        /** Of the wins that were summed, while it is known by its sums. */
        long sumOfDigests;

        int failedReads;
        long readAfterNanos;

        Segment(long number, Known known, long nowNanos) {
            this.number = number;
            this.known = known;
            readAfterNanos = nowNanos;
            sortedNanos = nowNanos;
        }
    }

    /** What makes a notice a repeat of another. */
    private record Content(
            long taker, long epoch, long lease, int thread, long number, Notice.Kind kind, long cost, long multiplier) {
        static Content of(Notice win) {
            Bid bid = win.bid();
            long taker = win.takenBy().taker();
            return new Content(
                    taker,
                    bid.epoch(),
                    bid.lease(),
                    bid.thread(),
                    bid.number(),
                    win.kind(),
                    win.costNanoUsd(),
                    win.statedMillionths());
        }

        long digest() {
            long digest = 0;
            for (long field :
                    new long[] {taker, epoch, lease, thread, number, kind.ordinal(), cost, Math.max(0, multiplier)}) {
                digest = HashCommon.murmurHash3(digest + 1) ^ field;
            }
            return HashCommon.murmurHash3(digest);
        }
    }

    /** Senders who are answered once no batch up to this position is only in memory. */
    private record Waiter(Senders senders, long position, long sinceNanos) {}

    private final SpoolDisk disk;
    private final UnaryOperator<Notice> asForwarded;
    private final int mostRemembered;
    private final Set<Content> contents = new HashSet<>();
    private final SpooledDigests leftToDisk = new SpooledDigests();
    private final SequencedSet<Batch> unsaved = new LinkedHashSet<>();
    private final SequencedSet<Batch> unsavedAndUnsent = new LinkedHashSet<>();
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private final Set<Segment> segments = new LinkedHashSet<>();
    private final SpooledSums sums;
    private final UnreadWins unread;
    private @Nullable Segment open;
    private long lastSegment;
    private long lastPosition;
    private int unsavedWins;
    private int rememberedWins;
    private int waitingSenders;
    private int unreadSegments;
    private boolean reading;
    private boolean appending;
    private boolean refused;
    /** When the latest append began. */
    private long appendedNanos;

    /** @param mostRemembered wins that may stay in memory although they are on disk */
    PendingWins(SpoolDisk disk, UnaryOperator<Notice> asForwarded, int mostRemembered, long nowNanos) {
        this.disk = disk;
        sums = new SpooledSums(disk.counter());
        unread = new UnreadWins(disk, nowNanos);
        this.asForwarded = asForwarded;
        this.mostRemembered = mostRemembered;
        for (; unreadSegments < disk.inherited(); unreadSegments++) {
            segments.add(new Segment(++lastSegment, Known.NOT_AT_ALL, nowNanos));
        }
    }

    /** Keeps those of the wins that it does not have, and tells the senders whether all have reached the disk. Returns how many it kept. */
    int add(PackedNotices wins, Senders senders, long claimFromMillis, long nowNanos) {
        List<Notice> fresh = wins.unpack().stream()
                .filter(win -> isNew(Content.of(win)))
                .map(asForwarded)
                .toList();
        if (!fresh.isEmpty()) {
            var batch = new Batch(fresh, ++lastPosition, claimFromMillis);
            unsaved.add(batch);
            unsavedAndUnsent.add(batch);
            unsavedWins += fresh.size();
        }
        waiters.add(new Waiter(senders, lastPosition, nowNanos));
        waitingSenders += senders.size();
        return fresh.size();
    }

    /** {@code onAppended} runs whenever a write has ended, before its senders are answered. */
    void tick(Runnable onAppended, long nowNanos) {
        unread.tick(nowNanos);
        for (long mended = disk.nextMended(); mended != 0; mended = disk.nextMended()) {
            segments.add(new Segment(mended, Known.NOT_AT_ALL, nowNanos));
            unreadSegments++;
        }
        // Only an append could show that the disk is mended, and none is tried once the ledger has taken all.
        refused &= !unsaved.isEmpty();
        if (!appending && !unsaved.isEmpty() && (!refused || nowNanos - appendedNanos >= RETRY_NANOS)) {
            append(onAppended, nowNanos);
        }
        answerWaiters(nowNanos);
        read(nowNanos);
    }

    /**
     * Moves one segment's wins of recalled accounts ahead. A pause or a cut waits for that money, and claims can ask for
     * more of it than the wins need: a win that was retried waits at several bidders, and each claims it.
     */
    void sortNext(Predicate<NoticeFields> isRecalled, long nowNanos) {
        for (Segment segment : segments) {
            boolean mayBeLeftToDisk = segment.equals(open) && rememberedWins > mostRemembered;
            if (!segment.unsent.isEmpty() && !mayBeLeftToDisk && nowNanos - segment.sortedNanos >= SORT_GAP_NANOS) {
                segment.sortedNanos = nowNanos;
                for (int left = segment.unsent.size(); left > 0; left--) {
                    sort(segment.unsent.remove(), segment, isRecalled);
                }
                return;
            }
        }
    }

    /** The next batches to forward in one message: the urgent and then the oldest, unless the disk is not taking the newest. */
    List<Batch> nextToSend(int enough, long nowNanos) {
        Segment oldest = null;
        if (unsavedAndUnsent.isEmpty() || !isDiskFailing(nowNanos)) {
            List<Batch> urgent = takeUrgent();
            if (!urgent.isEmpty()) {
                return urgent;
            }
            oldest = segments.stream()
                    .filter(each -> !each.unsent.isEmpty())
                    .findFirst()
                    .orElse(null);
        }
        var from = oldest == null ? unsavedAndUnsent : oldest.unsent;
        List<Batch> next = new ArrayList<>();
        for (int wins = 0;
                wins < Math.min(enough, Intake.MOST_IN_BATCH / 2) && !from.isEmpty();
                wins += next.getLast().wins.size()) {
            next.add(from.removeFirst());
        }
        return next;
    }

    /** Their batch stays pending, in memory or in its segment, until the caller has heard that this succeeded. */
    CompletableFuture<Void> keepRefused(List<Notice> wins) {
        return disk.keepRefused(wins);
    }

    void committed(Batch batch) {
        forget(batch);
        if (batch.segment != null) {
            batch.segment.batches.remove(batch);
            removeIfDone(batch.segment);
        } else {
            unsaved.remove(batch);
        }
    }

    /** The batch's other wins are committed. */
    void keepOnly(Batch batch, PackedNotices deferred) {
        forget(batch);
        batch.wins = deferred;
        deferred.unpack().forEach(win -> contents.add(Content.of(win)));
        count(batch, deferred.size());
    }

    void addTo(WaitingWins waiting) {
        waiting.add(sums);
        unread.addTo(waiting);
        segments.forEach(segment -> segment.batches.forEach(batch -> addTo(waiting, batch)));
        unsaved.forEach(batch -> addTo(waiting, batch));
    }

    boolean isEmpty() {
        return segments.isEmpty() && unsaved.isEmpty() && waiters.isEmpty();
    }

    /** The wins that only memory has, or the senders that wait for the disk if those are more. */
    int inMemory() {
        return Math.max(unsavedWins, waitingSenders);
    }

    /** Whether all that earlier processes left can be claimed, but for what keeps failing, which must not let the others' claims expire. */
    boolean knowsInherited() {
        return unreadSegments == 0
                || segments.stream().allMatch(each -> !isUncounted(each) || each.failedReads >= MOST_FAILED_READS);
    }

    /** Whether a file that can't be read, and has no sums, may have wins that no claim counts. */
    boolean hasUncounted() {
        return !unread.areAllKnown() || (unreadSegments > 0 && segments.stream().anyMatch(this::isUncounted));
    }

    /** Whether any money is to be claimed, be it only that of a file that is set aside. */
    boolean needsClaims() {
        return !isEmpty() || !unread.isEmpty();
    }

    long lastPosition() {
        return lastPosition;
    }

    /** Whether all that had been added at this position is on disk or committed. */
    boolean isSafeUpTo(long position) {
        return unsaved.isEmpty() || unsaved.getFirst().position > position;
    }

    private static void sort(Batch batch, Segment segment, Predicate<NoticeFields> isRecalled) {
        PackedNotices recalled = batch.wins.only(isRecalled);
        (recalled.size() == batch.wins.size() ? segment.urgent : segment.unsent).add(batch);
        if (!recalled.isEmpty() && recalled.size() < batch.wins.size()) {
            batch.wins = batch.wins.only(isRecalled.negate());
            var part = new Batch(recalled, batch.position, batch.claimFromMillis);
            part.segment = segment;
            segment.batches.add(part);
            segment.urgent.add(part);
        }
    }

    /**
     * As many as one batch may hold, whatever the window. Nearer bidders can shrink that to a single batch, and these
     * have only a few wins each.
     */
    private List<Batch> takeUrgent() {
        List<Batch> next = new ArrayList<>();
        int wins = 0;
        for (Segment segment : segments) {
            while (!segment.urgent.isEmpty()) {
                wins += segment.urgent.element().wins.size();
                if (wins > Intake.MOST_IN_BATCH && !next.isEmpty()) {
                    return next;
                }
                next.add(segment.urgent.remove());
            }
        }
        return next;
    }

    private boolean isUncounted(Segment segment) {
        return segment.known == Known.NOT_AT_ALL && !unread.areClaimed(segment.number);
    }

    private boolean isNew(Content content) {
        return !leftToDisk.contains(content.digest()) && contents.add(content);
    }

    private static void addTo(WaitingWins waiting, Batch batch) {
        batch.claimFromMillis = waiting.add(batch.wins, batch.claimFromMillis);
    }

    private void forget(Batch batch) {
        batch.wins.unpack().forEach(win -> contents.remove(Content.of(win)));
        count(batch, -batch.wins.size());
    }

    private void count(Batch batch, int wins) {
        if (batch.segment == null) {
            unsavedWins += wins;
        } else {
            rememberedWins += wins;
        }
    }

    boolean isDiskFailing(long nowNanos) {
        return refused || (appending && nowNanos - appendedNanos >= DISK_PATIENCE_NANOS);
    }

    private void answerWaiters(long nowNanos) {
        for (Waiter waiter = waiters.peek(); waiter != null; waiter = waiters.peek()) {
            boolean safe = isSafeUpTo(waiter.position);
            if (!safe && (appending || !refused) && nowNanos - waiter.sinceNanos < DISK_PATIENCE_NANOS) {
                return;
            }
            waiters.remove().senders.answerAll(safe ? NoticeOutcome.SPOOLED : NoticeOutcome.UNSAVED);
            waitingSenders -= waiter.senders.size();
        }
    }

    /** Writes all that is unsaved. A disk that has refused is tried with one segment's worth, for which it may have room. */
    private void append(Runnable onAppended, long nowNanos) {
        List<Batch> group = new ArrayList<>();
        int room = refused ? disk.segmentWins() : Integer.MAX_VALUE;
        for (var each = unsaved.iterator();
                room > 0 && each.hasNext();
                room -= group.getLast().wins.size()) {
            group.add(each.next());
        }
        Segment segment = open == null ? new Segment(++lastSegment, Known.IN_FULL, nowNanos) : open;
        segments.add(segment);
        open = segment;
        appending = true;
        appendedNanos = nowNanos;
        disk.append(
                        segment.number,
                        group.stream().<List<Notice>>map(batch -> batch.wins).toList())
                .whenComplete((_, failure) -> {
                    appending = false;
                    refused = failure != null;
                    if (!refused) {
                        group.forEach(batch -> saved(batch, segment));
                    }
                    if (refused || segment.wins >= disk.segmentWins()) {
                        open = null;
                        leaveToDiskIfTooMany(segment);
                    }
                    removeIfDone(segment);
                    onAppended.run();
                    answerWaiters(nowNanos);
                });
    }

    private void saved(Batch batch, Segment segment) {
        segment.wins += batch.wins.size();
        if (unsaved.remove(batch)) {
            unsavedWins -= batch.wins.size();
            remember(batch, segment, unsavedAndUnsent.remove(batch));
        }
    }

    private void remember(Batch batch, Segment segment, boolean unsent) {
        batch.segment = segment;
        segment.batches.add(batch);
        rememberedWins += batch.wins.size();
        if (unsent) {
            segment.unsent.add(batch);
        }
    }

    private void removeIfDone(Segment segment) {
        boolean isOpen = segment.equals(open);
        if (segment.known == Known.IN_FULL && segment.batches.isEmpty() && !(isOpen && appending)) {
            open = isOpen ? null : open;
            segments.remove(segment);
            disk.remove(segment.number);
        }
    }

    private void leaveToDiskIfTooMany(Segment segment) {
        if (rememberedWins > mostRemembered
                && !segment.batches.isEmpty()
                && segment.unsent.size() == segment.batches.size()) {
            var digests = new LongArrayList();
            for (Batch batch : segment.batches) {
                forget(batch);
                batch.wins.unpack().forEach(win -> digests.add(Content.of(win).digest()));
                sums.add(batch.wins);
            }
            segment.sumOfDigests = digests.longStream().sum();
            leftToDisk.add(segment.number, digests.toLongArray());
            segment.batches.clear();
            segment.unsent.clear();
            segment.known = Known.BY_SUMS;
        }
    }

    /** Reads all that was inherited, first what can't be claimed until then, and after that each segment whose turn has come. */
    private void read(long nowNanos) {
        boolean uncountedFirst = unreadSegments > 0
                && segments.stream().anyMatch(each -> isUncounted(each) && nowNanos - each.readAfterNanos >= 0);
        boolean othersFirst = false;
        for (var each = segments.iterator(); !reading && each.hasNext() && !(othersFirst && unreadSegments == 0); ) {
            Segment segment = each.next();
            boolean wanted = segment.known == Known.NOT_AT_ALL || (segment.known == Known.BY_SUMS && !othersFirst);
            if ((uncountedFirst ? isUncounted(segment) : wanted) && nowNanos - segment.readAfterNanos >= 0) {
                reading = true;
                disk.read(segment.number).whenComplete((wins, failure) -> {
                    reading = false;
                    if (failure == null) {
                        load(segment, wins);
                        // At once: an earlier process's claims expire, and a file without sums holds up their renewal.
                        read(nowNanos);
                    } else {
                        boolean isUrgent = ++segment.failedReads < QUICK_READS && isUncounted(segment);
                        segment.readAfterNanos = nowNanos + (isUrgent ? RETRY_NANOS : DISK_PATIENCE_NANOS);
                    }
                });
                return;
            }
            othersFirst |= !segment.unsent.isEmpty() || !segment.urgent.isEmpty();
        }
    }

    /** A copy in another batch may not be on disk, so only repeats within the segment are left out. */
    private void load(Segment segment, List<Notice> stored) {
        unread.update(segment.number);
        Set<Content> distinct = new HashSet<>();
        List<Notice> wins = stored.stream()
                .map(asForwarded)
                .filter(win -> distinct.add(Content.of(win)))
                .toList();
        contents.addAll(distinct);
        wins.stream()
                .gather(Gatherers.windowFixed(Intake.MOST_IN_BATCH))
                .forEach(part -> remember(new Batch(part, 0, 0), segment, true));
        boolean wasSummed = segment.known == Known.BY_SUMS;
        segment.known = Known.IN_FULL;
        if (wasSummed) {
            takeOutOfSums(segment, wins);
        } else {
            unreadSegments--;
            leaveToDiskIfTooMany(segment);
        }
        removeIfDone(segment);
    }

    /** A file can give more than was summed: wins that were on record, part of a refused append, or a mended block. */
    private void takeOutOfSums(Segment segment, List<Notice> wins) {
        long[] remembered = leftToDisk.remove(segment.number);
        if (wins.stream().mapToLong(win -> Content.of(win).digest()).sum() == segment.sumOfDigests) {
            sums.remove(wins);
        } else {
            var summed = new LongOpenHashSet(remembered);
            sums.remove(wins.stream()
                    .filter(win -> summed.contains(Content.of(win).digest()))
                    .toList());
        }
        // A damaged file gives back less than was summed.
        if (segments.stream().noneMatch(each -> each.known == Known.BY_SUMS)) {
            sums.clear();
        }
    }
}
