package org.tamberlane.escrow.lease;

import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Grant;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.message.Message.Renewal;
import org.tamberlane.escrow.message.Message.Reply;
import org.tamberlane.escrow.message.PermitTerms;
import org.tamberlane.escrow.message.Report;
import org.tamberlane.escrow.message.Stops;

/**
 * The holder's end of a lease, at a broker and at a bidder: an account for each open campaign, the renewals that
 * report them, and the permit. Times are the holder's monotonic clock.
 */
public abstract class Holder<A extends HeldAccount> {
    private static final long RENEW_NANOS = 100 * Terms.NANOS_PER_MILLI;

    /** Renewals overlap, each repeating the last. One with more reports than this waits for its reply instead. */
    private static final int LARGE_RENEWAL = 200;

    private static final long LARGE_RETRY_NANOS = 500 * Terms.NANOS_PER_MILLI;
    private static final int MOST_WITH_IDLE = 4_000;
    private static final int MOST_RETRY_STEPS = 3;
    private static final int REMEMBERED_RENEWALS = 256;
    /** A permit that was not extended still seems to vary, with the renewal's time on the way. */
    private static final long LEAST_PROGRESS_NANOS = RENEW_NANOS / 2;

    private final int shard;
    private final long lease;
    private final long key;
    private final int mostReports;
    private final long longestPermitNanos;
    private final Long2ObjectLinkedOpenHashMap<A> accounts = new Long2ObjectLinkedOpenHashMap<>();
    private final List<@Nullable A> currentByCampaign = new ArrayList<>();
    private final Changes<A> reports = new Changes<>(MOST_WITH_IDLE);
    private final Long2LongAVLTreeMap askedNanosBySequence = new Long2LongAVLTreeMap();

    private long sequence;
    private long lastReply;
    private long askedNanos;
    private int largeUnanswered;
    private boolean reportsLeftOver;
    private boolean hurried;
    /** The pages so far of a run of listings. Part of a run may leave out a recall that a later listing replaced. */
    private final List<Listing> pagedListings = new ArrayList<>();

    private boolean listingsLeftOver;
    private boolean closing;
    private PermitTerms permit = new PermitTerms(0, 0);
    private long permitAskedNanos;
    private long permitUntilNanos;
    private long stampMillis;
    private long progressNanos;
    private Stops stops = Stops.NONE;
    private LedgerTerms terms = LedgerTerms.UNKNOWN;

    /** @param mostReports in one renewal; the rest follow as soon as it is answered */
    protected Holder(int shard, long lease, long key, int mostReports, long longestPermitMillis, long nowNanos) {
        this.longestPermitNanos = longestPermitMillis * Terms.NANOS_PER_MILLI;
        this.key = key;
        this.mostReports = mostReports;
        this.shard = shard;
        this.lease = lease;
        this.askedNanos = nowNanos - RENEW_NANOS;
        this.permitUntilNanos = nowNanos;
        this.permitAskedNanos = nowNanos;
        this.progressNanos = nowNanos;
    }

    /** Opens this role's account for a generation. */
    protected abstract A open(Listing listing, long nowNanos);

    /** An account was opened, relisted or recalled. */
    protected abstract void onListed(A account, long nowNanos);

    protected abstract void onGranted(A account, long moreNanoUsd, long nowNanos);

    /** How many bidders it lends to. */
    protected int bidders() {
        return 0;
    }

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

    public final Renewal renew(long listingsApplied, boolean mayClose, long nowNanos) {
        return renew(listingsApplied, mayClose, mostReports, nowNanos);
    }

    /** @param room for reports, though it repeats all that are unacknowledged */
    public final Renewal renew(long listingsApplied, boolean mayClose, int room, long nowNanos) {
        sequence++;
        hurried = false;
        askedNanos = nowNanos;
        askedNanosBySequence.put(sequence, nowNanos);
        askedNanosBySequence.remove(sequence - REMEMBERED_RENEWALS);
        List<Report> changed = reports.send(
                sequence,
                Math.min(mostReports, room),
                each -> new Report(
                        each.campaign,
                        each.generation,
                        each.usedNanoUsd,
                        each.returnedNanoUsd,
                        each.wantedNanoUsd,
                        each.urgent,
                        each.usedStampMillis,
                        each.forfeitedNanoUsd,
                        Math.max(0, each.delaySeconds)));
        if (changed.size() > LARGE_RENEWAL || lastReply == 0 || listingsLeftOver) {
            // Each repeat waits longer, or a grantor that is only slow would be buried in copies.
            largeUnanswered = Math.min(largeUnanswered + 1, MOST_RETRY_STEPS);
        }
        reportsLeftOver = changed.size() < reports.size();
        // Closing returns whatever is not reported as used, so it must wait for the last report.
        boolean closes = mayClose && !reportsLeftOver;
        long listingsSeen = Math.max(listingsApplied, lastPagedListing());
        return new Renewal(
                shard, lease, sequence, lastReply, listingsSeen, closes, Renewal.NO_WATERMARK, changed, key, bidders());
    }

