package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Allotment;
import org.tamberlane.books.released.Watermarks;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.LeaseMessage.Ended;
import org.tamberlane.escrow.message.LeaseMessage.Open;
import org.tamberlane.escrow.message.LeaseMessage.Opened;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.LeaseMessage.Reply;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Report;
import org.tamberlane.escrow.message.RollCall;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The brokers' leases: opening, renewing, granting and expiring. */
final class Leases {
    final Watermarks watermarks = new Watermarks();
    private final Long2ObjectLinkedOpenHashMap<BrokerLease> byId = new Long2ObjectLinkedOpenHashMap<>();
    private final Timeline timeline;
    private final CampaignTable campaigns;
    private final Accounts accounts;
    private final Periods periods;
    private final SilentLeases silent;
    private final int[] loading = new int[Accounts.MOST_LOADED];
    private long nextId = 1;

    Leases(Timeline timeline, CampaignTable campaigns, Periods periods, SilentLeases silent) {
        this.silent = silent;
        this.timeline = timeline;
        this.campaigns = campaigns;
        this.accounts = campaigns.accounts;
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
        byId.put(id, new BrokerLease(accounts, id, key, open.holder(), open.region(), timeline.ledgerMillis()));
        return new Opened(open.shard(), open.nonce(), id);
    }

    /** Returns the answer, or null if a newer renewal has had one. */
    @Nullable
    Message renew(Renewal renewal, List<Allotment> allotments, Stops stops) {
        BrokerLease lease = byId.get(renewal.lease());
        if (lease == null || lease.ended) {
            return new Ended(renewal.shard(), renewal.lease());
        }
        if (timeline.format() < Format.RECORDS) {
            watermarks.hear(renewal, timeline.ledgerMillis());
        }
        if (renewal.sequence() <= lease.sequence) {
            return null;
        }
        lease.acknowledge(Math.min(renewal.lastReply(), lease.sequence));
        lease.sequence = renewal.sequence();
        lease.renewedMillis = timeline.ledgerMillis();
        silent.lost.hear(lease.id(), renewal.rollCall());
        boolean sound = merge(lease, renewal.reports());
        if (!sound || renewal.closing()) {
            end(lease, !sound);
            return new Ended(renewal.shard(), renewal.lease());
        }
        timeline.wallClock.witness(lease.region(), renewal.counted());
        boolean awaitsTime = timeline.wallClock.awaitsTime() || timeline.doubtsDate();
        grant(lease, awaitsTime ? List.of() : allotments);
        lease.newestStampMillis = Math.max(lease.newestStampMillis, timeline.bidStampMillis());
        List<Listing> page = campaigns.listings.page(renewal.listingsSeen(), Reply.MOST_LISTINGS, _ -> 1);
        return new Reply(
                        renewal.shard(),
                        lease.id(),
                        renewal.sequence(),
                        timeline.brokerPermit(),
                        false,
                        awaitsTime || timeline.wallClock.hasFallenBehind() ? stops.withEverything(true) : stops,
                        lease.sendGrants(),
                        page,
                        !page.isEmpty() && page.getLast().sequence() < campaigns.listings.lastSequence(),
                        timeline.terms())
                .answering(renewal);
    }

    /** Expires the leases that are overdue, and forgets those that have ended and settled. */
    void expireOverdue() {
        for (var each = byId.values().iterator(); each.hasNext(); ) {
            BrokerLease lease = each.next();
            if (!lease.ended) {
                silent.watch(lease);
            }
            if (!lease.ended && timeline.ledgerMillis() - lease.renewedMillis >= Terms.LEASE_MILLIS) {
                end(lease, true);
            }
            if (lease.ended && lease.accountCount() == 0) {
                each.remove();
                accounts.forget(lease);
            }
        }
        watermarks.forgetExpired(timeline.ledgerMillis());
    }

    /** Expires every lease, and returns the id that the next will have, which is no lower than a floor. */
    long expireAll(long idFloor) {
        byId.values().stream().filter(lease -> !lease.ended).forEach(lease -> end(lease, true));
        nextId = Math.max(nextId, idFloor);
        return nextId;
    }

    /** Frees all that the leases hold, once they have {@link #expireAll expired}. */
    void releaseAll() {
        for (BrokerLease lease : byId.values()) {
            for (int account : lease.rows().toIntArray()) {
                accounts.release(account);
            }
        }
    }

    void write(WireWriter out) {
        out.number(nextId).records(byId.values(), (item, lease) -> lease.write(item));
    }

    void read(WireReader in) {
        nextId = in.amount();
        in.records(item -> BrokerLease.read(item, accounts)).forEach(lease -> byId.put(lease.id(), lease));
    }

    /** Takes an account of a snapshot. Its grant is sent again, in case the holder never heard it. */
    void load(int account) {
        BrokerLease lease = accounts.lease(account);
        if (!lease.ended) {
            lease.announceGrant(account);
        }
        lease.heldNanoUsd.add(accounts.rows.get(account, Accounts.HELD));
        accounts.recount(account);
        periods.load(account);
    }

