package org.tamberlane.escrow.lease;

import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.Feed;
import org.tamberlane.escrow.message.Grant;
import org.tamberlane.escrow.message.LeaseMessage.Opened;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.LeaseMessage.Reply;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.message.PermitTerms;
import org.tamberlane.escrow.message.Report;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.message.Totals;
import org.tamberlane.escrow.table.Rows;

/**
 * The holder's end of a lease, at a broker and at a bidder: an account for each open campaign, the renewals that
 * report them, and the permit. Times are the holder's monotonic clock.
 */
public abstract class Holder<A extends HeldAccount> {
    private static final long RENEW_NANOS = 100 * Terms.NANOS_PER_MILLI;

    /** Renewals overlap, each repeating the last. One with more reports than this waits for its reply instead. */
    protected static final int LARGE_RENEWAL = 200;

    private static final long LARGE_RETRY_NANOS = 500 * Terms.NANOS_PER_MILLI;

    private static final int MOST_RETRY_STEPS = 3;
    private static final int REMEMBERED_RENEWALS = 256;
    /** A permit that was not extended still seems to vary, with the renewal's time on the way. */
    private static final long LEAST_PROGRESS_NANOS = RENEW_NANOS / 2;

    public final HeldAccounts<A> accounts;

    protected final Feed<Listing> listings;

    private final int shard;
    private final long lease;
    private final long key;
    private final long longestPermitNanos;
    private final Unacknowledged reports = new Unacknowledged();
    private final OldWindowUse oldWindowUse = new OldWindowUse();
    private final Long2LongAVLTreeMap askedNanosBySequence = new Long2LongAVLTreeMap();

    private long sequence;
    private long lastReply;
    private long awaitedRenewal;
    private long askedNanos;
    private int largeUnanswered;
    private boolean reportsLeftOver;
    private boolean hurried;
    /** The pages so far of a run of listings. Part of a run may leave out a recall that a later listing replaced. */
    private final List<Listing> pagedListings = new ArrayList<>();

    private boolean listingsLeftOver;
    private boolean closing;
    private int fleetBidders;

    /** The campaigns from this one on have standing bids for a fleet of another size. */
    private int restoodCampaigns = Integer.MAX_VALUE;

    private PermitTerms permit = new PermitTerms(0, 0);
    private long permitAskedNanos;
    private long permitUntilNanos;
    private long stampMillis;
    private long progressNanos;
    private long repliedNanos;
    private Stops stops = Stops.NONE;
    private LedgerTerms terms = LedgerTerms.UNKNOWN;

    /** @param listings the caller's, which it must {@link #list} as it adds them */
    protected Holder(
            Opened opened,
            Feed<Listing> listings,
            Rows rows,
            HeldAccounts.View<A> view,
            long longestPermitMillis,
            long nowNanos) {
        this.accounts = new HeldAccounts<>(rows, view);
        this.listings = listings;
        this.longestPermitNanos = longestPermitMillis * Terms.NANOS_PER_MILLI;
        this.key = opened.nonce();
        this.shard = opened.shard();
        this.lease = opened.lease();
        this.askedNanos = nowNanos - RENEW_NANOS;
        this.permitUntilNanos = nowNanos;
        this.permitAskedNanos = nowNanos;
        this.progressNanos = nowNanos;
        this.repliedNanos = nowNanos;
    }

    /** An account was opened or relisted, which changed what each bidder keeps ready by so much. */
    protected abstract void onListed(A account, Listing listing, long moreStandingNanoUsd, long nowNanos);

    protected abstract void onRecalled(A account, long nowNanos);

    protected abstract void onGranted(A account, long moreNanoUsd, long nowNanos);

    /** The ledger repeats old grants after a snapshot. A broker may grant ahead of a listing, or before one is replaced. */
    protected void onUnknownGrant(Grant grant) {}

    /** For an account in a long window. Only the bidders that have such traffic keep any, so they must ask for it. */
    protected int mostLongStandingBids() {
        return 0;
    }

    /** A recalled account has settled, and its row is free. */
    protected void onRemoved(int row) {}

    public final boolean isRenewalDue(long nowNanos) {
        return (hasMoreToSend() && lastReply == sequence)
                || nowNanos - askedNanos >= Math.max(RENEW_NANOS, LARGE_RETRY_NANOS * largeUnanswered);
    }

