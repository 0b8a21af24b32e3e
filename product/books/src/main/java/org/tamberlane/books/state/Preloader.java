package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.tamberlane.escrow.message.Report;

/**
 * Reads what the books have of a few dozen campaigns into the processor's cache, and changes nothing. Working on one
 * campaign waits for a dozen objects in turn. In these short loops the processor waits for those of many campaigns at
 * once. See journal/ledger-cold-caches.md.
 */
public final class Preloader {
    /** So many campaigns fit in the cache together. */
    public static final int MOST = Accounts.MOST_LOADED;

    private final int[] numbers = new int[MOST];
    private final IntArrayList accounts = new IntArrayList();

    /** Keeps the compiler from dropping the reads. */
    @SuppressWarnings("UnusedVariable")
    private long read;

    /** What {@link CampaignBook#changeCount} reads. */
    public void loadChangeCounts(ShardState state, int[] campaigns, int count) {
        long sum = 0;
        for (CampaignBook book : books(state, campaigns, count)) {
            sum += book.changeCount();
        }
        read = sum;
    }

    /** Their terms, listings, budgets and present days. */
    public void load(ShardState state, int[] campaigns, int count) {
        load(books(state, campaigns, count));
    }

    /** The same, and every lease's accounts of them. */
    public void loadWithAccounts(ShardState state, int[] campaigns, int count) {
        CampaignBook[] books = books(state, campaigns, count);
        load(books);
        long sum = 0;
        for (CampaignBook book : books) {
            sum += book.accounts.elements().length;
        }
        read += sum;
        accounts.clear();
        for (CampaignBook book : books) {
            accounts.addElements(accounts.size(), book.accounts.elements(), 0, book.accounts.size());
        }
        state.campaigns.accounts.load(accounts.elements(), 0, accounts.size());
    }

    /** The campaigns of some reports, and the accounts that the reports are likely to be for. */
    public void loadReported(ShardState state, BrokerLease lease, List<Report> reports) {
        int count = reports.size();
        for (int i = 0; i < count; i++) {
            numbers[i] = reports.get(i).campaign();
        }
        load(state, numbers, count);
        for (int i = 0; i < count; i++) {
            numbers[i] = lease.newest(numbers[i]);
        }
        state.campaigns.accounts.load(numbers, 0, count);
    }

    /** A number that no campaign has is passed over. */
    private static CampaignBook[] books(ShardState state, int[] campaigns, int count) {
        var books = new CampaignBook[count];
        int found = 0;
        for (int i = 0; i < count; i++) {
            CampaignBook book = state.campaigns.get(campaigns[i]);
            if (book != null) {
                books[found++] = book;
            }
        }
        return found == count ? books : Arrays.copyOf(books, found);
    }

    private void load(CampaignBook[] books) {
        long sum = 0;
        for (CampaignBook book : books) {
            sum += book.number()
                    + book.terms.bidNanoUsd()
                    + book.budget.lifetimeCarries
                    + book.sums.rows.load(book.row);
        }
        for (CampaignBook book : books) {
            sum += book.days.last().epochDay() + book.groups().size();
        }
        for (CampaignBook book : books) {
            sum += book.sums.rows.load(book.today().row());
        }
        read = sum;
    }
}
