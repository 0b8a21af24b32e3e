package org.tamberlane.books.state;

import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.history.History;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotPart;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.books.wins.BidKey;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The written-off wins whose final day left the money, and that wait for a line with room. {@link FinalDayPayments} charges them. */
final class UnpaidWins implements SnapshotPart {
    /** About 20 MB. Further wins wait in the history, apart from one for each campaign. */
    static final int MOST_WINS = 50_000;

    /** How often a campaign's wins are gone through, apart from at the start of its day. */
    private static final long PASS_GAP_MILLIS = 60_000;

    /** For so long a new day grants nothing, or its bids could take the room first, day after day. */
    private static final long HEAD_START_MILLIS = 5_000;

    private static final long NO_ADDRESS = -1;
    private static final Tag<Long> LAST_STORED = new Tag<>(1, NO_ADDRESS, WireWriter::number, WireReader::amount);

    record Win(Notice notice, long nanoUsd) {
        BidKey key() {
            return BidKey.of(notice.bid());
        }

        private static void write(WireWriter out, Win win) {
            out.record(win.notice, Notice::write).number(win.nanoUsd);
        }

        private static Win read(WireReader in) {
            return new Win(in.record(Notice::read), in.amount());
        }
    }

    /** One campaign's wins, and how far the present pass through them has come. */
    static final class Queue extends Page {
        final int campaign;
        private final SequencedMap<BidKey, Win> wins = new LinkedHashMap<>();
        private int passDay;
        private int leftInPass;
        private long nextPassMillis;
        private long grantsFromMillis;

        /** The newest of its wins in the history, each of which names the one before. */
        private long lastStoredAddress = NO_ADDRESS;

        private Queue(int campaign) {
            this.campaign = campaign;
        }

        void startPassIfDue(int today, long ledgerMillis) {
            if (today != passDay || (leftInPass == 0 && ledgerMillis >= nextPassMillis)) {
                beforeChange();
                grantsFromMillis = today == passDay ? grantsFromMillis : ledgerMillis + HEAD_START_MILLIS;
                passDay = today;
                leftInPass = wins.size();
                nextPassMillis = ledgerMillis + PASS_GAP_MILLIS;
            }
        }

        /** The pass's next win, which goes to the back. */
        @Nullable
        Win next() {
            if (leftInPass == 0 || wins.isEmpty()) {
                return null;
            }
            beforeChange();
            leftInPass--;
            Win first = wins.firstEntry().getValue();
            wins.putLast(first.key(), first);
            return first;
        }

        private boolean isEmpty() {
            return wins.isEmpty() && lastStoredAddress == NO_ADDRESS;
        }

        void endPass() {
            beforeChange();
            leftInPass = 0;
        }

        @Nullable
        Win get(BidKey key) {
            return wins.get(key);
        }

        @Override
        protected void write(WireWriter out) {
            out.number(campaign).number(passDay).number(leftInPass);
            out.number(nextPassMillis).number(grantsFromMillis);
            out.records(wins.values(), Win::write).tagged(LAST_STORED, lastStoredAddress);
        }

        private static Queue read(WireReader in) {
            var queue = new Queue(in.index());
            queue.passDay = in.index();
            queue.leftInPass = in.index();
            queue.nextPassMillis = in.amount();
            queue.grantsFromMillis = in.amount();
            in.records(Win::read).forEach(win -> queue.wins.put(win.key(), win));
            queue.lastStoredAddress = in.tagged(LAST_STORED);
            return queue;
        }
    }

    private final SortedMap<Integer, Queue> byCampaign = new TreeMap<>();
    private final Timeline timeline;
    private final History history;
    private int count;

    UnpaidWins(Timeline timeline, History history) {
        this.history = history;
        this.timeline = timeline;
    }

    /** A copy. */
    Collection<Queue> queues() {
        return byCampaign.isEmpty() ? List.of() : List.copyOf(byCampaign.values());
    }

    @Nullable
    Queue of(int campaign) {
        return byCampaign.get(campaign);
    }

    /** Whether a campaign must be granted nothing, as its wins have yet to have their turn at today's money. */
    boolean holdsBack(CampaignBook book) {
        Queue queue = byCampaign.get(book.number());
        return queue != null
                && (queue.passDay != book.today().epochDay() || timeline.ledgerMillis() < queue.grantsFromMillis);
    }

    boolean isEmpty() {
        return byCampaign.isEmpty();
    }

    void add(CampaignBook book, Win win) {
        remove(book.number(), win.key());
        if (count >= MOST_WINS && timeline.format() < Format.STORED_UNPAID_WINS) {
            return;
        }
        Queue queue = byCampaign.computeIfAbsent(book.number(), Queue::new);
        queue.beforeChange();
        // Its write-off keeps today's grants off the room that it needs.
        queue.passDay = queue.isEmpty() ? book.today().epochDay() : queue.passDay;
        if (hasRoomIn(queue)) {
            queue.wins.put(win.key(), win);
            count++;
        } else {
            WireWriter out = new WireWriter().forRows().header(timeline.format());
            queue.lastStoredAddress = history.append(
                    out.number(queue.lastStoredAddress).record(win, Win::write).toBytes());
        }
    }

    /**
     * Brings one win back from the history into the present pass, if memory has room, and says whether it read one. A later notice
     * may have changed that win, which shows when its turn comes.
     */
    boolean refill(Queue queue) {
        if (queue.lastStoredAddress == NO_ADDRESS || !hasRoomIn(queue)) {
            return false;
        }
        queue.beforeChange();
        if (queue.lastStoredAddress < history.firstShown()) {
            queue.lastStoredAddress = NO_ADDRESS;
            dropIfEmpty(queue);
            return false;
        }
        var in = new WireReader(history.recall(queue.lastStoredAddress));
        in.header("history record");
        queue.lastStoredAddress = in.number();
        Win win = in.record(Win::read);
        if (queue.wins.putIfAbsent(win.key(), win) == null) {
            count++;
            queue.leftInPass++;
        }
        return true;
    }

    void remove(int campaign, BidKey key) {
        Queue queue = byCampaign.get(campaign);
        if (queue != null && queue.wins.containsKey(key)) {
            queue.beforeChange();
            queue.wins.remove(key);
            count--;
            dropIfEmpty(queue);
        }
    }

    /** So no campaign's wins wait for another's. */
    private boolean hasRoomIn(Queue queue) {
        return count < MOST_WINS || queue.wins.isEmpty();
    }

    private void dropIfEmpty(Queue queue) {
        if (queue.isEmpty()) {
            byCampaign.remove(queue.campaign);
        }
    }

    @Override
    public void write(WireWriter out, List<Page> pages) {
        out.number(byCampaign.size());
        pages.addAll(byCampaign.values());
    }

    @Override
    public void read(WireReader in, SnapshotReader snapshot, boolean keepPages) throws IOException {
        for (int left = in.index(); left > 0; left--) {
            Queue queue = Queue.read(snapshot.next());
            if (keepPages) {
                byCampaign.put(queue.campaign, queue);
                count += queue.wins.size();
            }
        }
    }
}
