package org.tamberlane.escrow.notice;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.tamberlane.escrow.message.BooksTime;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.message.NoticeMessage.Receipts;
import org.tamberlane.escrow.message.Outbox;
import org.tamberlane.escrow.message.PackedNotices;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.wire.Format;

/**
 * Gets one shard's notices committed, and tells each sender how that went. It never drops a win. One that has no receipt in
 * time joins the {@link PendingWins} before its sender is told to try again. That is put off while receipts are coming, as
 * a retry would only add to the queue.
 *
 * <p>Any thread may {@link #submit}. {@link #tick} and {@link #receive} belong to the control thread.
 */
public final class NoticeCommitter {
    /** Hears the outcome of each notice once, on any thread. */
    @FunctionalInterface
    public interface Sender {
        void answer(int ticket, NoticeOutcome outcome);
    }

    /** How long a notice waits for its receipt, unless it is a win and those of others are coming. */
    public static final long PATIENCE_NANOS = NoticeSender.STALL_NANOS;

    /** The longest that a win waits then. Senders often give it 10 s. */
    private static final long LONGEST_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(7);

    public static final int SHED_LOSSES_AT = 20_000;
    /** From here on, wins go straight to the disk. */
    public static final int SPOOL_WINS_AT = 100_000;
    /** From here on, senders are held back. */
    public static final int FULL_AT = 180_000;

    /** With so many, a wake-up costs little beside them, and waiting for one would fill memory. */
    private static final int BUSY_AT = 10_000;

    /** While most wins are repeats, the likely ones go straight to the disk once this many wins await receipts. */
    private static final int FLOODED_AT = 5_000;

    /** How long a notice waits after {@link #answerOldest}. A healthy ledger needs less. */
    private static final long CROWDED_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final int MOST_REMEMBERED = 200_000;

    /** Even a ledger that is far behind is told of this many accounts one by one. */
    private static final int LEAST_LISTED = 4;

    private static final int WINS_A_SECOND_PER_LISTED = 8;

    private static final long WIN_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final long LOSS_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(75);

    /** No frequency cap counts an older win. */
    private static final long USERS_KEPT_MILLIS = TimeUnit.DAYS.toMillis(30);

    /** Six bytes in a batch. */
    private static final long TAKERS = 1L << 41;

    private final Intake newWins;
    private final Intake newSurplus;
    private final Intake newLosses;
    private final EventPlaces eventPlaces = new EventPlaces();
    private final AwaitedNotices wins;
    private final AwaitedNotices losses;
    private final PendingWins pending;
    private final RecentWins recent;
    private final NoticeSender<List<PendingWins.Batch>> forwarder;
    private final BidThrottle throttle;
    private final ClaimSender claims;
    private final ClaimRepeater repeater;
    private final long taker;

    /** Notices that only this process's memory holds. */
    private final AtomicInteger inMemory = new AtomicInteger();
    /** Those of them that had left the intakes at the last count. */
    private int taken;

    private volatile boolean mostlyRepeats;
    private volatile int awaitedWins;
    private volatile boolean oldestAreWanted;
    private long crowdedUntilNanos;
    private double bidShare = 1;
    private int mostListed = Claims.MOST_LISTED;
    private boolean hurried;
    private long tickNanos;
    private BooksTime booksTime = BooksTime.UNKNOWN;

    public NoticeCommitter(int shard, SpoolDisk disk, Outbox outbox, RandomGenerator random, long nowNanos) {
        long firstId = random.nextLong(1L << 48);
        taker = random.nextLong(1, TAKERS);
        newWins = new Intake(WIN_GAP_NANOS, new TakenBy(taker, 0, false));
        newSurplus = new Intake(0, new TakenBy(taker, 0, false));
        crowdedUntilNanos = nowNanos;
        newLosses = new Intake(LOSS_GAP_NANOS, TakenBy.NONE);
        wins = new AwaitedNotices(new NoticeSender<>(shard, outbox, firstId, nowNanos), this::giveUp);
        losses = new AwaitedNotices(
                new NoticeSender<>(shard, outbox, firstId + (2L << 40), nowNanos),
                batch -> batch.senders.answerAll(NoticeOutcome.UNSAVED));
        pending = new PendingWins(disk, this::asForwarded, MOST_REMEMBERED, nowNanos);
        recent = new RecentWins(disk, wins, pending, nowNanos);
        forwarder = new NoticeSender<>(shard, outbox, firstId + (1L << 40), nowNanos);
        throttle = new BidThrottle(nowNanos);
        repeater = new ClaimRepeater(outbox);
        claims = new ClaimSender(shard, taker, disk.counter(), repeater::add, nowNanos);
    }

