package org.tamberlane.ledger.shard;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.admin.shard.WinSpan;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.LogEntry;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.report.LogOwners;
import org.tamberlane.books.snapshot.Snapshot;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.CampaignNumbers;
import org.tamberlane.books.wins.WinRows;
import org.tamberlane.campaign.FrequencyCap;
import org.tamberlane.consensus.gate.Origin;
import org.tamberlane.consensus.storage.DiskWaits;
import org.tamberlane.consensus.storage.ReplicatedState;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.FeedPosition;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.ledger.blocks.BlockLog;
import org.tamberlane.ledger.blocks.BlockLog.Filling;
import org.tamberlane.ledger.history.HistoryFiles;

/** One shard's books, win log and history, as the state behind its Raft log. A lock lets one thread at a time own the books. */
public final class ShardBooks implements ReplicatedState<List<Result>> {
    private static final Logger LOG = LoggerFactory.getLogger(ShardBooks.class);
    private static final int FORMAT = 1;
    private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES + 1;

    /** As long as a majority may be silent. Another node then serves the caller better. */
    private static final Duration DISK_PATIENCE = Duration.ofMillis(350);

    private static final long LOCK_CHECK_MILLIS = 25;

    private final int shard;
    private final BlockLog winLog;

    /** Made anew with the books, since a restore gives the offsets of lost rows to others. */
    private volatile WinScans winScans;

    private final HistoryFiles history;
    private final int shards;
    /** Fair, so that a stream of admin queries can't keep an entry waiting. */
    private final Lock lock = new ReentrantLock(true);

    /** Taken before the books' lock, and held until an entry's wins and history are written, which no reader waits for. */
    private final Lock writing = new ReentrantLock(true);

    private final DiskWaits writes = new DiskWaits();
    private final AtomicLong commandsNotApplied = new AtomicLong();
    private final AtomicLong editsApplied = new AtomicLong();
    private final WireWriter rows = new WireWriter();
    private Books books;

    /** Empty unless the books are a blank that stands in for those being read. */
    private volatile OptionalLong loadingSinceNanos = OptionalLong.empty();

    private volatile CampaignNumbers campaignNumbers;
    /** An entry was not applied, as the node stopped during a refill. That may still finish. */
    private volatile boolean hasPassedOver;

    private volatile boolean awaitsRestore;
    private volatile OptionalLong epoch = OptionalLong.empty();
    private volatile long upgradeMark;
    private volatile long wallMillis;
    private volatile boolean awaitsTime;
    private volatile boolean lacksClocks;
    private volatile boolean isClockSet;
    private volatile boolean isMigrated;
    private volatile FeedPosition feedPosition = FeedPosition.START;
    private volatile @Nullable EditPosition editPosition;
    private volatile int formatToWrite = Format.NEWEST;
    private volatile long appliedNanos = System.nanoTime() - Duration.ofDays(1).toNanos();

    /** The books at one entry, the end of the win log that sums to them, and the extent of their history. */
    public record Capture(
            Snapshot books,
            long winLogEnd,
            long historyStart,
            long historyEnd,
            long reachedWallMillis,
            long editsApplied) {}

    public ShardBooks(int shard, int shards, BlockLog winLog, HistoryFiles history) {
        this.shard = shard;
        this.winLog = winLog;
        winScans = new WinScans(winLog, WinScans.PART_BYTES);
        this.history = history;
        this.books = new Books(history);
        this.campaignNumbers = books.state().campaignNumbers();
        this.shards = shards;
    }

    /** Writes what precedes the books in a snapshot. */
    public static void writeHeader(OutputStream out, long winLogEnd, boolean awaitsRestore) throws IOException {
        DataOutputStream header = new DataOutputStream(out);
        header.writeInt(FORMAT);
        header.writeLong(winLogEnd);
        header.writeBoolean(awaitsRestore);
    }

    public int shard() {
        return shard;
    }

    public BlockLog winLog() {
        return winLog;
    }

    public HistoryFiles history() {
        return history;
    }