    /** Makes the next renewal due as soon as the last is answered. */
    protected final void hurry() {
        hurried = true;
    }

    /** Whether the next renewal is due as soon as the last is answered. */
    public final boolean hasMoreToSend() {
        return reportsLeftOver || listingsLeftOver || hurried;
    }

    /** The grantor has a new leader, which will never answer what the last one was sent. */
    public final void onGrantorChanged() {
        largeUnanswered = 0;
    }

    /**
     * @param room for reports, though it repeats all that are unacknowledged. The rest follow once it is answered.
     * @param bidders how many it lends to
     */
    protected final Renewal renew(boolean mayClose, int room, int bidders, boolean wantsStanding, long nowNanos) {
        sequence++;
        hurried = false;
        askedNanos = nowNanos;
        askedNanosBySequence.put(sequence, nowNanos);
        askedNanosBySequence.remove(sequence - REMEMBERED_RENEWALS);
        List<Report> changed = reports.send(sequence, room, row -> oldWindowUse.report(accounts.at(row), sequence));
        if (changed.size() > LARGE_RENEWAL || lastReply == 0 || listingsLeftOver) {
            // Each repeat waits longer, or a grantor that is only slow would be buried in copies.
            largeUnanswered = Math.min(largeUnanswered + 1, MOST_RETRY_STEPS);
        }
        reportsLeftOver = reports.unsent() > 0;
        awaitedRenewal = reports.hasAwaited() ? sequence + 1 : awaitedRenewal;
        // Closing returns whatever is not reported as used, so it must wait for the last report.
        boolean closes = mayClose && !reportsLeftOver;
        return new Renewal(
                shard,
                lease,
                sequence,
                lastReply,
                listingsSeen(),
                closes,
                Renewal.NO_WATERMARK,
                changed,
                key,
                bidders,
                wantsStanding,
                fleetBidders);
    }

    /**
     * Applies a reply's grants and permit, unless a newer reply came first, or its page would skip listings, which no later
     * one repeats. The caller must {@link #list} the {@link #takeListings listings} before anything bids under the new permit.
     */
    public final boolean accept(Reply reply, long nowNanos) {
        if (reply.lease() != lease
                || !askedNanosBySequence.containsKey(reply.sequence())
                || reply.listingsAfter() > listingsSeen()) {
            return false;
        }
        lastReply = reply.sequence();
        repliedNanos = nowNanos;
        largeUnanswered = lastReply == sequence ? 0 : Math.min(largeUnanswered, 1);
        long asked = askedNanosBySequence.get(lastReply);
        askedNanosBySequence.headMap(lastReply + 1).clear();
        for (Grant grant : reply.grants()) {
            A account = accounts.find(grant.campaign(), grant.generation());
            if (account == null) {
                onUnknownGrant(grant);
            } else {
                take(account, grant, nowNanos);
            }
        }
        oldWindowUse.acknowledge(lastReply, row -> queue(accounts.at(row), true));
        reports.acknowledge(lastReply, this::removeIfSettled);
        hearOfFleet(reply.bidders());
        long lastPaged = lastPagedListing();
        for (Listing listing : reply.listings()) {
            if (listing.sequence() > lastPaged) {
                pagedListings.add(listing);
            }
        }
        listingsLeftOver = reply.moreListings();
        if (listingsLeftOver) {
            progressNanos = nowNanos;
        } else {
            acceptPermit(reply, asked, nowNanos);
        }
        return true;
    }

    /** The listings that the replies so far have brought, or none until the last page is in. */
    public final List<Listing> takeListings() {
        if (listingsLeftOver) {
            return List.of();
        }
        List<Listing> whole = List.copyOf(pagedListings);
        pagedListings.clear();
        return whole;
    }

    /** Applies a campaign's latest listing: recalls the generation that it replaces, and opens the new one. */
    public final void list(Listing listing, long nowNanos) {
        if (closing) {
            return;
        }
        for (int i = 0; i < accounts.longWindows.size(); i++) {
            relist(listing, accounts.longWindows.getInt(i), nowNanos);
        }
        relist(listing, Windows.ORDINARY, nowNanos);
        openAccount(listing, Windows.ORDINARY, nowNanos);
    }

