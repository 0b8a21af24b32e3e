package org.tamberlane.books.pacing;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.books.command.Allotment;
import org.tamberlane.books.state.BrokerLease;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.CampaignTerms;
import org.tamberlane.books.state.Day;
import org.tamberlane.books.state.LedgerAccount;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.escrow.message.Message.Renewal;
import org.tamberlane.escrow.message.Report;

/**
 * Meets wants in the order in which they come. An {@code asap} campaign gets all that its budgets allow. An {@code
 * even} one gets as much as keeps its expected spend on a straight line to the end of its day.
 */
public final class PlainPacer implements Pacer {
    /** How often the wants that were refused are looked at again. */
    private static final long SWEEP_MILLIS = 400;

    /** The line starts this far ahead, and so leaves the same time at the end for the last bids to settle. */
    private static final long LEAD_MILLIS = 600_000;

    private static final long LEAD_BIDS = 20;

    /** The share of bid money that gets charged is taken to be one until about this many bids are known. */
    private static final long PRIOR_BIDS = 5;

    private final Long2LongOpenHashMap nextSweepByLease = new Long2LongOpenHashMap();

    @Override
    public List<Allotment> propose(ShardState state, BrokerLease lease, Renewal renewal) {
        long wallMillis = state.timeline().wallMillis();
        List<Allotment> allotments = new ArrayList<>();
        for (Report report : renewal.reports()) {
            CampaignBook book = state.campaign(report.campaign());
            LedgerAccount account = lease.account(report.campaign(), report.generation());
            long granted = account == null ? 0 : account.grantedNanos;
            if (book != null && book.listing().generation() == report.generation()) {
                allot(book, granted, report.wantedNanos(), wallMillis, allotments);
            }
        }
        long now = state.timeline().ledgerMillis();
        if (now >= nextSweepByLease.get(lease.id())) {
            nextSweepByLease.keySet().removeIf((long id) -> state.lease(id) == null);
            nextSweepByLease.put(lease.id(), now + SWEEP_MILLIS);
            for (LedgerAccount account : lease.wanting()) {
                if (account.isCurrent()) {
                    allot(account.book(), account.grantedNanos, account.wantedNanos, wallMillis, allotments);
                }
            }
        }
        return allotments;
    }

    private static void allot(
            CampaignBook book, long grantedNanos, long wantedNanos, long wallMillis, List<Allotment> allotments) {
        Day day = book.today();
        long least = Math.min(wantedNanos - grantedNanos, book.terms().bidNanos());
        if (least <= 0 || book.freeNanos(day) < least) {
            return;
        }
        long room = book.terms().pacing() == Campaign.Pacing.ASAP ? day.budgetNanos() : evenRoomNanos(book, wallMillis);
        if (room >= least) {
            long bid = book.terms().bidNanos();
            long bids = Math.min(room, book.freeNanos(day)) / bid / Math.max(1, book.accounts().size());
            long share = book.accounts().size() < 2 ? 0 : Math.max(1, bids) * bid;
            allotments.add(new Allotment(
                    book.number(), book.listing().generation(), grantedNanos + share, day.committedNanos() + room));
        }
    }

    /** An estimate, in floating point, of how much more may be leased without getting ahead of the line. */
    private static long evenRoomNanos(CampaignBook book, long wallMillis) {
        Day day = book.today();
        CampaignTerms terms = book.terms();
        long target =
                Math.min(day.budgetNanos(), terms.totalNanos() - (book.lifetimeChargedNanos() - day.chargedNanos()));
        long span = Math.min(day.endMillis(), terms.endMillis()) - day.replannedMillis();
        double elapsed = (double) (wallMillis + LEAD_MILLIS - day.replannedMillis()) / Math.max(1, span);
        if (elapsed >= 1) {
            return day.budgetNanos();
        }
        long from = day.chargedWhenReplannedNanos();
        double planned = from + (target - from) * elapsed + (double) LEAD_BIDS * terms.bidNanos();
        double prior = (double) PRIOR_BIDS * terms.bidNanos();
        double chargedShare = (day.chargedNanos() + prior) / (Math.max(day.usedNanos(), day.resolvedNanos()) + prior);
        double room = (planned - day.chargedNanos()) / Math.min(1, chargedShare);
        for (LedgerAccount account : book.accounts()) {
            room -= account.isCurrent() ? (double) account.leasedNanos() : 0;
        }
        return Math.min(day.budgetNanos(), (long) room);
    }
}