    /** True from a backup's being read until the first leader has begun a new epoch on it. Nothing is served before. */
    public boolean awaitsRestore() {
        return awaitsRestore;
    }

    public <T> T withBooks(Function<Books, T> use) {
        lock.lock();
        try {
            return use.apply(books);
        } finally {
            lock.unlock();
        }
    }

    /** As {@link #withBooks}, for a call that would rather get 503 than wait while the books wait for their disk. */
    <T> T withBooksOrRefuse(Function<Books, T> use) {
        try {
            do {
                if (history.hasHeldBooksFor(DISK_PATIENCE) || isLongLoading()) {
                    throw waitsForDisk();
                }
            } while (!lock.tryLock(LOCK_CHECK_MILLIS, TimeUnit.MILLISECONDS));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UnavailableException("this node is stopping", e);
        }
        try {
            if (loadingSinceNanos.isPresent()) {
                // They could not be read, and the replica is about to stop.
                throw waitsForDisk();
            }
            return use.apply(books);
        } finally {
            lock.unlock();
        }
    }

    private boolean isLongLoading() {
        OptionalLong since = loadingSinceNanos;
        return since.isPresent() && System.nanoTime() - since.getAsLong() > DISK_PATIENCE.toNanos();
    }

    private UnavailableException waitsForDisk() {
        return new UnavailableException("shard " + shard + ": this node waits for its disk");
    }

    /** Whether the disk keeps this replica from applying entries. */
    boolean isStuck() {
        return writes.hangs(System.nanoTime()) || history.hasHeldBooksFor(DISK_PATIENCE);
    }

    /** The {@link Format} that the shard is at, as far as this replica has applied its log; zero before the first entry. */
    public int format() {
        return withBooks(now -> now.state().timeline().format());
    }

    /** A log entry in the shard's format. */
    public byte[] encode(List<Command> commands) {
        return CommandCodec.encode(new LogEntry(formatToWrite, commands));
    }

    public Capture capture() {
        writing.lock();
        try {
            return withBooks(now -> new Capture(
                    now.capture()::writeTo,
                    winLog.endOffset(),
                    now.state().history().firstStored(),
                    now.state().history().end(),
                    now.state().timeline().reachedWallMillis(),
                    editsApplied()));
        } finally {
            writing.unlock();
        }
    }

    @Override
    public List<Result> apply(byte[] entry) throws IOException {
        awaitUsable();
        writing.lock();
        try {
            var wins = new WinRows();
            List<Result> results = applyToBooks(entry, wins);
            writes.begin(System.nanoTime());
            history.flush();
            if (!wins.isEmpty()) {
                wins.writeTo(rows, books.state().timeline().format());
                winLog.append(books.state().timeline().reachedWallMillis(), rows.toBytes());
                rows.clear();
            }
            writes.end(System.nanoTime());
            return results;
        } finally {
            writing.unlock();
        }
    }

    private List<Result> applyToBooks(byte[] entry, WinRows wins) {
        lock.lock();
        try {
            long editsBefore = books.editsApplied();
            List<Result> results = books.applyLogged(entry, wins);
            editsApplied.addAndGet(books.editsApplied() - editsBefore);
            results.forEach(this::reportIfNotApplied);
            if (awaitsRestore && !results.isEmpty() && results.getFirst() instanceof Result.Restored restored) {
                awaitsRestore = false;
                LOG.warn("Shard {} was restored from a backup, and bidding is stopped: {}", shard, restored);
            }
            books.state().timeline().terms().requireFit(shards);
            noteOwner();
            noteTime();
            isMigrated = books.state().timeline().format() >= Format.OLDEST_LIVE;
            formatToWrite = books.state().timeline().formatToWrite();
            upgradeMark = books.state().upgradeMark();
            feedPosition = books.state().feedPosition();
            editPosition = books.state().editPosition();
            if (epoch.isEmpty()) {
                noteEpoch();
            }
            appliedNanos = System.nanoTime();
            return results;
        } finally {
            lock.unlock();
        }
    }

