package org.tamberlane.books.pacing;

import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.Day;
import org.tamberlane.books.state.LedgerAccount;
import org.tamberlane.books.state.Timeline;
import org.tamberlane.escrow.Windows;

/**
 * Keeps bids in long billing windows from tying up the money that a campaign could spend on prompt inventory. They may
 * hold what that will not need today, and a little in any case. See journal/billing-windows.md.
 */
public final class LongHolds {
    /** Of the day's money. All of it may be lost to the day. */
    private static final double LEAST_SHARE = 0.03;
    /** The rest of the day may bring so many times the present traffic. */
    private static final double MARGIN = 2;

    /** Until its first prompt bids can have been reported, a campaign that has just opened is taken to have some. */
    private static final long OPENING_MILLIS = 6_000;
    /** So many long bids need not wait for that. */
    private static final int OPENING_BIDS = 200;

    private final WinEstimator estimator;

    public LongHolds(WinEstimator estimator) {
        this.estimator = estimator;
    }

    /** How much more a campaign's long windows may hold. */
    public long roomNanoUsd(CampaignBook book, Timeline timeline) {
        Day today = book.today();
        double unspent = (double) (book.budget().grantableNanoUsd() + today.heldNanoUsd());
        long millisLeft = Math.min(today.endMillis(), book.terms().endMillis()) - timeline.wallMillis();
        double forPrompt =
                promptRequestsWait(book) ? unspent : MARGIN * estimator.promptCostPerMilli(book) * (double) millisLeft;

        double least =
                Math.max((double) book.terms().bidNanoUsd(), LEAST_SHARE * (unspent + (double) today.chargedNanoUsd()));
        boolean isOpening = Math.abs(timeline.wallMillis() - today.replannedMillis()) < OPENING_MILLIS;
        if (forPrompt <= 0 && !isOpening) {
            return Long.MAX_VALUE;
        }
        double most = Math.min(
                unspent - forPrompt,
                isOpening ? (double) OPENING_BIDS * (double) book.terms().bidNanoUsd() : unspent);
        return Math.max(0, (long) Math.max(least, most) - book.heldLongNanoUsd(today));
    }

    /** In how many billing windows a campaign's holders keep money ready. */
    static int windowsInUse(CampaignBook book) {
        if (!book.mayHaveLongAccounts()) {
            return 1;
        }
        return 1
                + (int) book.accounts().stream()
                        .filter(account -> account.window() != Windows.ORDINARY && account.isCurrent())
                        .mapToInt(LedgerAccount::window)
                        .distinct()
                        .count();
    }

    private static boolean promptRequestsWait(CampaignBook book) {
        return book.accounts().stream()
                .anyMatch(account -> account.window() == Windows.ORDINARY
                        && account.isCurrent()
                        && account.isUrgent()
                        && account.unmetNanoUsd() > 0);
    }
}
