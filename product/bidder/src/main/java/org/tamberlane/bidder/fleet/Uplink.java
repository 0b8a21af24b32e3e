package org.tamberlane.bidder.fleet;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.bidder.notice.DiskFiles;
import org.tamberlane.bidder.notice.SpoolExecutors;
import org.tamberlane.command.UserError;
import org.tamberlane.escrow.bidder.BidderShard;
import org.tamberlane.escrow.bidder.SourceWatch;
import org.tamberlane.escrow.lease.KnownEpoch;
import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Outbox;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.notice.NoticeCommitter;
import org.tamberlane.escrow.spool.Spool;
import org.tamberlane.escrow.wallet.Wallet;
import org.tamberlane.node.Node;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.BidderConfig;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.link.Dialer;
import org.tamberlane.node.link.Link;
import org.tamberlane.node.link.LinkListener;
import org.tamberlane.node.link.Links;

/** The bidder's links to every broker, and each shard's wallet and notice committer, all run on the links' thread. */
public final class Uplink implements AutoCloseable {
    private final ScheduledExecutorService control;
    private final BidderConfig self;
    private final Links links;
    private final BrokerOrder order;
    private final Map<String, Dialer> dialersByBroker = new ConcurrentHashMap<>();
    private final List<BidderShard> shards = new ArrayList<>();
    private final List<Spool> spools = new ArrayList<>();
    private final List<Wallet> wallets;
    private final List<NoticeCommitter> committers;
    private final SourceWatch sources;
    private Future<?> nextTick = CompletableFuture.completedFuture(null);
    private boolean settled;
    private volatile boolean closed;
    private final ObjIntConsumer<LedgerTerms> keyCheck;
    private final BooleanSupplier isWarm;
    private volatile boolean upToDate;
    private volatile boolean leasesReturned;

    public Uplink(
            BidderConfig self,
            FleetConfig fleet,
            Links links,
            IntFunction<Wallet.Listener> listenerByShard,
            ObjIntConsumer<LedgerTerms> keyCheck,
            BooleanSupplier isWarm)
            throws IOException {
        control = links.thread();
        this.keyCheck = keyCheck;
        this.isWarm = isWarm;
        this.self = self;
        this.links = links;
        order = new BrokerOrder(fleet.brokers(), self.name(), self.region());
        var random = new SecureRandom();
        for (int shard = 0; shard < fleet.shards(); shard++) {
            var spool = SpoolExecutors.open(shard, self.dataDir(), new DiskFiles(), control);
            long nowNanos = System.nanoTime();
            var wallet = new Wallet(
                    shard,
                    self.name(),
                    self.region(),
                    order.names(),
                    Outbox.withClock(this::send, System::currentTimeMillis),
                    listenerByShard.apply(shard),
                    new WindowNotesFile(shard, self.dataDir(), control),
                    random,
                    nowNanos);
            var committer = new NoticeCommitter(shard, spool, this::send, random, nowNanos);
            spools.add(spool);
            shards.add(new BidderShard(wallet, committer, broker -> connected(broker) != null, nowNanos));
        }
        wallets = shards.stream().map(BidderShard::wallet).toList();
        committers = shards.stream().map(BidderShard::committer).toList();
        sources = new SourceWatch(self.region(), wallets, this::send, random, System.nanoTime());
        dial(fleet);
        control.execute(this::tick);
    }

    /** Takes up the brokers that the fleet file now lists. Any thread may call it. */
    public void follow(FleetConfig fleet) {
        control.execute(() -> {
            if (!closed) {
                order.follow(fleet.brokers());
                dial(fleet);
                wallets.forEach(wallet -> wallet.follow(order.names()));
            }
        });
    }

    private void dial(FleetConfig fleet) {
        for (String broker : order.names()) {
            Address address = fleet.route(self, fleet.broker(broker).linkAddress());
            dialersByBroker
                    .computeIfAbsent(broker, _ -> links.dial(address, new FromBroker(broker)))
                    .expectAt(address);
        }
    }

    /** A broker that has left the fleet file keeps its link until its money has gone back. */
    private void hangUpOnUnlisted() {
        dialersByBroker.forEach((broker, dialer) -> {
            if (!order.names().contains(broker) && wallets.stream().noneMatch(wallet -> wallet.leasesFrom(broker))) {
                dialersByBroker.remove(broker);
                dialer.close();
            }
        });
    }

    public List<Wallet> wallets() {
        return wallets;
    }

    public List<NoticeCommitter> committers() {
        return committers;
    }

