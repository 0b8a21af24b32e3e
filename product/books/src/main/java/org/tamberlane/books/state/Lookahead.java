package org.tamberlane.books.state;

import org.tamberlane.books.command.Command;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.tamberlane.escrow.wire.NoticeCursor;
import org.tamberlane.escrow.wire.PackedNotices;

/**
 * Reads what the next notices will change, and changes nothing. Java can't ask for a cache line without waiting for it,
 * but in these short loops the processor waits for many at once.
 */
final class Lookahead {
    private static final PackedNotices NONE = PackedNotices.of(List.of());

private final NoticeCursor notice = new NoticeCursor();
    private final long[] brokerLeases = new long[Accounts.MOST_LOADED];
    private final int[] accounts = new int[Accounts.MOST_LOADED];
    private final long[] minutes = new long[Accounts.MOST_LOADED];
    private final int[] hashes = new int[Accounts.MOST_LOADED];
    private final int[] numbers = new int[Accounts.MOST_LOADED];
    private final int[] winners = new int[Accounts.MOST_LOADED];
    private final CampaignTable campaigns;
    private final Leases leases;
    private final Outcomes outcomes;
    private Iterator<Command> commands = Collections.emptyIterator();
private int ahead;

    /** Keeps the compiler from dropping the reads. */
    @SuppressWarnings("UnusedVariable")
    private long read;

    Lookahead(CampaignTable campaigns, Leases leases, Outcomes outcomes) {
        this.campaigns = campaigns;
        this.leases = leases;
        this.outcomes = outcomes;
    }

    /** Takes an entry. It reads across batches, since each loop waits once for memory however short it is. */
    void start(List<Command> entry) {
        commands = entry.iterator();
        notice.over(NONE);
        ahead = 0;
    }

    /** Call it before each notice is applied. */
    void advance() {
        if (ahead <= 0) {
            load();
        }
        ahead--;
    }

    private void load() {
        int count = 0;
        int wins = 0;
        for (; count < accounts.length && next(); count++) {
            brokerLeases[count] = notice.brokerLease();
            accounts[count] = notice.campaign();
            minutes[count] = notice.stampMillis() / BidSet.MINUTE_MILLIS;
            hashes[count] = BidSet.hash(notice);
            numbers[count] = (int) notice.number();
            winners[wins] = notice.campaign();
            wins += notice.isLoss() ? 0 : 1;
        }
        for (int i = 0; i < count; i++) {
            BrokerLease lease = leases.get(brokerLeases[i]);
            accounts[i] = lease == null ? Arena.NONE : lease.newest(accounts[i]);
        }
        campaigns.accounts.loadWhole(accounts, 0, count, false);
        read = outcomes.won.load(minutes, hashes, numbers, count)
                + outcomes.lost.load(minutes, hashes, numbers, count)
                + loadBooks(wins);
        ahead = count;
    }

    private boolean next() {
        while (!notice.next()) {
            if (!commands.hasNext()) {
                return false;
            }
            if (commands.next() instanceof Command.Settle settle) {
                notice.over(settle.notices().notices());
            }
        }
        return true;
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
