package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.math.BigInteger;
import java.util.Collection;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.lease.Lease;
import org.tamberlane.escrow.message.Message.Renewal;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** A broker's lease on this shard. It is kept after it ends, until its accounts have settled. */
public final class BrokerLease {
    final Lease<LedgerAccount> lease;
    private final String holder;
    private final String region;

    /** Kept by its accounts. */
    final WideSum heldNanoUsd = new WideSum();

    private @Nullable LedgerAccount[] newestByCampaign = {};

    BrokerLease(Lease<LedgerAccount> lease, String holder, String region) {
        this.lease = lease;
        this.holder = holder;
        this.region = region;
    }

    public long id() {
        return lease.id();
    }

    public String holder() {
        return holder;
    }

    public String region() {
        return region;
    }

    /** The sum over its accounts. */
    public BigInteger heldNanoUsd() {
        return heldNanoUsd.value();
    }

    public boolean isHeldBySenderOf(Renewal renewal) {
        return renewal.hasKey(lease.key());
    }

    public boolean hasEnded() {
        return lease.hasEnded();
    }

    /** The ledger time of its last renewal. */
    public long renewedMillis() {
        return lease.renewedMillis();
    }

    public @Nullable LedgerAccount account(int campaign, int generation) {
        LedgerAccount newest = newestAccount(campaign);
        return newest != null && newest.generation == generation ? newest : lease.account(campaign, generation);
    }

    /** The campaign's account that was opened last, unless that has settled. Finding it waits for memory only once. */
    @Nullable
    LedgerAccount newestAccount(int campaign) {
        return campaign >= 0 && campaign < newestByCampaign.length ? newestByCampaign[campaign] : null;
    }

    public Collection<LedgerAccount> accounts() {
        return lease.accounts();
    }

    void opened(LedgerAccount account) {
        newestByCampaign = ObjectArrays.grow(newestByCampaign, account.campaign + 1);
        newestByCampaign[account.campaign] = account;
    }

    void remove(LedgerAccount account) {
        if (account.equals(newestAccount(account.campaign))) {
            newestByCampaign[account.campaign] = null;
        }
        lease.remove(account);
    }

    void write(WireWriter out) {
        out.number(id()).number(lease.renewedMillis()).number(lease.sequence()).number(lease.newestStampMillis());
        out.flag(hasEnded()).text(holder).text(region).number(lease.key());
    }

    static BrokerLease read(WireReader in) {
        long id = in.amount();
        long renewedMillis = in.amount();
        long sequence = in.amount();
        long newestStampMillis = in.amount();
        boolean ended = in.flag();
        String holder = in.text();
        String region = in.text();
        long key = in.more() ? in.number() : Renewal.NO_KEY;
        return new BrokerLease(new Lease<>(id, key, renewedMillis, sequence, newestStampMillis, ended), holder, region);
    }
}
