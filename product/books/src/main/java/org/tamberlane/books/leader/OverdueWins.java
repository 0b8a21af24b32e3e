package org.tamberlane.books.leader;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.BidKey;
import org.tamberlane.books.command.Finding;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.NoticeMessage.Receipts;
import org.tamberlane.escrow.message.Outbox;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.wire.Format;

/**
 * Gets forwarded batches on record whose wins the books have forgotten, or are about to. The win log is searched first,
 * for whether each is a repeat. The horizon moves meanwhile, and one forgotten win that is unsearched voids its command.
 * So a batch is held here and logged in parts, and each win keeps the receipt that it gets.
 */
final class OverdueWins {
    /** A win that is further from the horizon gets through the backlog before it crosses. */
    private static final long CONCERN_MILLIS = 60_000;

    /** A win that is nearer may cross before the next entry is applied. */
    private static final long CROSSING_MILLIS = 2 * TimeCommand.Step.LONGEST_MILLIS;

    private static final int MOST_WINS = 20_000;
    private static final int MOST_FINDINGS = 5 * MOST_WINS;

    /** The sender of the parts. No peer has this name. */
    private static final String SELF = "";

    private static final class Batch {
        final List<Notice> wins;
        final @Nullable Receipt[] receipts;
        String peer;
        Notices latestCopy;
        int unanswered;
        int partsUnderWay;

        /** Whether anything has happened that may let more of it be logged. */
        boolean mayProceed;

        Batch(String peer, Notices copy) {
            this.peer = peer;
            latestCopy = copy;
            wins = copy.notices();
            receipts = new Receipt[wins.size()];
            unanswered = wins.size();
        }
    }

    private record Part(Batch batch, IntList places) {}

    private final ShardState state;
    private final WinSearch.Log winLog;
    private final Outbox outbox;

    /** By their wins, since a repeat may come by another way and under another number. */
    private final Map<List<Notice>, Batch> batches = new LinkedHashMap<>();

    private final Map<Long, Part> partsByNumber = new HashMap<>();

    private final Map<BidKey, Bid> wanted = new LinkedHashMap<>();
    private final SequencedMap<BidKey, Finding> findings = new LinkedHashMap<>();
    private @Nullable WinSearch search;
    private int wins;
    private long lastPart;

    OverdueWins(ShardState state, WinSearch.Log winLog, Outbox outbox) {
        this.state = state;
        this.winLog = winLog;
        this.outbox = outbox;
    }

    boolean concerns(Notices batch) {
        if (!batch.isForwarded()) {
            return false;
        }
        if (state.timeline().format() >= Format.LASTING_WINS) {
            // The archive has each win that crosses now, so only older ones can need a search.
            return batch.notices().oldestStampMillis() < state.timeline().oldestStampMillis()
                    && (batches.containsKey(batch.notices())
                            || batch.notices().stream().anyMatch(state::needsFinding));
        }
        long horizonMillis = state.timeline().settings().horizonMillis();
        long oldestMillis = state.timeline().oldestStampMillis();
        // In young books the horizon has yet to reach the first stamp.
        long beforeMillis = CONCERN_MILLIS
                + (oldestMillis > 0 ? oldestMillis : state.timeline().ledgerMillis() - horizonMillis);
        return batch.notices().oldestStampMillis() < beforeMillis;
    }

    /** Takes a batch, or drops it if too many are waiting. */
    void add(String peer, Notices copy) {
        Batch batch = batches.get(copy.notices());
        if (batch == null) {
            if (wins >= MOST_WINS) {
                return;
            }
            batch = new Batch(peer, copy);
            batches.put(batch.wins, batch);
            wins += batch.wins.size();
        }
        batch.peer = peer;
        batch.latestCopy = copy;
        batch.mayProceed = true;
    }

