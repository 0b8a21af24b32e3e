package org.tamberlane.escrow.notice;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.tamberlane.escrow.message.Custody;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.Outbox;
import org.tamberlane.escrow.message.Receipt;

/**
 * Gets one shard's notices committed, and tells each sender how that went. A win that has no receipt in time goes to
 * the spool before its sender is told to try again.
 *
 * <p>Any thread may {@link #submit}. {@link #tick} and {@link #receive} belong to the control thread.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class NoticeCommitter {
    /** Outlasts an ordinary leader election. */
    public static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

    public static final int SHED_LOSSES_AT = 20_000;
    /** From here on, wins go straight to the disk. */
    public static final int SPOOL_WINS_AT = 100_000;

    private static final int REFUSE_WINS_AT = 200_000;
    private static final long WIN_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final long LOSS_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(75);

    /** Six bytes in each win. */
    private static final long TAKERS = 1L << 41;

    private record Entry(Notice notice, Consumer<NoticeOutcome> sender) {
        Entry in(Custody custody) {
            return new Entry(notice.in(custody), sender);
        }

        boolean isWin() {
            return notice.kind() != Notice.Kind.FINAL_LOSS;
        }
    }

    private record Attempt(
            List<Entry> entries,
            CompletableFuture<Void> committed,
            CompletableFuture<List<Receipt>> receipts,
            long startNanos) {}

    private final NoticeResender resender;
    private final SpoolForwarder forwarder;
    private final SpoolWriter spool;
    // Apart, so that a broker or the ledger can shed the losses and keep the wins.
    private final Batches<Entry> newWins = new Batches<>(WIN_GAP_NANOS);
    private final Batches<Entry> newLosses = new Batches<>(LOSS_GAP_NANOS);
    private final ArrayDeque<Attempt> attempts = new ArrayDeque<>();
    private final UncommittedWins uncommitted = new UncommittedWins();
    private final InheritedSpool inherited;
    private final ClaimSender claims;
    private final ClaimRepeater repeater;
    private final long taker;

    /** Notices that only this process's memory holds. */
    private final AtomicInteger inMemory = new AtomicInteger();

    public NoticeCommitter(int shard, SpoolDisk disk, Outbox outbox, RandomGenerator random, long nowNanos) {
        resender = new NoticeResender(shard, outbox, random.nextLong(1L << 48));
        forwarder = new SpoolForwarder(disk, this::commitEventually, nowNanos);
        spool = new SpoolWriter(disk, forwarder);
        taker = random.nextLong(1, TAKERS);
        inherited = new InheritedSpool(disk, forwarder, uncommitted, this::asForwarded, nowNanos);
        repeater = new ClaimRepeater(outbox);
        claims = new ClaimSender(shard, taker, uncommitted, repeater::add, nowNanos);
    }

    /** {@code sender} hears the outcome once, on any thread. */
    public void submit(Notice notice, Consumer<NoticeOutcome> sender) {
        var entry = new Entry(notice, sender);
        if (inMemory.get() >= (entry.isWin() ? REFUSE_WINS_AT : SHED_LOSSES_AT)) {
            sender.accept(NoticeOutcome.UNSAVED);
        } else {
            inMemory.incrementAndGet();
            (entry.isWin() ? newWins : newLosses).add(entry);
        }
    }

    /** {@code stampMillis} is the newest that the bidder has heard, and {@code terms} came with it. */
    public void tick(String broker, long stampMillis, LedgerTerms terms, long nowNanos) {
        newWins.takeDue(nowNanos, isOverloaded()).forEach(batch -> startWins(batch, stampMillis, nowNanos));
        newLosses.takeDue(nowNanos, false).forEach(batch -> start(batch, new CompletableFuture<>(), nowNanos));
        Attempt oldest;
        while ((oldest = attempts.peek()) != null
                && (oldest.receipts().isDone() || nowNanos - oldest.startNanos() >= PATIENCE_NANOS)) {
            attempts.remove();
            if (oldest.receipts().cancel(false)) {
                giveUp(oldest.entries(), oldest.committed(), nowNanos);
            }
        }
        spool.tick(nowNanos);
        forwarder.tick(nowNanos);
        resender.tick(broker, nowNanos);
        inherited.tick(nowNanos);
        uncommitted.tick(nowNanos);
        claims.tick(stampMillis, terms, inherited.isRead(), nowNanos);
    }

    /** Call it after each tick, with the broker that brought the newest stamp. */
    public void sendClaims(String broker, long stampMillis, long nowNanos) {
        repeater.tick(broker, stampMillis, nowNanos);
    }

    public void receive(Message.Receipts receipts) {
        resender.receive(receipts);
    }

    public int noticesInMemory() {
        return inMemory.get();
    }

    public boolean isOverloaded() {
        return inMemory.get() >= SPOOL_WINS_AT;
    }

    private void startWins(List<Entry> taken, long stampMillis, long nowNanos) {
        var custody = new Custody(taker, claims.stampMillis(stampMillis), false);
        List<Entry> batch = taken.stream().map(entry -> entry.in(custody)).toList();
        var committed = new CompletableFuture<Void>();
        uncommitted.add(batch.stream().map(Entry::notice).toList(), committed, nowNanos);
        start(batch, committed, nowNanos);
    }

    private void start(List<Entry> batch, CompletableFuture<Void> committed, long nowNanos) {
        if (isOverloaded()) {
            giveUp(batch, committed, nowNanos);
            return;
        }
        CompletableFuture<List<Receipt>> receipts =
                resender.carry(batch.stream().map(Entry::notice).toList());
        attempts.add(new Attempt(batch, committed, receipts, nowNanos));
        receipts.thenAccept(given -> {
            for (int i = 0; i < batch.size(); i++) {
                batch.get(i).sender().accept(given.get(i) == Receipt.SAVED ? NoticeOutcome.SAVED : NoticeOutcome.GONE);
            }
            inMemory.addAndGet(-batch.size());
            committed.complete(null);
        });
    }

    private void giveUp(List<Entry> batch, CompletableFuture<Void> committed, long nowNanos) {
        List<Notice> wins =
                batch.stream().filter(Entry::isWin).map(Entry::notice).toList();
        (wins.isEmpty() ? CompletableFuture.completedFuture(true) : spool.save(wins, committed, nowNanos))
                .thenAccept(saved -> {
                    for (Entry entry : batch) {
                        entry.sender().accept(saved && entry.isWin() ? NoticeOutcome.SPOOLED : NoticeOutcome.UNSAVED);
                    }
                    inMemory.addAndGet(saved ? -batch.size() : wins.size() - batch.size());
                    if (!saved) {
                        commitEventually(wins)
                                .thenRun(() -> inMemory.addAndGet(-wins.size()))
                                .thenRun(() -> committed.complete(null));
                    }
                });
    }

    private CompletableFuture<?> commitEventually(List<Notice> wins) {
        List<Notice> forwarded = wins.stream().map(this::asForwarded).toList();
        return CompletableFuture.allOf(
                Batches.split(forwarded).stream().map(resender::carry).toArray(CompletableFuture<?>[]::new));
    }

    /** A spool in the first format names no taker, so its wins are claimed under the number after this process's. */
    private Notice asForwarded(Notice win) {
        Custody custody = win.custody();
        long itsTaker = custody.taker() == 0 ? taker + 1 : custody.taker();
        if (itsTaker != taker) {
            claims.inherit(itsTaker);
        }
        return win.in(new Custody(itsTaker, custody.takenStampMillis(), true));
    }
}