    @Override
    public Snapshot beginSnapshot() {
        Capture capture = capture();
        boolean stillAwaitsRestore = awaitsRestore;
        long retentionMillis =
                withBooks(now -> now.state().timeline().settings().winRetentionMillis());
        List<CampaignBook> campaigns = retentionMillis == 0 || retentionMillis >= FrequencyCap.LONGEST.toMillis()
                ? List.of()
                : withBooks(now -> List.copyOf(now.state().campaigns()));
        // A store that is rebuilt needs every addition that still counts.
        long membersMillis = withBooks(now -> now.state().users().live().longestTtlMillis());
        return out -> {
            writeHeader(out, capture.winLogEnd(), stillAwaitsRestore);
            capture.books().writeTo(out);
            history.syncAndExpire(capture.historyStart());
            winLog.syncAndExpire(
                    retentionMillis == 0
                            ? 0
                            : capture.reachedWallMillis()
                                    - Math.max(keptMillis(retentionMillis, campaigns), membersMillis));
        };
    }

    /** A retention below a cap's {@code per} is not followed, since the next rebuild of a store would lift that cap. */
    private long keptMillis(long retentionMillis, List<CampaignBook> campaigns) {
        long keptMillis = retentionMillis;
        String keeper = null;
        for (CampaignBook campaign : campaigns) {
            long capMillis =
                    FrequencyCap.longestOf(withBooks(_ -> campaign.caps())).toMillis();
            if (capMillis > keptMillis) {
                keptMillis = capMillis;
                keeper = withBooks(_ -> campaign.terms().id());
            }
        }
        if (keeper != null) {
            LOG.warn(
                    "Shard {} refuses its win_retention, and keeps wins for the {} hours that a frequency cap on the campaign '{}' counts. Shorten that cap, or raise win_retention",
                    shard,
                    Math.ceilDiv(keptMillis, TimeUnit.HOURS.toMillis(1)),
                    keeper);
        }
        return keptMillis;
    }