    /** Takes in a search that has ended, and starts the next. One that failed is tried again when a batch is repeated. */
    void poll() {
        if (search != null && search.hasEnded()) {
            for (Finding finding : search.findings()) {
                findings.putLast(finding.bid(), finding);
                wanted.remove(finding.bid());
            }
            while (findings.size() > MOST_FINDINGS) {
                findings.pollFirstEntry();
            }
            if (!search.findings().isEmpty()) {
                batches.values().forEach(batch -> batch.mayProceed = true);
            }
            search = null;
        }
        if (search == null && !wanted.isEmpty()) {
            search = new WinSearch(wanted.values(), state::recordedFromMillis, state.overdueChanges());
            wanted.clear();
            winLog.start(search);
        }
    }

    /** What can be logged now, for the entry that is being made. */
    List<NoticeCommand.Settle> takeParts() {
        List<NoticeCommand.Settle> parts = new ArrayList<>();
        for (Batch batch : batches.values()) {
            if (batch.mayProceed && batch.partsUnderWay == 0) {
                batch.mayProceed = false;
                split(batch, parts);
            }
        }
        return parts;
    }

    /** Returns false if the answer is not to a part. */
    boolean take(Result.Answer answer) {
        if (!answer.peer().equals(SELF) || !(answer.message() instanceof Receipts given)) {
            return false;
        }
        Part part = end(given.batch());
        if (part != null) {
            Batch batch = part.batch;
            for (int i = 0; i < part.places.size(); i++) {
                batch.receipts[part.places.getInt(i)] = given.receipts().get(i);
            }
            batch.unanswered -= part.places.size();
            if (batch.unanswered == 0) {
                batches.remove(batch.wins);
                wins -= batch.wins.size();
                List<Receipt> all = Arrays.stream(batch.receipts)
                        .map(Objects::requireNonNull)
                        .toList();
                outbox.send(batch.peer, new Receipts(given.shard(), batch.latestCopy.batch(), all));
            }
        }
        return true;
    }

    /** The entry with these batches has been applied or has failed. Its parts that got no answer are made again. */
    void completed(List<NoticeBacklog.BatchId> ids) {
        for (NoticeBacklog.BatchId id : ids) {
            Part part = id.peer().equals(SELF) ? end(id.number()) : null;
            if (part != null) {
                part.batch.mayProceed = true;
            }
        }
    }

    private @Nullable Part end(long number) {
        Part part = partsByNumber.remove(number);
        if (part != null) {
            part.batch.partsUnderWay--;
        }
        return part;
    }

    private void split(Batch batch, List<NoticeCommand.Settle> parts) {
        IntList safe = new IntArrayList();
        IntList crossing = new IntArrayList();
        List<Finding> known = new ArrayList<>();
        for (int place = 0; place < batch.wins.size(); place++) {
            if (batch.receipts[place] != null) {
                continue;
            }
            Notice win = batch.wins.get(place);
            long leftMillis = win.bid().stampMillis() - state.timeline().oldestStampMillis();
            if (!state.needsFinding(win)) {
                (leftMillis >= 0 && leftMillis < CROSSING_MILLIS ? crossing : safe).add(place);
                continue;
            }
            Finding finding = findings.get(BidKey.of(win.bid()));
            if (finding != null && state.canRelyOn(finding)) {
                safe.add(place);
                known.add(finding);
            } else {
                wanted.put(BidKey.of(win.bid()), win.bid());
            }
        }
        addPart(batch, safe, known, parts);
        addPart(batch, crossing, List.of(), parts);
    }

    private void addPart(Batch batch, IntList places, List<Finding> known, List<NoticeCommand.Settle> parts) {
        if (!places.isEmpty()) {
            partsByNumber.put(++lastPart, new Part(batch, places));
            batch.partsUnderWay++;
            List<Notice> notices = places.intStream().mapToObj(batch.wins::get).toList();
            parts.add(new NoticeCommand.Settle(SELF, new Notices(batch.latestCopy.shard(), lastPart, notices), known));
        }
    }
}
