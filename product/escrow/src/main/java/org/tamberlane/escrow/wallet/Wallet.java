package org.tamberlane.escrow.wallet;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.lease.DefinitionReader;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.Feed;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Message.Definitions;
import org.tamberlane.escrow.message.Message.Ended;
import org.tamberlane.escrow.message.Message.Open;
import org.tamberlane.escrow.message.Message.Opened;
import org.tamberlane.escrow.message.Message.Reply;
import org.tamberlane.escrow.message.Outbox;

/**
 * A bidder's money from one shard. Any thread may take the {@link #permit} and bid under it. One thread makes all
 * other calls, with each message and with a tick about every 10 ms, on its monotonic clock.
 *
 * <p>It bids from one purse at a time. To change brokers it fills the next purse first, while the current one's
 * permit lasts, and then closes the old one.
 */
public final class Wallet {
    /** Called on the wallet's thread. */
    public interface Listener {
        /** New definitions, oldest first. Each replaces its campaign's last. */
        void defined(List<Definition> definitions);

        /** A campaign is worth trying under the latest permit. It may have been so before. */
        void worthTrying(int campaign);

        /** The same, for one that has money and does not only count its misses. */
        default void funded(int campaign) {
            worthTrying(campaign);
        }
    }

    private static final long SILENCE_NANOS = 1_000 * Terms.NANOS_PER_MILLI;

    /** Long enough for a broker to fetch a new bidder's money from the ledger. */
    private static final long FILL_NANOS = 700 * Terms.NANOS_PER_MILLI;

    private final int shard;
    private final String name;
    private final String region;
    private final Outbox outbox;
    private final Listener listener;
    private final RandomGenerator random;
    private final BrokerSearch search;
    private final Feed<Listing> listings = new Feed<>();
    private final DefinitionReader definitionReader;
    private final List<Purse> purses = new ArrayList<>();

    private volatile Permit permit;
    private @Nullable Purse current;
    private @Nullable Purse next;
    private long openNonce;
    private long newestStampMillis;
    private long watermarkMillis = Message.Renewal.NO_WATERMARK;
    private boolean closing;

    /** @param brokers best first: its own region's, in an order that spreads the bidders, then the others */
    public Wallet(
            int shard,
            String name,
            String region,
            List<String> brokers,
            Outbox outbox,
            Listener listener,
            RandomGenerator random,
            long nowNanos) {
        this.shard = shard;
        this.name = name;
        this.region = region;
        this.outbox = outbox;
        this.listener = listener;
        this.random = random;
        this.search = new BrokerSearch(brokers, nowNanos);
        this.definitionReader = new DefinitionReader(shard, nowNanos);
        this.permit = Permit.none(nowNanos);
        this.openNonce = random.nextLong();
    }

    /** The latest permit, which may have run out. */
    public Permit permit() {
        return permit;
    }

    /** The broker to send this shard's notices to. */
    public String broker() {
        Purse newest = next != null ? next : current;
        return newest != null ? newest.broker : purses.isEmpty() ? search.best() : purses.getLast().broker;
    }

    /** Whether the listener has been given every definition that is known to exist. */
    public boolean isUpToDate() {
        return definitionReader.isUpToDate();
    }

    /** Takes any message of this shard but receipts. */
    public void receive(String broker, Message message, long nowNanos) {
        switch (message) {
            case Opened opened
            when opened.nonce() == openNonce && next == null && !closing -> open(broker, opened.lease(), nowNanos);
            case Reply reply -> {
                for (Purse purse : purses) {
                    if (purse.accept(reply, nowNanos)) {
                        apply(purse, reply, nowNanos);
                    }
                }
            }
            case Ended ended ->
                List.copyOf(purses).stream()
                        .filter(purse -> purse.lease() == ended.lease())
                        .forEach(purse -> forget(purse, nowNanos));
            case Definitions page -> {
                List<Definition> definitions = definitionReader.accept(page, nowNanos);
                if (!definitions.isEmpty()) {
                    listener.defined(definitions);
                }
            }
            default -> {}
        }
    }

