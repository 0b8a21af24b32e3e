package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Allotment;
import org.tamberlane.books.released.Watermarks;
import org.tamberlane.escrow.lease.Grantor;
import org.tamberlane.escrow.lease.Lease;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Message.Ended;
import org.tamberlane.escrow.message.Message.Open;
import org.tamberlane.escrow.message.Message.Opened;
import org.tamberlane.escrow.message.Message.Renewal;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The brokers' leases: opening, renewing, granting and expiring. */
final class Leases implements Grantor<LedgerAccount> {
    final Watermarks watermarks = new Watermarks();

    private final Long2ObjectLinkedOpenHashMap<BrokerLease> byId = new Long2ObjectLinkedOpenHashMap<>();
    private final Timeline timeline;
    private final CampaignTable campaigns;
    private final Periods periods;
    private long nextId = 1;

    Leases(Timeline timeline, CampaignTable campaigns, Periods periods) {
        this.timeline = timeline;
        this.campaigns = campaigns;
        this.periods = periods;
    }

    @Nullable
    BrokerLease get(long id) {
        return byId.get(id);
    }

    long nextId() {
        return nextId;
    }

    Collection<BrokerLease> all() {
        return Collections.unmodifiableCollection(byId.values());
    }

    Opened add(Open open) {
        long id = nextId++;
        long key = timeline.format() >= Format.RECORDS ? open.nonce() : Renewal.NO_KEY;
        byId.put(id, new BrokerLease(new Lease<>(id, key, timeline.ledgerMillis()), open.holder(), open.region()));
        return new Opened(open.shard(), open.nonce(), id);
    }

    /** Returns the answer, or null if a newer renewal has had one. */
    @Nullable
    Message renew(Renewal renewal, List<Allotment> allotments, Stops stops) {
        BrokerLease held = byId.get(renewal.lease());
        if (held == null) {
            return new Ended(renewal.shard(), renewal.lease());
        }

        if (!held.hasEnded() && timeline.format() < Format.RECORDS) {
            watermarks.hear(renewal, timeline.ledgerMillis());
        }
        return switch (held.lease.renew(renewal, timeline.ledgerMillis(), this)) {
            case OUTDATED -> null;
            case ENDED -> new Ended(renewal.shard(), renewal.lease());
            case RENEWED -> {
                allotments.forEach(allotment -> grant(held, allotment));
                yield held.lease.reply(
                        renewal, timeline.brokerPermit(), false, stops, campaigns.listings, timeline.terms());
            }
        };
    }

    /** Expires the leases that are overdue, and forgets those that have ended and settled. */
    void expireOverdue() {
        for (BrokerLease held : byId.values()) {
            if (held.lease.isOverdue(timeline.ledgerMillis())) {
                held.lease.expire(this);
            }
        }
        byId.values().removeIf(held -> held.hasEnded() && held.accounts().isEmpty());
        watermarks.forgetExpired(timeline.ledgerMillis());
    }

    /** Expires every lease, and returns the id that the next will have, which is no lower than a floor. */
    long expireAll(long idFloor) {
        for (BrokerLease held : byId.values()) {
            if (!held.hasEnded()) {
                held.lease.expire(this);
            }
        }
        nextId = Math.max(nextId, idFloor);
        return nextId;
    }

    @Override
    public @Nullable LedgerAccount open(Lease<LedgerAccount> lease, int campaign, int generation) {
        CampaignBook book = campaigns.get(campaign);
        if (book == null || book.listing.generation() != generation) {
            return null;
        }
        book.beforeChange();
        var account = new LedgerAccount(book, generation, book.days.leased(), byId.get(lease.id()));
        book.accounts.add(account);
        account.lease().opened(account);
        return account;
    }

    @Override
    public void reported(
            Lease<LedgerAccount> lease, LedgerAccount account, long newlyUsedNanoUsd, long newlyReturnedNanoUsd) {
        account.discountForfeits(newlyUsedNanoUsd);
        account.bookReport();
        if (newlyUsedNanoUsd > 0) {
            periods.use(account, account.usedStampMillis, newlyUsedNanoUsd);
        }
        account.rebalance();
    }

    void write(WireWriter out) {
        out.number(nextId).records(byId.values(), (item, held) -> held.write(item));
    }

    void read(WireReader in) {
        nextId = in.amount();
        in.records(BrokerLease::read).forEach(held -> byId.put(held.id(), held));
    }

    /** Takes an account of a snapshot. */
    void load(LedgerAccount account) {
        account.lease().lease.restore(account);
        account.lease().opened(account);
        account.recount();
        account.lease().heldNanoUsd.add(account.heldNanoUsd());
        periods.load(account);
    }

    /** Grants what the pacer proposes. If the money does not cover that, it grants the whole bids that it does. */
    private void grant(BrokerLease held, Allotment allotment) {
        LedgerAccount account = held.account(allotment.campaign(), allotment.generation());
        if (account == null
                || !account.isCurrent()
                || !account.book().listing.open()
                || allotment.grantedNanoUsd() - account.grantedNanoUsd <= 0) {
            return;
        }
        CampaignBook book = account.book();

        long asked = Math.min(allotment.grantedNanoUsd() - account.grantedNanoUsd, account.unmetNanoUsd());
        long room = Math.min(
                book.grantableNanoUsd(),
                Math.max(0, allotment.ceilingNanoUsd()) - book.today().committedNanoUsd());
        long more = asked <= room ? asked : room - room % Math.max(1, book.terms.bidNanoUsd());
        if (more > 0) {
            book.beforeChange();
            held.lease.grant(account, more);
            account.rebalance();
        }
    }
}