    /**
     * It takes any win, so the caller must hold further ones back while it {@link #isFull}.
     *
     * @param isSurplus the notice is likely a repeat. In a flood such a win is spooled at once, and so delays no other
     */
    public void submit(NoticeFields notice, boolean isSurplus, Sender sender, int ticket) {
        if (notice.isWin()) {
            inMemory.incrementAndGet();
            synchronized (recent) {
                (isSurplus && isFlooded() ? newSurplus : newWins).add(notice, sender, ticket);
                recent.add(notice);
            }
        } else {
            submitBehindWins(notice, sender, ticket);
        }
    }

    /** A loss, a click, a conversion or an addition is never spooled. If it is shed or has no receipt in time, its sender is told so. */
    private void submitBehindWins(NoticeFields notice, Sender sender, int ticket) {
        Sender admitted =
                inMemory.get() >= SHED_LOSSES_AT ? null : notice.isLoss() ? sender : eventPlaces.take(notice, sender);
        if (admitted == null) {
            sender.answer(ticket, NoticeOutcome.UNSAVED);
        } else {
            inMemory.incrementAndGet();
            newLosses.add(notice, admitted, ticket);
        }
    }

    public void submit(NoticeFields notice, Sender sender, int ticket) {
        submit(notice, false, sender, ticket);
    }

    public void submit(Notice notice, Sender sender, int ticket) {
        submit(new NoticeFields().set(notice), sender, ticket);
    }

    /** {@code stampMillis} is the newest that the bidder has heard, and {@code terms} came with it. */
    public void tick(String broker, long stampMillis, LedgerTerms terms, long nowNanos) {
        tickNanos = nowNanos;
        booksTime = terms.time();
        eventPlaces.follow(terms);
        throttle.sawStamp(stampMillis, nowNanos);
        bidShare = throttle.update(wins.size(), wins.longestWaitNanos(nowNanos), !pending.isEmpty(), nowNanos);
        boolean overdue = wins.hasWaited(ClaimSender.OVERDUE_NANOS, nowNanos) || pending.needsClaims();
        boolean claiming = claims.isDue(stampMillis, overdue, nowNanos);
        // Claims must count every win that was taken under an older stamp than theirs.
        var takenBy = new TakenBy(taker, claims.stampMillis(stampMillis) + (claiming ? 1 : 0), false);
        takeNew(takenBy, claiming);

        boolean moving = wins.sender.isMoving(nowNanos);
        if (oldestAreWanted) {
            oldestAreWanted = false;
            crowdedUntilNanos = nowNanos + 2 * CROWDED_PATIENCE_NANOS;
        }
        long patienceNanos = isCrowded() ? CROWDED_PATIENCE_NANOS : PATIENCE_NANOS;
        wins.tick(broker, moving && !hurried && !isCrowded() ? LONGEST_PATIENCE_NANOS : patienceNanos, nowNanos);
        losses.tick(broker, patienceNanos, nowNanos);
        pending.tick(recent::removeSafe, nowNanos);
        forward(broker);
        recount();
        if (moving && isOverloaded()) {
            throttle.overflowed();
        }
        mostlyRepeats = moving && throttle.seesMostlyRepeats();
        if (claiming) {
            claim(takenBy.takenStampMillis(), overdue, terms);
        }
        claims.sendCounted(nowNanos);
    }

    /** Call it before each tick. Pending wins whose accounts have been recalled are then forwarded first. */
    public void favour(Predicate<NoticeFields> isRecalled, long nowNanos) {
        if (!pending.isEmpty() && forwarder.isMoving(nowNanos)) {
            pending.sortNext(isRecalled, nowNanos);
        }
    }

    /** Call it after each tick, with the broker that brought the newest stamp. */
    public void sendClaims(String broker, long stampMillis, long nowNanos) {
        repeater.tick(broker, stampMillis, wins.sender.perSecondIfBehind(nowNanos) < Integer.MAX_VALUE, nowNanos);
    }