    public SourceWatch sources() {
        return sources;
    }

    public long spoolBytes() {
        return spools.stream().mapToLong(Spool::bytes).sum();
    }

    public long refusedBytes() {
        return spools.stream().mapToLong(Spool::refusedBytes).sum();
    }

    public long firstWriteFailures() {
        return spools.stream().mapToLong(Spool::firstWriteFailures).sum();
    }

    /** The lowest of the shards'. */
    public double bidShare() {
        return wallets.stream().mapToDouble(Wallet::bidShare).min().orElseThrow();
    }

    public boolean isSpoolFailing() {
        return spools.stream().anyMatch(Spool::isFailing);
    }

    public boolean reaches(String broker) {
        return connected(broker) != null;
    }

    /** Whether every shard has given a permit and all its campaigns. */
    public boolean isUpToDate() {
        return upToDate;
    }

    public boolean hasPermit(int shard) {
        return wallets.get(shard).permit().isValid(System.nanoTime());
    }

    public int shardsWithPermit() {
        return (int) IntStream.range(0, wallets.size()).filter(this::hasPermit).count();
    }

    /** Stops bidding for good. */
    public void returnLeases() {
        control.execute(() -> shards.forEach(shard -> shard.close(System.nanoTime())));
    }

    public boolean hasReturnedLeases() {
        return leasesReturned;
    }

    @Override
    public void close() {
        closed = true;
        dialersByBroker.values().forEach(Dialer::close);
        spools.forEach(Spool::close);
    }

    /** To the broker that holds the first shard's lease, if it is connected. Call it on the links' thread. */
    public void sendStatus(byte[] frame) {
        Dialer dialer = connected(wallets.getFirst().broker());
        if (dialer != null) {
            dialer.send(frame);
        }
    }

    private void send(String broker, Message message) {
        Dialer dialer = connected(broker);
        if (dialer != null) {
            dialer.send(
                    Wire.encode(
                            message, wallets.get(message.shard()).newestTerms().format()),
                    message);
        }
    }

    private void tick() {
        if (closed) {
            return;
        }
        try {
            for (BidderShard shard : shards) {
                shard.wallet().setWarmingUp(!isWarm.getAsBoolean());
                shard.tick(System.nanoTime());
            }
            sources.tick(System.nanoTime());
            upToDate = shardsWithPermit() == wallets.size() && wallets.stream().allMatch(Wallet::isUpToDate);
            leasesReturned = wallets.stream().allMatch(Wallet::isClosed);
            if (dialersByBroker.size() > order.names().size()) {
                hangUpOnUnlisted();
            }
            settled = isSettled();
            nextTick = control.schedule(
                    this::tick,
                    settled ? BidderShard.SETTLED_TICK_MILLIS : BidderShard.TICK_MILLIS,
                    TimeUnit.MILLISECONDS);
        } catch (RuntimeException | Error e) {
            Node.crash(e);
        }
    }

    /** Ends a long wait for the next tick, if something has come up. */
    private void tickIfUnsettled() {
        if (settled && !isSettled()) {
            nextTick.cancel(false);
            tick();
        }
    }

    private boolean isSettled() {
        long nowNanos = System.nanoTime();
        for (BidderShard shard : shards) {
            if (!shard.isSettled(nowNanos)) {
                return false;
            }
        }
        return true;
    }

    private @Nullable Dialer connected(String broker) {
        Dialer dialer = dialersByBroker.get(broker);
        return dialer != null && dialer.isConnected() ? dialer : null;
    }

    private final class FromBroker implements LinkListener {
        private final String broker;

        FromBroker(String broker) {
            this.broker = broker;
        }

        @Override
        public void received(Link link, byte[] frame) {
            Message message = Wire.decode(frame);
            BidderShard shard = shards.get(message.shard());
            try {
                if (message instanceof LeaseMessage.Reply reply) {
                    reply.terms().requireFit(shards.size());
                    if (reply.terms().isFromLedger()) {
                        keyCheck.accept(reply.terms(), reply.shard());
                    }
                }
                shard.receive(broker, message, System.nanoTime());
                tickIfUnsettled();
            } catch (KnownEpoch.ChangedException | UserError e) {
                Node.drainAndFail(e);
            } catch (RuntimeException e) {
                Node.crash(e); // A reply that was half applied may have left a recall out.
            }
        }

        @Override
        public void closed(Link link) {
            wallets.forEach(wallet -> wallet.disconnected(broker));
            tickIfUnsettled();
        }
    }
}
