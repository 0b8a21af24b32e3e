package org.tamberlane.escrow.notice;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.tamberlane.escrow.message.Custody;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Message.Receipts;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.Outbox;
import org.tamberlane.escrow.message.Receipt;

/**
 * Gets one shard's notices committed, and tells each sender how that went. A win that has no receipt in time goes to
 * the spool before its sender is told to try again. That is put off while receipts are coming, as a retry would only add
 * to the queue.
 *
 * <p>Any thread may {@link #submit}. {@link #tick} and {@link #receive} belong to the control thread.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class NoticeCommitter {
    /** How long a notice waits for its receipt, unless it is a win and those of others are coming. */
    public static final long PATIENCE_NANOS = NoticeSender.STALL_NANOS;

    /** The longest that a win waits then. Load balancers give it 10 s. */
    private static final long LONGEST_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(7);

    /** One that was sent any later might be committed and spooled too. */
    private static final long LONGEST_QUEUE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The wait is longer than a broker allows at the leader, so that the broker always has the next batch. */
    private static final NoticeWindow.Limits WINDOW = new NoticeWindow.Limits(32, 1_000, 60_000, 750);

    public static final int SHED_LOSSES_AT = 20_000;
    /** From here on, wins go straight to the disk. */
    public static final int SPOOL_WINS_AT = 100_000;

    private static final int FULL_AT = 180_000;
    private static final int FULL_OF_REPEATS_AT = 5_000;
    private static final int REFUSE_WINS_AT = 200_000;
    private static final int FORWARDED_BATCH = 250;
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

    private record Attempt(CompletableFuture<Receipts> receipts, long startNanos) {}

    private final NoticeSender winSender;
    private final NoticeSender forwardSender;
    private final NoticeSender lossSender;
    private final List<NoticeSender> senders;
    private final BidThrottle throttle;
    private final SpoolForwarder forwarder;
    private final SpoolWriter spool;

    private final Batches<Entry> newWins = new Batches<>(WIN_GAP_NANOS);
    private final Batches<Entry> newLosses = new Batches<>(LOSS_GAP_NANOS);
    private final ArrayDeque<Attempt> winAttempts = new ArrayDeque<>();
    private final ArrayDeque<Attempt> lossAttempts = new ArrayDeque<>();
    private final UncommittedWins uncommitted = new UncommittedWins();
    private final InheritedSpool inherited;
    private final ClaimSender claims;
    private final ClaimRepeater repeater;
    private final long taker;

    /** Notices that only this process's memory holds. */
    private final AtomicInteger inMemory = new AtomicInteger();

    /** Those of them that the disk has refused. */
    private int unsaved;

    private volatile int fullAt = FULL_AT;
    private double bidShare = 1;
    private boolean hurried;
    private long tickNanos;

    public NoticeCommitter(int shard, SpoolDisk disk, Outbox outbox, RandomGenerator random, long nowNanos) {
        long firstId = random.nextLong(1L << 48);
        winSender = new NoticeSender(shard, outbox, WINDOW, firstId, nowNanos);
        forwardSender = new NoticeSender(shard, outbox, WINDOW, firstId + (1L << 40), nowNanos);
        lossSender = new NoticeSender(shard, outbox, WINDOW, firstId + (2L << 40), nowNanos);
        senders = List.of(winSender, forwardSender, lossSender);
        throttle = new BidThrottle(nowNanos);
        tickNanos = nowNanos;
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
        tickNanos = nowNanos;
        bidShare = throttle.update(nowNanos);
        newWins.takeDue(nowNanos, isOverloaded()).forEach(batch -> startWins(batch, stampMillis, nowNanos));
        newLosses
                .takeDue(nowNanos, false)
                .forEach(batch -> lossAttempts.add(start(lossSender, batch, new CompletableFuture<>())));
        boolean moving = winSender.isMoving(nowNanos);
        endAttempts(winAttempts, moving && !hurried ? LONGEST_PATIENCE_NANOS : PATIENCE_NANOS);
        endAttempts(lossAttempts, PATIENCE_NANOS);
        winSender.cancelQueuedFor(LONGEST_QUEUE_NANOS, nowNanos);
        spool.tick(nowNanos);
        forwarder.tick(nowNanos);
        for (NoticeSender sender : senders) {
            sender.tick(broker, nowNanos);
        }
        if (moving && isOverloaded()) {
            throttle.overflowed();
        }
        fullAt =
                unsaved > 0 ? Integer.MAX_VALUE : moving && throttle.seesMostlyRepeats() ? FULL_OF_REPEATS_AT : FULL_AT;
        inherited.tick(nowNanos);
        uncommitted.tick(nowNanos);
        claims.tick(stampMillis, terms, inherited.isRead(), nowNanos);
    }

    /** Call it after each tick, with the broker that brought the newest stamp. */
    public void sendClaims(String broker, long stampMillis, long nowNanos) {
        repeater.tick(broker, stampMillis, nowNanos);
    }

    public void receive(Receipts receipts, long nowNanos) {
        for (NoticeSender sender : senders) {
            sender.receive(receipts, nowNanos);
        }
    }

    /** The process is about to end, so no win waits longer than {@link #PATIENCE_NANOS}. */
    public void hurry() {
        hurried = true;
    }

    /** The share of requests to bid on, as of the last tick. */
    public double bidShare() {
        return bidShare;
    }

    /** Whether further wins should be left in their sockets for a moment. It soon passes, and any thread may ask. */
    public boolean isFull() {
        return inMemory.get() >= fullAt;
    }

    /** Whether every notice so far has left with the first tick after it came, and none is on disk. */
    public boolean isKeepingUp() {
        return forwarder.isIdle() && !isOverloaded() && senders.stream().allMatch(NoticeSender::hasRoom);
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
        Attempt attempt = start(winSender, batch, committed);
        throttle.watch(batch.size(), attempt.receipts);
        winAttempts.add(attempt);
    }

    private Attempt start(NoticeSender sender, List<Entry> batch, CompletableFuture<Void> committed) {
        CompletableFuture<Receipts> receipts = isOverloaded()
                ? CompletableFuture.failedFuture(new CancellationException())
                : sender.carry(batch.stream().map(Entry::notice).toList(), tickNanos);
        receipts.whenComplete((given, _) -> {
            if (given == null) {
                giveUp(batch, committed, tickNanos);
                return;
            }
            for (int i = 0; i < batch.size(); i++) {
                boolean saved = given.receipts().get(i) == Receipt.SAVED;
                batch.get(i).sender().accept(saved ? NoticeOutcome.SAVED : NoticeOutcome.GONE);
            }
            inMemory.addAndGet(-batch.size());
            committed.complete(null);
        });
        return new Attempt(receipts, tickNanos);
    }

    private void endAttempts(ArrayDeque<Attempt> attempts, long patienceNanos) {
        Attempt oldest;
        while ((oldest = attempts.peek()) != null
                && (oldest.receipts.isDone() || tickNanos - oldest.startNanos >= patienceNanos)) {
            attempts.remove().receipts.cancel(false);
        }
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
                        unsaved += wins.size();
                        commitEventually(wins).thenRun(() -> {
                            unsaved -= wins.size();
                            inMemory.addAndGet(-wins.size());
                            committed.complete(null);
                        });
                    }
                });
    }

    private CompletableFuture<?> commitEventually(List<Notice> wins) {
        List<Notice> forwarded = wins.stream().map(this::asForwarded).toList();
        return CompletableFuture.allOf(Batches.split(forwarded, FORWARDED_BATCH).stream()
                .map(batch -> forwardSender.carry(batch, tickNanos))
                .toArray(CompletableFuture<?>[]::new));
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
