package org.tamberlane.books.state;

import java.util.Arrays;
import org.tamberlane.escrow.message.NoticeCursor;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.PackedNotices;

/**
 * Steps through a batch of notices. It decodes them a few dozen ahead, and reads what they will change. Java can't ask for
 * a cache line without waiting for it, but in these short loops the processor waits for many at once.
 */
final class Lookahead {
    private final NoticeCursor cursor = new NoticeCursor();
    private final NoticeFields[] notices = new NoticeFields[Accounts.MOST_LOADED];
    private final int[] accounts = new int[Accounts.MOST_LOADED];
    private final long[] minutes = new long[Accounts.MOST_LOADED];
    private final int[] hashes = new int[Accounts.MOST_LOADED];
    private final int[] numbers = new int[Accounts.MOST_LOADED];
    private final int[] winners = new int[Accounts.MOST_LOADED];
    private final CampaignTable campaigns;
    private final Leases leases;
    private final Outcomes outcomes;
    private int count;
    private int taken;

    /** Keeps the compiler from dropping the reads. */
    @SuppressWarnings("UnusedVariable")
    private long read;

    Lookahead(CampaignTable campaigns, Leases leases, Outcomes outcomes) {
        this.campaigns = campaigns;
        this.leases = leases;
        this.outcomes = outcomes;
        Arrays.setAll(notices, _ -> new NoticeFields(cursor));
    }

    void start(PackedNotices batch) {
        cursor.over(batch);
        count = 0;
        taken = 0;
    }

    /** The next notice, which the batch must have. It is valid until the one after. */
    NoticeFields next() {
        if (taken == count) {
            load();
        }
        return notices[taken++];
    }

    private void load() {
        int wins = 0;
        for (count = 0, taken = 0; count < notices.length && cursor.next(); count++) {
            notices[count].copy(cursor);
            minutes[count] = cursor.stampMillis() / BidSet.MINUTE_MILLIS;
            hashes[count] = BidSet.hash(cursor);
            numbers[count] = (int) cursor.number();
            winners[wins] = cursor.campaign();
            wins += cursor.isLoss() ? 0 : 1;
        }
        BrokerLease lease = null;
        for (int i = 0; i < count; i++) {
            // A broker's batch has few of another's bids.
            lease = lease != null && lease.id() == notices[i].brokerLease()
                    ? lease
                    : leases.get(notices[i].brokerLease());
            accounts[i] = lease == null ? Arena.NONE : lease.newest(notices[i].campaign());
        }
        campaigns.accounts.loadWhole(accounts, 0, count, false);
        read = outcomes.won.load(minutes, hashes, numbers, count)
                + outcomes.lost.load(minutes, hashes, numbers, count)
                + loadBooks(wins);
    }

    /** A win also needs its campaign's id, and its day's figures by exchange. */
    private long loadBooks(int wins) {
        var books = new CampaignBook[wins];
        int found = 0;
        for (int i = 0; i < wins; i++) {
            CampaignBook book = campaigns.get(winners[i]);
            if (book != null) {
                books[found++] = book;
            }
        }
        long sum = 0;
        for (int i = 0; i < found; i++) {
            sum += books[i].id.length() + books[i].today().epochDay();
        }
        for (int i = 0; i < found; i++) {
            sum += books[i].today().totals.touch() + books[i].today().lastStampMillis;
        }
        return sum;
    }
}