    /** Opens the listing's account in a window, unless it has one. A long window's is opened only once it is wanted. */
    protected final void openAccount(Listing listing, int window, long nowNanos) {
        if (!closing && listing.open() && accounts.current(listing.campaign(), window) == null) {
            apply(listing, accounts.addCurrent(listing.campaign(), listing.generation(window)), nowNanos);
        }
    }

    private void relist(Listing listing, int window, long nowNanos) {
        A account = accounts.current(listing.campaign(), window);
        if (account != null && !listing.isCurrent(account.generation())) {
            accounts.replace(account);
            recall(account, nowNanos);
        } else if (account != null) {
            apply(listing, account, nowNanos);
        }
    }

    private void apply(Listing listing, A account, long nowNanos) {
        int standingBids = listing.standing().bidsAt(fleetBidders);
        long standingBefore = account.standingNanoUsd();
        account.set(HeldAccount.BID, listing.grossNanoUsd());
        account.set(
                HeldAccount.STANDING_BIDS,
                account.window() == Windows.ORDINARY ? standingBids : Math.min(standingBids, mostLongStandingBids()));
        account.mark(HeldAccount.SCARCE, listing.scarce());
        onListed(account, listing, account.standingNanoUsd() - standingBefore, nowNanos);
    }

    /** Opens a new lease's accounts for these campaigns, unless it has them. */
    public final void listRange(int fromCampaign, int toCampaign, long nowNanos) {
        for (int campaign = fromCampaign; campaign < toCampaign; campaign++) {
            Listing listing = listings.get(campaign);
            if (listing != null && accounts.current(campaign) == null) {
                list(listing, nowNanos);
            }
        }
    }

    /** Zero says nothing. */
    protected final void hearOfFleet(int bidders) {
        if (bidders > 0 && bidders != fleetBidders) {
            fleetBidders = bidders;
            restoodCampaigns = accounts.size() == 0 ? Integer.MAX_VALUE : 0;
        }
    }

    /** Brings the standing bids of up to so many more campaigns in line with the size of the fleet. */
    protected final void restand(int most, long nowNanos) {
        for (int left = most; left > 0 && restoodCampaigns < listings.campaignCount(); left--) {
            Listing listing = listings.get(restoodCampaigns);
            A account = accounts.current(restoodCampaigns++);
            if (listing != null
                    && account != null
                    && account.standingBids() != listing.standing().bidsAt(fleetBidders)) {
                list(listing, nowNanos);
            }
        }
        if (restoodCampaigns >= listings.campaignCount()) {
            restoodCampaigns = Integer.MAX_VALUE;
        }
    }

    /** Recalls every account, ahead of closing the lease. That returns the rest, so only used money is reported. */
    public final void recallAll(long nowNanos) {
        // A grantor that has had no permit to give can still take the money back.
        progressNanos = closing ? progressNanos : repliedNanos;
        closing = true;
        oldWindowUse.forgetAll();
        reports.forget(row -> accounts.at(row).get(Totals.USED) == 0);
        for (int row = 0; row < accounts.size(); row++) {
            A account = accounts.at(row);
            if (account.is(HeldAccount.OPEN) && !account.is(HeldAccount.RECALLED)) {
                recall(account, nowNanos);
            }
        }
    }

    /** Puts an account's totals in every renewal until one of those is acknowledged. */
    protected final void report(A account) {
        if (!closing) {
            queue(account, account.is(HeldAccount.URGENT) || account.get(Totals.USED) != 0);
        }
    }

    /** The same, if it has used money that no report has had. */
    protected final void reportUse(A account) {
        if (account.unreportedNanoUsd() != 0) {
            queue(account, true);
        }
    }

    /** Takes a grant whose listing must have come by now. If its generation never opened here, it all goes back. */
    protected final void takeOrReturn(Grant grant, long nowNanos) {
        if (closing || grant.grantedNanoUsd() == 0) {
            return;
        }
        A account = accounts.find(grant.campaign(), grant.generation());
        if (account == null) {
            account = accounts.addReplaced(grant.campaign(), grant.generation());
            account.mark(HeldAccount.RECALLED, true);
        }
        take(account, grant, nowNanos);
    }