    /** The link to a broker has broken, so there is no need to wait out its silence. */
    public void disconnected(String broker) {
        for (Purse purse : purses) {
            purse.brokerIsLeaving |= purse.broker.equals(broker);
        }
    }

    /** The newest from any broker, whether or not its permit was usable. */
    public long newestStampMillis() {
        return newestStampMillis;
    }

    /** What renewals say from now on: see {@link Message.Renewal#watermarkMillis}. */
    public void setWatermark(long stampMillis) {
        watermarkMillis = stampMillis;
    }

    public void tick(long nowNanos) {
        if (!closing) {
            changePurses(nowNanos);
            definitionReader.fetchIfBehind(outbox, broker(), nowNanos);
        }
        for (Purse purse : purses) {
            if (purse.isRenewalDue(nowNanos)) {
                outbox.send(purse.broker, purse.nextRenewal(listings.lastSequence(), watermarkMillis, nowNanos));
            }
        }
        purses.removeIf(purse ->
                purse.isClosing() && purse.silenceNanos(nowNanos) > Terms.LEASE_MILLIS * Terms.NANOS_PER_MILLI);
    }

    /** Stops bidding for good and returns all unspent money. */
    public void close(long nowNanos) {
        closing = true;
        permit = Permit.none(nowNanos);
        purses.forEach(purse -> purse.close(nowNanos));
    }

    public boolean isClosed() {
        return closing && purses.isEmpty();
    }

    private void open(String broker, long lease, long nowNanos) {
        openNonce = random.nextLong();
        var purse = new Purse(shard, lease, broker, listener, nowNanos);
        listings.all().forEach(listing -> purse.list(listing, nowNanos));
        if (current != null) {
            purse.inherit(current, nowNanos);
        }
        purses.add(purse);
        next = purse;
    }

    private void apply(Purse replied, Reply reply, long nowNanos) {
        replied.brokerIsLeaving = reply.leaving();
        newestStampMillis = Math.max(newestStampMillis, reply.stampMillis());
        for (Listing listing : reply.listings()) {
            if (listings.add(listing)) {
                definitionReader.expect(listing);
                for (Purse purse : purses) {
                    if (!purse.isClosing()) {
                        purse.list(listing, nowNanos);
                    }
                }
            }
        }
        // Only now, with every recall applied, may the permit be used.
        if (!closing && current != null && replied.lease() == current.lease()) {
            permit = replied.permit();
        }
    }

    private void changePurses(long nowNanos) {
        boolean inTrouble = current == null || isInTrouble(current, nowNanos);
        if (next == null) {
            String broker = search.next(current == null ? null : current.broker, inTrouble, nowNanos);
            if (broker != null) {
                outbox.send(broker, new Open(shard, openNonce, name, region));
            }
        } else if (isInTrouble(next, nowNanos)
                || (current != null && !inTrouble && !search.prefers(next.broker, current.broker))) {
            next.close(nowNanos);
            next = null;
        } else if (next.permit().isValid(nowNanos)
                && (!permit.isValid(nowNanos) || nowNanos - next.openedNanos >= FILL_NANOS)) {
            permit = next.permit();
            next.announceWorthTrying();
            if (current != null) {
                current.close(nowNanos);
            }
            current = next;
            next = null;
        }
    }

    private static boolean isInTrouble(Purse purse, long nowNanos) {
        return purse.brokerIsLeaving || purse.silenceNanos(nowNanos) >= SILENCE_NANOS;
    }

    private void forget(Purse purse, long nowNanos) {
        purse.close(nowNanos);
        purses.remove(purse);
        if (current != null && current.lease() == purse.lease()) {
            current = null;
            permit = Permit.none(nowNanos);
        }
        if (next != null && next.lease() == purse.lease()) {
            next = null;
        }
    }
}
