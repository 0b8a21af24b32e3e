package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.Grant;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** A broker's lease on this shard. It is kept after it ends, until its accounts have settled. */
public final class BrokerLease {
    private final Accounts accounts;
    private final long id;
    private final long key;
    private final String holder;
    private final String region;
    final int place;

    /** Kept by its accounts. */
    final WideSum heldNanoUsd = new WideSum();

    /** Of its last renewal. */
    long sequence;

    long renewedMillis;

    /** The newest stamp that the holder may have bid under. */
    long newestStampMillis;

    boolean ended;

    private int[] newestByCampaign = {};
    private int accountCount;

    /** The accounts whose grants the holder has not acknowledged, and the first reply that had each grant. */
    private final IntArrayList granted = new IntArrayList();

    private final LongArrayList firstSentIn = new LongArrayList();

    BrokerLease(Accounts accounts, long id, long key, String holder, String region, long nowMillis) {
        this.accounts = accounts;
        this.id = id;
        this.key = key;
        this.holder = holder;
        this.region = region;
        this.renewedMillis = nowMillis;
        this.place = accounts.enrol(this);
    }

    public long id() {
        return id;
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
        return renewal.hasKey(key);
    }

    /** A broker repeats its request for a lease until it has an answer, and never uses the others that this opens. */
    public boolean wasRenewed() {
        return sequence > 0;
    }

    public boolean hasEnded() {
        return ended;
    }

    /** The ledger time of its last renewal. */
    public long renewedMillis() {
        return renewedMillis;
    }

    public @Nullable LedgerAccount account(int campaign, int generation) {
        int account = find(campaign, generation);
        return account == Arena.NONE ? null : new LedgerAccount(accounts, account);
    }

    public List<LedgerAccount> accounts() {
        return rows().intStream()
                .mapToObj(account -> new LedgerAccount(accounts, account))
                .toList();
    }

    public int accountCount() {
        return accountCount;
    }

    int find(int campaign, int generation) {
        int account = newest(campaign);
        while (account != Arena.NONE && accounts.rows.getInt(account, Accounts.GENERATION) != generation) {
            account = accounts.rows.getInt(account, Accounts.OLDER);
        }
        return account;
    }

    /** The campaign's unsettled account that was opened last. */
    int newest(int campaign) {
        return campaign >= 0 && campaign < newestByCampaign.length ? newestByCampaign[campaign] : Arena.NONE;
    }

    /** A copy. */
    IntList rows() {
        IntList rows = new IntArrayList(accountCount);
        for (int newest : newestByCampaign) {
            for (int account = newest; account != Arena.NONE; account = accounts.rows.getInt(account, Accounts.OLDER)) {
                rows.add(account);
            }
        }
        return rows;
    }

    void opened(int account) {
        int campaign = accounts.rows.getInt(account, Accounts.CAMPAIGN);
        newestByCampaign = IntArrays.grow(newestByCampaign, campaign + 1);
        accounts.rows.setInt(account, Accounts.OLDER, newestByCampaign[campaign]);
        newestByCampaign[campaign] = account;
        accountCount++;
    }

    /** Its generation or this lease must be over, or a repeated report would reopen it. */
    void remove(int account) {
        int campaign = accounts.rows.getInt(account, Accounts.CAMPAIGN);
        int older = accounts.rows.getInt(account, Accounts.OLDER);
        int newer = newestByCampaign[campaign];
        if (newer == account) {
            newestByCampaign[campaign] = older;
        } else {
            while (accounts.rows.getInt(newer, Accounts.OLDER) != account) {
                newer = accounts.rows.getInt(newer, Accounts.OLDER);
            }
            accounts.rows.setInt(newer, Accounts.OLDER, older);
        }
        accountCount--;
    }

    /** Puts an account's grant in every reply until one of those is acknowledged. */
    void announceGrant(int account) {
        if (!accounts.has(account, Accounts.GRANT_UNACKNOWLEDGED)) {
            granted.add(account);
            firstSentIn.add(0);
        }
        accounts.mark(account, Accounts.GRANT_UNACKNOWLEDGED | Accounts.GRANT_UNSENT, true);
    }

    List<Grant> sendGrants() {
        List<Grant> grants = new ArrayList<>(granted.size());
        for (int i = 0; i < granted.size(); i++) {
            int account = granted.getInt(i);
            if (accounts.has(account, Accounts.GRANT_UNSENT)) {
                accounts.mark(account, Accounts.GRANT_UNSENT, false);
                firstSentIn.set(i, sequence);
            }
            grants.add(new Grant(
                    accounts.rows.getInt(account, Accounts.CAMPAIGN),
                    accounts.rows.getInt(account, Accounts.GENERATION),
                    accounts.rows.get(account, Accounts.GRANTED)));
        }
        return grants;
    }

    /** The holder has had the reply with this sequence. Once the lease has ended, it needs no grant. */
    void acknowledge(long reply) {
        accounts.load(granted.elements(), 0, granted.size());
        int kept = 0;
        for (int i = 0; i < granted.size(); i++) {
            int account = granted.getInt(i);
            if (!ended && (firstSentIn.getLong(i) > reply || accounts.has(account, Accounts.GRANT_UNSENT))) {
                granted.set(kept, account);
                firstSentIn.set(kept++, firstSentIn.getLong(i));
            } else {
                accounts.mark(account, Accounts.GRANT_UNACKNOWLEDGED, false);
                accounts.freeIfUnused(account);
            }
        }
        granted.size(kept);
        firstSentIn.size(kept);
    }

    void write(WireWriter out) {
        out.number(id).number(renewedMillis).number(sequence).number(newestStampMillis);
        out.flag(ended).text(holder).text(region).number(key);
    }

    static BrokerLease read(WireReader in, Accounts accounts) {
        long id = in.amount();
        long renewedMillis = in.amount();
        long sequence = in.amount();
        long newestStampMillis = in.amount();
        boolean ended = in.flag();
        String holder = in.text();
        String region = in.text();
        var lease =
                new BrokerLease(accounts, id, in.more() ? in.number() : Renewal.NO_KEY, holder, region, renewedMillis);
        lease.sequence = sequence;
        lease.newestStampMillis = newestStampMillis;
        lease.ended = ended;
        // Format 6 has a wall clock's reading here, so a new field can't follow until format 7.
        return lease;
    }
}