    public void receive(Receipts receipts, long nowNanos) {
        throttle.heardLedger(nowNanos);
        AwaitedNotices.Batch won = wins.receive(receipts, nowNanos);
        if (won != null) {
            double growth = (double) (wins.size() + receipts.receipts().size()) / won.awaitedThen;
            throttle.answered(receipts, wins.sender.isBehind(), won.takenNanos, growth);
        }
        var _ = losses.receive(receipts, nowNanos);
        List<PendingWins.Batch> forwarded = forwarder.receive(receipts, nowNanos);
        if (forwarded != null) {
            throttle.forwarded(receipts);
            int from = 0;
            for (PendingWins.Batch batch : forwarded) {
                List<Receipt> own = receipts.receipts().subList(from, from + batch.wins.size());
                from += own.size();
                settle(batch, own, nowNanos);
            }
        }
        recount();
    }

    /** The process is about to end, so no win waits longer than {@link #PATIENCE_NANOS}. */
    public void hurry() {
        hurried = true;
    }

    /** Has the notices that now await receipts answered within about half a second, as others wait behind them. Any thread may ask. */
    public void answerOldest() {
        oldestAreWanted = true;
    }

    /** The share of requests to bid on, as of the last tick. */
    public double bidShare() {
        return bidShare;
    }

    /** Whether further wins should be left in their sockets. Any thread may ask. */
    public boolean isFull() {
        return inMemory.get() >= FULL_AT;
    }

    /** Any thread may ask. */
    public boolean seesMostlyRepeats() {
        return mostlyRepeats;
    }

    /** The wins whose senders wait for the ledger, as of the last tick or receipt. Any thread may ask. */
    public int awaitedWins() {
        return awaitedWins;
    }

    /** Whether the notices are few, each has left with the first tick after it came, and none is pending. */
    public boolean isKeepingUp() {
        return pending.isEmpty() && inMemory.get() < BUSY_AT && wins.sender.hasRoom() && losses.sender.hasRoom();
    }

    /** Whether any win has yet to be committed. */
    public boolean awaitsReceipts() {
        return wins.size() > 0 || !pending.isEmpty();
    }

    /** Whether it keeps wins that had no receipt in time or that an earlier process left, or may do so in a file that it can't read. */
    public boolean hasKeptWins() {
        return pending.needsClaims() || pending.hasUncounted();
    }

    public int noticesInMemory() {
        return inMemory.get();
    }

    public boolean isOverloaded() {
        return inMemory.get() >= SPOOL_WINS_AT;
    }

    private boolean isFlooded() {
        return mostlyRepeats && awaitedWins >= FLOODED_AT;
    }

    private boolean isCrowded() {
        return tickNanos - crowdedUntilNanos < 0;
    }

    /** A win whose bid the books lack is kept, since they may be the wrong ones. */
    private void settle(PendingWins.Batch batch, List<Receipt> receipts, long nowNanos) {
        if (!receipts.contains(Receipt.REFUSED)) {
            finish(batch, receipts, nowNanos);
            return;
        }
        List<Notice> sent = batch.wins.unpack();
        List<Notice> refused = IntStream.range(0, sent.size())
                .filter(place -> receipts.get(place) == Receipt.REFUSED)
                .mapToObj(sent::get)
                .map(this::withoutExpiredUsers)
                .toList();
        var _ = pending.keepRefused(refused).whenComplete((_, failure) -> {
            if (failure == null) {
                finish(batch, receipts, tickNanos);
            } else {
                // The next refusal tries the disk again.
                forwarder.sendLater(batch.wins, List.of(batch), tickNanos);
            }
        });
    }

    /** No erasure reaches a refused win, so it keeps its users' hashes only while a cap could need them. */
    private Notice withoutExpiredUsers(Notice win) {
        if (!booksTime.isKnown() || booksTime.millis() - win.bid().timeMillis() <= USERS_KEPT_MILLIS) {
            return win;
        }
        return win.withoutUsers();
    }

