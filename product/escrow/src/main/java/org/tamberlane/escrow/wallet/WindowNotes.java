package org.tamberlane.escrow.wallet;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Notice;

/**
 * Which campaigns may have open bids of this bidder in each long billing window. A backup can't know of a window that a
 * campaign first used after it, so each is on the bidder's disk before its first bid.
 *
 * <p>Any notice from a lost epoch makes restored books wait for its bid's window. So a note of another epoch is told as
 * the loss of a bid that reserved nothing.
 */
public final class WindowNotes {
    /** @param lastStampMillis no permit of these bids had a newer one, or it is {@link #OPEN} */
    public record Note(long epoch, int window, long lastStampMillis, BitSet campaigns) {}

    /** Where one shard's notes outlast the process. */
    public interface Disk {
        /** For a wallet whose money is not real. */
        Disk NONE = _ -> CompletableFuture.completedFuture(null);

        /** What an earlier process saved last. */
        default List<Note> inherited() {
            return List.of();
        }

        /** Replaces all notes. It completes on the wallet's thread once they are durable, and one runs at a time. */
        CompletableFuture<Void> save(List<Note> notes);
    }

    /** The process that made the note may still be bidding. */
    private static final long OPEN = 0;

    private static final long RETRY_MILLIS = 1_000;
    private static final long REVIEW_MILLIS = 60_000;
    private static final int MOST_UNANSWERED = 2_000;

    private final int shard;
    private final Disk disk;
    private final Map<Integer, BitSet> inUse = new TreeMap<>();
    private final List<Note> ended = new ArrayList<>();

    /** Kept as they are until the books are known, and those of another epoch until they have been told. */
    private final List<Note> inherited;

    private final Queue<Notice> untold = new ArrayDeque<>();
    private int unanswered;

    /** The part of {@link #inUse} that is durable. */
    private Map<Integer, BitSet> saved = Map.of();

    private long epoch;
    private long stampMillis;
    private long saveFromMillis;
    private long reviewFromMillis;
    private boolean hasChanged;
    private boolean isSaving;

    WindowNotes(int shard, Disk disk) {
        this.shard = shard;
        this.disk = disk;
        inherited = new ArrayList<>(disk.inherited());
    }

    /** Whether the campaign may bid in this window. If not, it soon may. */
    boolean admit(int campaign, int window) {
        BitSet campaigns = inUse.computeIfAbsent(window, _ -> new BitSet());
        hasChanged |= !campaigns.get(campaign);
        campaigns.set(campaign);
        BitSet durable = saved.get(window);
        return durable != null && durable.get(campaign);
    }

    /** @param mayBid whether a campaign has or may get a slice in a window without being admitted again */
    void tick(LedgerTerms terms, long newestStampMillis, BiPredicate<Integer, Integer> mayBid) {
        if (!terms.isFromLedger()) {
            return;
        }
        boolean isFirst = stampMillis == 0;
        epoch = terms.epoch();
        stampMillis = newestStampMillis;
        if (isFirst) {
            inherited.stream().filter(note -> note.epoch != epoch).forEach(this::tell);
        }
        if (!inherited.isEmpty() && untold.isEmpty() && unanswered == 0) {
            for (Note note : inherited) {
                boolean isDated = note.epoch == epoch && note.lastStampMillis != OPEN;
                ended.add(isDated ? note : endingNow(note.window, note.campaigns));
            }
            inherited.clear();
            hasChanged = true;
        }
        hasChanged |= !ended.isEmpty()
                && ended.removeIf(
                        note -> note.lastStampMillis + Windows.leadMillis(note.window) < terms.openFromMillis());
        if (!isSaving && stampMillis >= reviewFromMillis) {
            reviewFromMillis = stampMillis + REVIEW_MILLIS;
            saved.forEach((window, campaigns) -> endIdle(window, campaigns, mayBid));
        }
        if (hasChanged && !isSaving && stampMillis >= saveFromMillis) {
            save();
        }
    }

    /** The next notice for restored books, if any. Each must be followed by {@link #told}. */
    public @Nullable Notice nextToTell() {
        Notice next = unanswered < MOST_UNANSWERED ? untold.poll() : null;
        unanswered += next == null ? 0 : 1;
        return next;
    }

    public void told(Notice notice, boolean isCommitted) {
        unanswered--;
        if (!isCommitted) {
            untold.add(notice);
        }
    }

    private void tell(Note note) {
        int generation = Windows.generation(note.window, 0);
        note.campaigns.stream()
                .mapToObj(campaign -> new Bid(
                        shard, campaign, generation, 0, 0, 0, 0, 0, 0, 0, 0, "", "", "", "", note.epoch, Bid.NO_SOURCE))
                .forEach(bid -> untold.add(new Notice(Notice.Kind.FINAL_LOSS, bid, 0, 0)));
    }

    private void endIdle(int window, BitSet campaigns, BiPredicate<Integer, Integer> mayBid) {
        var idle = new BitSet();
        campaigns.stream().filter(campaign -> !mayBid.test(campaign, window)).forEach(idle::set);
        if (!idle.isEmpty()) {
            campaigns.andNot(idle);
            inUse.getOrDefault(window, campaigns).andNot(idle);
            ended.add(endingNow(window, idle));
            hasChanged = true;
        }
    }

    /** An earlier process may have had a newer permit, from another broker. */
    private Note endingNow(int window, BitSet campaigns) {
        return new Note(epoch, window, stampMillis + Terms.LEASE_MILLIS, campaigns);
    }

    private void save() {
        Map<Integer, BitSet> saving = new TreeMap<>();
        inUse.forEach((window, campaigns) -> saving.put(window, (BitSet) campaigns.clone()));
        List<Note> notes = new ArrayList<>(inherited);
        notes.addAll(ended);
        saving.forEach((window, campaigns) -> notes.add(new Note(epoch, window, OPEN, campaigns)));
        hasChanged = false;
        isSaving = true;
        var _ = disk.save(notes).whenComplete((_, failure) -> {
            isSaving = false;
            if (failure == null) {
                saved = saving;
            } else {
                hasChanged = true;
                saveFromMillis = stampMillis + RETRY_MILLIS;
            }
        });
    }
}