    /** How many bidders the ledger last counted in the whole fleet, or zero. */
    public final int fleetBidders() {
        return fleetBidders;
    }

    /** Waits for an answer to every report that is queued now. */
    protected final void awaitReports() {
        reports.awaitUnsent();
        awaitedRenewal = sequence + 1;
    }

    protected final boolean awaitsReports() {
        return lastReply < awaitedRenewal;
    }

    public final long lease() {
        return lease;
    }

    public final boolean isClosing() {
        return closing;
    }

    /** As the last reply gave them. */
    public final PermitTerms permitTerms() {
        return permit;
    }

    /** When the renewal was sent that brought the permit. */
    public final long permitAskedNanos() {
        return permitAskedNanos;
    }

    public final long permitUntilNanos() {
        return permitUntilNanos;
    }

    public final long stampMillis() {
        return stampMillis;
    }

    /** The stamp of a bid made now, which is ahead of the permit's for some seconds after the win window changes. */
    public final long bidStampMillis() {
        return Math.max(stampMillis, terms.windowFromMillis());
    }

    public final Stops stops() {
        return stops;
    }

    public final LedgerTerms terms() {
        return terms;
    }

    /** How long ago this lease last brought a longer permit or a page of listings, or was opened, or last had a reply before it was recalled. */
    public final long silenceNanos(long nowNanos) {
        return nowNanos - progressNanos;
    }

    /** How long the oldest renewal without a reply has waited. */
    public final long unansweredNanos(long nowNanos) {
        return askedNanosBySequence.isEmpty()
                ? 0
                : nowNanos - askedNanosBySequence.get(askedNanosBySequence.firstLongKey());
    }

    private void acceptPermit(Reply reply, long asked, long nowNanos) {
        permit = reply.permit();
        if (reply.terms().windowFromMillis() != terms.windowFromMillis()) {
            // Or what was bid under the last window would be reported with later bids, and wait for theirs.
            reportAllUse();
            for (int row = 0; !closing && row < accounts.size(); row++) {
                if (reports.contains(row) && accounts.at(row).get(Totals.USED) != 0) {
                    oldWindowUse.keep(accounts.at(row));
                }
            }
            hurry();
        }
        terms = reply.terms();
        long untilNanos = asked + Math.min(permit.nanos(), longestPermitNanos);
        if (permit.stampMillis() > stampMillis
                || (permit.nanos() > 0 && untilNanos - permitUntilNanos >= LEAST_PROGRESS_NANOS)) {
            progressNanos = nowNanos;
        }
        permitAskedNanos = asked;
        permitUntilNanos = untilNanos;
        stampMillis = Math.max(stampMillis, permit.stampMillis());
        stops = reply.stops();
    }

    private long listingsSeen() {
        return Math.max(listings.lastSequence(), lastPagedListing());
    }

    private long lastPagedListing() {
        return pagedListings.isEmpty() ? 0 : pagedListings.getLast().sequence();
    }

    private void take(A account, Grant grant, long nowNanos) {
        long more = grant.grantedNanoUsd() - account.get(Totals.GRANTED);
        if (more > 0) {
            account.add(Totals.GRANTED, more);
            onGranted(account, more, nowNanos);
        }
        if (account.is(HeldAccount.RECALLED)) {
            // Even for a repeat. Once the account was gone, another would look like money that it had never seen.
            report(account);
        }
    }

    private void recall(A account, long nowNanos) {
        account.mark(HeldAccount.RECALLED, true);
        account.set(Totals.WANTED, account.get(Totals.GRANTED));
        report(account);
        onRecalled(account, nowNanos);
    }

    /** A repeat carries the latest totals too, but does not count: the answer to an earlier message ends the repeats. */
    private void queue(A account, boolean pressing) {
        account.set(HeldAccount.REPORTED_USED, account.get(Totals.USED));
        reports.add(account.row, pressing);
    }

    protected final void reportAllUse() {
        for (int row = 0; row < accounts.size(); row++) {
            reportUse(accounts.at(row));
        }
    }

    private void removeIfSettled(int row) {
        oldWindowUse.forget(row);
        A account = accounts.at(row);
        if (!closing && account.is(HeldAccount.RECALLED) && account.unspentNanoUsd() == 0) {
            accounts.remove(account);
            onRemoved(row);
        }
    }
}