    private void finish(PendingWins.Batch batch, List<Receipt> receipts, long nowNanos) {
        if (receipts.contains(Receipt.DEFERRED)) {
            pending.keepOnly(batch, batch.wins.deferredBy(receipts));
            forwarder.sendLater(batch.wins, List.of(batch), nowNanos);
        } else {
            pending.committed(batch);
        }
    }

    private void takeNew(TakenBy takenBy, boolean hurry) {
        boolean overloaded = isOverloaded();
        List<Intake.Batch> surplus;
        List<Intake.Batch> batches;
        synchronized (recent) {
            surplus = newSurplus.take(takenBy, true, tickNanos);
            batches = newWins.take(takenBy, hurry || overloaded || !surplus.isEmpty(), tickNanos);
            recent.tick(!batches.isEmpty() || !surplus.isEmpty(), tickNanos);
        }
        for (Intake.Batch batch : surplus) {
            taken += batch.senders().size();
            keep(batch.notices(), batch.senders(), WaitingWins.UNCOUNTED, false);
        }
        for (Intake.Batch batch : batches) {
            taken += batch.senders().size();
            throttle.arrived(batch.notices());
            if (overloaded) {
                keep(batch.notices(), batch.senders(), WaitingWins.UNCOUNTED, true);
            } else {
                wins.add(batch, tickNanos);
            }
        }
        for (Intake.Batch batch : newLosses.take(TakenBy.NONE, false, tickNanos)) {
            taken += batch.senders().size();
            losses.add(batch, tickNanos);
        }
    }

    /** Fewer bids would not help a win that waits for other shards, nor one that only makes way for a flood of repeats. */
    private void giveUp(AwaitedNotices.Batch batch) {
        boolean showsOverload = !batch.isDeferred && !(isCrowded() && mostlyRepeats);
        keep(batch.notices, batch.senders, batch.claimFromMillis, showsOverload);
    }

    private void keep(PackedNotices unanswered, Senders senders, long claimFromMillis, boolean showsOverload) {
        if (2 * pending.add(unanswered, senders, claimFromMillis, tickNanos) > unanswered.size() && showsOverload) {
            throttle.refusedNew();
        }
    }

    private void forward(String broker) {
        forwarder.repeat(broker, tickNanos);
        while (forwarder.hasRoom() && !pending.isEmpty()) {
            List<PendingWins.Batch> next = pending.nextToSend(forwarder.window().batchSize(), tickNanos);
            if (next.isEmpty()) {
                return;
            }
            forwarder.send(
                    PackedNotices.join(next.stream().map(batch -> batch.wins).toList()), next, broker, tickNanos);
        }
    }

    private void recount() {
        // First, so that a drain that finds nothing in memory leaves no page behind.
        recent.removeSafe();
        awaitedWins = wins.size();
        int held = wins.size() + losses.size() + pending.inMemory();
        if (held != taken) {
            inMemory.addAndGet(held - taken);
            taken = held;
        }
    }

    /** Claims share the log with the wins, so they are kept short while the ledger is behind with those. */
    private void claim(long stampMillis, boolean overdue, LedgerTerms terms) {
        var waiting = new WaitingWins(terms);
        if (overdue) {
            pending.addTo(waiting);
            wins.addTo(waiting);
        }
        int perSecond = Math.min(wins.sender.perSecondIfSlow(tickNanos), forwarder.perSecondIfSlow(tickNanos));
        // They grow back by steps, as a lull may only mean that an exchange has stopped retrying.
        mostListed = Math.clamp(
                Math.min(perSecond / WINS_A_SECOND_PER_LISTED, 2 * mostListed), LEAST_LISTED, Claims.MOST_LISTED);
        claims.count(
                stampMillis,
                waiting,
                mostListed,
                pending.knowsInherited(),
                pending.hasUncounted() && terms.format() >= Format.PARTIAL_CLAIMS,
                tickNanos);
    }

    /** A spool in the first format names no taker, so its wins are claimed under the number after this process's. */
    private Notice asForwarded(Notice win) {
        TakenBy takenBy = win.takenBy();
        long itsTaker = takenBy.taker() == 0 ? taker + 1 : takenBy.taker();
        if (itsTaker != taker) {
            claims.inherit(itsTaker);
        }
        return win.in(new TakenBy(itsTaker, takenBy.takenStampMillis(), true));
    }
}