    /** Returns false at the first totals that no working holder could send. */
    private boolean merge(BrokerLease lease, List<Report> reports) {
        for (int from = 0; from < reports.size(); from += loading.length) {
            int count = Math.min(loading.length, reports.size() - from);
            for (int i = 0; i < count; i++) {
                loading[i] = lease.newest(reports.get(from + i).campaign());
            }
            accounts.loadWhole(loading, 0, count, false);
            for (int i = 0; i < count; i++) {
                if (!merge(lease, reports.get(from + i))) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean merge(BrokerLease lease, Report report) {
        int account = lease.find(report.campaign(), report.generation());
        if (account == Arena.NONE) {
            CampaignBook book = campaigns.get(report.campaign());
            boolean isLong = Windows.isLong(report.generation());
            if (book == null || !book.listing.isCurrent(report.generation()) || (isLong && !takesLongBids(book))) {
                return true;
            }
            account = accounts.open(lease, book, report.generation(), isLong ? book.today() : book.days.leased());
        }
        long used = report.usedNanoUsd() - accounts.rows.get(account, Accounts.USED);
        long returned = report.returnedNanoUsd() - accounts.rows.get(account, Accounts.RETURNED);
        long unspent = accounts.unspentNanoUsd(account);
        if (used < 0 || returned < 0 || used > unspent || returned > unspent - used) {
            return false;
        }
        if (used > 0
                || returned > 0
                || report.wantedNanoUsd() != accounts.rows.get(account, Accounts.WANTED)
                || !report.large().equals(accounts.largeWant(account))
                || report.urgent() != accounts.has(account, Accounts.URGENT)) {

            long forfeited = accounts.note(account, report, used);
            long stampMillis = Math.min(report.usedStampMillis(), accounts.newestStampMillis(account));
            long forfeitStampMillis = Math.clamp(report.usedStampMillis() - report.forfeitAgeMillis(), 0, stampMillis);
            long earlier = timeline.format() >= Format.DATED_FORFEITS ? forfeited : 0;
            periods.use(account, forfeitStampMillis, earlier);
            periods.use(account, stampMillis, used - earlier);
            if (used > forfeited) {
                accounts.showBids(account, report.exchangeMark(), stampMillis, used - forfeited);
            }
            accounts.report(account, used, returned, report.wantedNanoUsd());
        }
        return true;
    }

    /** A closed listing keeps its serial at midnight, so an account under it could belong to either day. */
    private boolean takesLongBids(CampaignBook book) {
        return timeline.format() >= Format.LONG_WINDOWS && book.listing.open();
    }

    /** @param restIsUsed it ends without the holder's word, so all that it still had counts as used */
    private void end(BrokerLease lease, boolean restIsUsed) {
        lease.ended = true;
        silent.lost.hear(lease.id(), RollCall.NONE);
        lease.acknowledge(lease.sequence);
        for (int account : lease.rows().toIntArray()) {
            long rest = accounts.unspentNanoUsd(account);
            long used = restIsUsed ? rest : 0;
            periods.use(account, accounts.newestStampMillis(account), used);
            accounts.report(account, used, rest - used, accounts.rows.get(account, Accounts.GRANTED));
        }
    }

    private void grant(BrokerLease lease, List<Allotment> allotments) {
        for (int from = 0; from < allotments.size(); from += loading.length) {
            int count = Math.min(loading.length, allotments.size() - from);
            for (int i = 0; i < count; i++) {
                loading[i] = lease.newest(allotments.get(from + i).campaign());
            }
            accounts.loadWhole(loading, 0, count, false);
            for (int i = 0; i < count; i++) {
                grant(lease, allotments.get(from + i));
            }
        }
    }

    /** Grants what the pacer proposes. If the money does not cover that, it grants the whole bids that it does. */
    private void grant(BrokerLease lease, Allotment allotment) {
        int account = lease.find(allotment.campaign(), allotment.generation());
        long granted = accounts.rows.get(account, Accounts.GRANTED);
        if (account == Arena.NONE || !accounts.isCurrent(account) || allotment.grantedNanoUsd() - granted <= 0) {
            return;
        }
        if (timeline.restoreWait.holdsBack(allotment.campaign())) {
            return;
        }
        if (!campaigns.unpaid.isEmpty() && campaigns.unpaid.holdsBack(accounts.book(account))) {
            return;
        }
        long unmet = Math.max(
                accounts.unmetNanoUsd(account), accounts.unmetLargeWant(account).mostNanoUsd());
        long asked = Math.min(allotment.grantedNanoUsd() - granted, unmet);
        long room = accounts.roomNanoUsd(account, allotment.ceilingNanoUsd());
        long more = asked <= room
                ? asked
                : room - room % Math.max(1, accounts.book(account).terms.bidNanoUsd());
        if (more > 0) {

            accounts.grant(account, more);
            lease.announceGrant(account);
        }
    }
}
