package org.tamberlane.escrow.lease;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Feed;
import org.tamberlane.escrow.message.Grant;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.message.Message.Renewal;
import org.tamberlane.escrow.message.Message.Reply;
import org.tamberlane.escrow.message.PermitTerms;
import org.tamberlane.escrow.message.Report;
import org.tamberlane.escrow.message.Stops;

/**
 * The grantor's end of a lease, at the ledger and at a broker. Times are the grantor's own: ledger time, or a
 * broker's monotonic clock. Accounts keep the order in which they were opened, so replicas stay identical.
 */
public final class Lease<A extends Account> {
    /** What a renewal calls for. */
    public enum Outcome {
        /** A newer renewal came first: say nothing. */
        OUTDATED,
        /** Grant, then {@link #reply}. */
        RENEWED,
        /** The lease is over: say so. */
        ENDED
    }

    private final long id;
    private final long key;
    private final Long2ObjectLinkedOpenHashMap<A> accounts = new Long2ObjectLinkedOpenHashMap<>();
    private final Changes<A> grants = new Changes<>(Integer.MAX_VALUE);
    private long sequence;
    private long renewedMillis;
    private long newestStampMillis;
    private boolean ended;

    public Lease(long id, long key, long nowMillis) {
        this(id, key, nowMillis, 0, 0, false);
    }

    /** A lease from a snapshot. Its accounts follow through {@link #restore}. */
    public Lease(long id, long key, long renewedMillis, long sequence, long newestStampMillis, boolean ended) {
        this.id = id;
        this.key = key;
        this.renewedMillis = renewedMillis;
        this.sequence = sequence;
        this.newestStampMillis = newestStampMillis;
        this.ended = ended;
    }

    /** Adds an account from a snapshot. Its grant is sent again, in case the holder never heard it. */
    public void restore(A account) {
        accounts.put(Account.key(account.campaign, account.generation), account);
        if (!ended) {
            grants.add(account);
        }
    }

    public Outcome renew(Renewal renewal, long nowMillis, Grantor<A> grantor) {
        if (ended) {
            return Outcome.ENDED;
        }
        if (renewal.sequence() <= sequence) {
            return Outcome.OUTDATED;
        }
        grants.acknowledge(Math.min(renewal.lastReply(), sequence), account -> {});
        sequence = renewal.sequence();
        renewedMillis = nowMillis;
        for (Report report : renewal.reports()) {
            if (!merge(report, grantor)) {
                expire(grantor);
                return Outcome.ENDED;
            }
        }
        if (renewal.closing()) {
            end(grantor, false);
            return Outcome.ENDED;
        }
        return Outcome.RENEWED;
    }

    /** Adds to an account's grant. The caller has set that money aside, and stays within what is wanted. */
    public void grant(A account, long moreNanoUsd) {
        if (ended || moreNanoUsd <= 0 || moreNanoUsd > account.unmetNanoUsd()) {
            throw new IllegalArgumentException("lease " + id + " does not want a grant of " + moreNanoUsd);
        }
        account.grantedNanoUsd += moreNanoUsd;
        grants.add(account);
    }

    /** The answer to a renewal that was just accepted. */
    public Reply reply(
            Renewal renewal,
            PermitTerms permit,
            boolean leaving,
            Stops stops,
            Feed<Listing> listings,
            LedgerTerms terms) {
        newestStampMillis = Math.max(newestStampMillis, Math.max(permit.stampMillis(), terms.windowFromMillis()));
        List<Listing> page = listings.page(renewal.listingsSeen(), Reply.MOST_LISTINGS, _ -> 1);
        return new Reply(
                renewal.shard(),
                id,
                renewal.sequence(),
                permit,
                leaving,
                stops,
                grants.send(
                        renewal.sequence(),
                        Integer.MAX_VALUE,
                        each -> new Grant(each.campaign, each.generation, each.grantedNanoUsd)),
                page,
                !page.isEmpty() && page.getLast().sequence() < listings.lastSequence(),
                terms);
    }

    public boolean isOverdue(long nowMillis) {
        return !ended && nowMillis - renewedMillis >= Terms.LEASE_MILLIS;
    }

    /** Ends the lease without the holder's word, so all that it still had counts as used. */
    public void expire(Grantor<A> grantor) {
        end(grantor, true);
    }

    public @Nullable A account(int campaign, int generation) {
        return accounts.get(Account.key(campaign, generation));
    }

    /** Forgets a settled account. Its generation or this lease must be over, or a repeated report would reopen it. */
    public void remove(A account) {
        accounts.remove(Account.key(account.campaign, account.generation));
    }

    public Collection<A> accounts() {
        return Collections.unmodifiableCollection(accounts.values());
    }

    public long id() {
        return id;
    }

    /** What its holder shows in each renewal. The grantor checks it before it calls {@link #renew}. */
    public long key() {
        return key;
    }

    public long sequence() {
        return sequence;
    }

    public long renewedMillis() {
        return renewedMillis;
    }

    /** The newest stamp that the holder may have bid under. */
    public long newestStampMillis() {
        return newestStampMillis;
    }

    public boolean hasEnded() {
        return ended;
    }

    /** Returns false for totals that no working holder could send. */
    private boolean merge(Report report, Grantor<A> grantor) {
        A account = account(report.campaign(), report.generation());
        if (account == null) {
            account = grantor.open(this, report.campaign(), report.generation());
            if (account == null) {
                return true;
            }
            accounts.put(Account.key(account.campaign, account.generation), account);
        }
        long used = report.usedNanoUsd() - account.usedNanoUsd;
        long returned = report.returnedNanoUsd() - account.returnedNanoUsd;
        if (used < 0 || returned < 0 || used > account.unspentNanoUsd() || returned > account.unspentNanoUsd() - used) {
            return false;
        }
        if (used > 0
                || returned > 0
                || report.wantedNanoUsd() != account.wantedNanoUsd
                || report.urgent() != account.urgent) {
            account.urgent = report.urgent();
            account.delaySeconds = report.delaySeconds();
            account.forfeitedNanoUsd = report.forfeitedNanoUsd();
            account.usedStampMillis = Math.min(report.usedStampMillis(), newestStampMillis);
            update(account, used, returned, report.wantedNanoUsd(), grantor);
        }
        return true;
    }

    private void end(Grantor<A> grantor, boolean restIsUsed) {
        ended = true;
        for (A account : List.copyOf(accounts.values())) {
            long rest = account.unspentNanoUsd();
            account.usedStampMillis = newestStampMillis;
            update(account, restIsUsed ? rest : 0, restIsUsed ? 0 : rest, account.grantedNanoUsd, grantor);
        }
    }

    private void update(A account, long usedNanoUsd, long returnedNanoUsd, long wantedNanoUsd, Grantor<A> grantor) {
        account.usedNanoUsd += usedNanoUsd;
        account.returnedNanoUsd += returnedNanoUsd;
        account.wantedNanoUsd = wantedNanoUsd;
        grantor.reported(this, account, usedNanoUsd, returnedNanoUsd);
    }
}