    /**
     * Applies a reply's grants and permit, unless a newer reply came first. The caller must {@link #list} the
     * {@link #takeListings listings} before anything bids under the new permit.
     */
    public final boolean accept(Reply reply, long nowNanos) {
        if (reply.lease() != lease || !askedNanosBySequence.containsKey(reply.sequence())) {
            return false;
        }
        lastReply = reply.sequence();
        largeUnanswered = lastReply == sequence ? 0 : Math.min(largeUnanswered, 1);
        long asked = askedNanosBySequence.get(lastReply);
        askedNanosBySequence.headMap(lastReply + 1).clear();
        for (Grant grant : reply.grants()) {
            A account = accounts.get(Account.key(grant.campaign(), grant.generation()));
            if (account != null && grant.grantedNanoUsd() - account.grantedNanoUsd > 0) {
                long more = grant.grantedNanoUsd() - account.grantedNanoUsd;
                account.grantedNanoUsd = grant.grantedNanoUsd();
                onGranted(account, more, nowNanos);
            }
        }
        reports.acknowledge(lastReply, account -> {
            if (account.isRecalled() && account.unspentNanoUsd() == 0) {
                accounts.remove(Account.key(account.campaign, account.generation), account);
            }
        });
        long lastPaged = lastPagedListing();
        reply.listings().stream()
                .filter(listing -> listing.sequence() > lastPaged)
                .forEach(pagedListings::add);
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
        List<Listing> listings = List.copyOf(pagedListings);
        pagedListings.clear();
        return listings;
    }

    /** Applies a campaign's latest listing: recalls the generation that it replaces, and opens the new one. */
    public final void list(Listing listing, long nowNanos) {
        A account = current(listing.campaign());
        if (account != null && account.generation != listing.generation()) {
            recall(account, nowNanos);
            account = null;
        }
        if (account == null) {
            if (!listing.open()) {
                return;
            }
            account = open(listing, nowNanos);
            accounts.put(Account.key(account.campaign, account.generation), account);
            while (currentByCampaign.size() <= account.campaign) {
                currentByCampaign.add(null);
            }
            currentByCampaign.set(account.campaign, account);
        }
        account.relist(listing);
        onListed(account, nowNanos);
    }

    /** Recalls every account, ahead of closing the lease. That returns the rest, so only used money is reported. */
    public final void recallAll(long nowNanos) {
        closing = true;
        reports.retain(account -> account.usedNanoUsd != 0);
        for (int campaign = 0; campaign < currentByCampaign.size(); campaign++) {
            A account = current(campaign);
            if (account != null) {
                recall(account, nowNanos);
            }
        }
    }

    /** Puts an account's totals in every renewal until one of those is acknowledged. */
    public final void report(A account) {
        if (!closing || account.usedNanoUsd != 0) {
            reports.add(account);
        }
    }

    /** The account of a campaign's current generation, if that is open. */
    public final @Nullable A current(int campaign) {
        return campaign < currentByCampaign.size() ? currentByCampaign.get(campaign) : null;
    }

    /** Current accounts, and recalled ones that are not yet settled. */
    public final Collection<A> accounts() {
        return Collections.unmodifiableCollection(accounts.values());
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

    /** How long ago this lease last brought a longer permit or a page of listings, or was opened. */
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

    private long lastPagedListing() {
        return pagedListings.isEmpty() ? 0 : pagedListings.getLast().sequence();
    }

    private void recall(A account, long nowNanos) {
        currentByCampaign.set(account.campaign, null);
        account.recall();
        report(account);
        onListed(account, nowNanos);
    }
}