    @Override
    public void restore(InputStream snapshot) throws IOException {
        DataInputStream header = new DataInputStream(snapshot);
        int format = header.readInt();
        if (format != FORMAT) {
            throw new IOException("Snapshot format " + format + " is unknown; this version reads " + FORMAT);
        }
        long winLogEnd = header.readLong();
        awaitsRestore = header.readBoolean();
        endRefills();
        lock.lock();
        try {
            // The heap may have no room for both the old books and the new.
            loadingSinceNanos = OptionalLong.of(System.nanoTime());
            books = new Books(history);
            replace(Books.read(snapshot, history), winLogEnd);
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void check(InputStream snapshot) throws IOException {
        snapshot.skipNBytes(HEADER_BYTES);
        var _ = Books.check(snapshot);
    }

    @Override
    public void reset() throws IOException {
        awaitsRestore = false;
        replace(new Books(history), 0);
    }

    @Override
    public boolean isWhole() {
        return winLog.isWhole() && history.blocks().isWhole();
    }

    @Override
    public boolean isUsable() {
        return !hasPassedOver && winLog.isUsable() && history.blocks().isUsable();
    }

    /** False until the books know the date, without which a campaign has no day, and any migration or restore has finished. */
    boolean isInService() {
        return wallMillis > 0 && isMigrated && !awaitsRestore;
    }

    String whyNotInService() {
        return isMigrated || awaitsRestore || wallMillis == 0
                ? "the ledger is starting"
                : "the ledger is starting on data below format " + Format.OLDEST_LIVE
                        + ", which only a leader of this release can raise; " + Format.HOW_TO_REACH_OLDEST_LIVE;
    }

    @Override
    public OptionalLong epoch() {
        return epoch;
    }

    @Override
    public boolean mayCopyMembers() {
        return isMigrated;
    }

    @Override
    public long upgradeMark() {
        return upgradeMark;
    }

    /** As of the last entry applied here. */
    long wallMillis() {
        return wallMillis;
    }

    /** Whether the next clocks that agree will set the time, as after a founding or a restore. */
    boolean awaitsFirstClocks() {
        return !isClockSet || awaitsRestore;
    }

    public boolean awaitsTime() {
        return awaitsTime;
    }

    boolean lacksClocks() {
        return lacksClocks;
    }

    CampaignNumbers campaignNumbers() {
        return campaignNumbers;
    }

    /** As of the last entry applied here. */
    FeedPosition feedPosition() {
        return feedPosition;
    }

    @Nullable
    EditPosition editPosition() {
        return editPosition;
    }

    boolean hasAppliedWithin(Duration time) {
        return System.nanoTime() - appliedNanos < time.toNanos();
    }

    void scanWins(long fromRow, Predicate<WinSpan> isWanted, Shard.WinVisitor visitor)
            throws IOException, InterruptedException {
        winScans.scan(fromRow, isWanted, visitor);
    }

    /** Rises with each edit that this replica applies, and with each snapshot that it loads. */
    public long editsApplied() {
        return editsApplied.get();
    }

    /** How many commands this process has found in the log and could not apply. */
    public long commandsNotApplied() {
        return commandsNotApplied.get();
    }

    private void reportIfNotApplied(Result result) {
        if (result instanceof Result.Refused(String reason)) {
            commandsNotApplied.incrementAndGet();
            LOG.error("Shard {} passed over a command in its log: {}", shard, reason);
        } else if (result instanceof Result.Failed(RuntimeException cause)) {
            commandsNotApplied.incrementAndGet();
            LOG.error("A command failed in shard {}, so bidding is stopped", shard, cause);
        }
    }

    private void noteOwner() {
        LogOwners owners = books.state().timeline().logOwners();
        winLog.segments().belongTo(owners, shard);
        history.blocks().segments().belongTo(owners, shard);
    }

    private void noteTime() {
        wallMillis = books.reports().wallMillis();
        isClockSet = books.state().timeline().wallClock().isSet();
        awaitsTime = books.state().timeline().wallClock().awaitsTime();
        lacksClocks = books.state().timeline().wallClock().hasFallenBehind();
    }

    private void awaitUsable() throws NeverUsableException {
        winLog.awaitUsable();
        history.blocks().awaitUsable();
        hasPassedOver |= !isUsable();
        if (hasPassedOver) {
            throw new NeverUsableException();
        }
    }

    private void endRefills() {
        winLog.endRefill();
        history.blocks().endRefill();
    }

    /** Until it is restored, a backup has the epoch of the ledger that was lost. */
    private void noteEpoch() {
        long tag = books.state().epochs().getLast().tag();
        epoch = wallMillis > 0 && !awaitsRestore
                ? OptionalLong.of(tag == Bid.UNTAGGED ? Origin.BEFORE_EPOCHS : tag)
                : OptionalLong.empty();
    }

    private void replace(Books replacement, long winLogEnd) throws IOException {
        endRefills();
        lock.lock();
        try {
            books = replacement;
            editsApplied.incrementAndGet();
            loadingSinceNanos = OptionalLong.empty();
            editPosition = books.state().editPosition();
            campaignNumbers = books.state().campaignNumbers();
            books.state().timeline().terms().requireFit(shards);
            noteTime();
            isMigrated = books.state().timeline().format() >= Format.OLDEST_LIVE;
            // A restore moves to the newest format, and the reports of clocks that lead to it need that one's fields.
            formatToWrite =
                    awaitsRestore ? Format.NEWEST : books.state().timeline().formatToWrite();
            upgradeMark = books.state().upgradeMark();
            noteEpoch();
            noteOwner();
            // The books read the history as they apply entries, and never the win log.
            boolean inRanges = books.state().timeline().format() >= Format.COPIED_RANGES;
            winLog.moveEnd(winLogEnd, inRanges ? Filling.BEHIND_IF_LONG : Filling.SINGLY);
            winScans = new WinScans(winLog, WinScans.PART_BYTES);
            history.blocks().moveEnd(books.state().history().end(), inRanges ? Filling.AT_ONCE : Filling.SINGLY);
        } finally {
            lock.unlock();
        }
    }
}
