package org.tamberlane.broker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.escrow.broker.Broker;
import org.tamberlane.escrow.message.Outbox;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.node.Node;
import org.tamberlane.node.Service;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.BrokerConfig;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.LedgerConfig;
import org.tamberlane.node.job.Job;
import org.tamberlane.node.link.Dialer;
import org.tamberlane.status.Reporter;
import org.tamberlane.status.StatusFrame;

/** Gives a {@link Broker} its links and its clock. Only the links' thread touches it. */
final class BrokerService implements Service {
    private static final Logger LOG = LoggerFactory.getLogger(BrokerService.class);

    /** Each turn takes what has arrived on all links, and then ticks. */
    private static final Duration TURN = Duration.ofMillis(25);

    /** Less than a turn, so that none goes without a tick. */
    private static final long TICK_MILLIS = 18;

    private static final long DRAIN_LIMIT_MILLIS = 10_000;

    private final Node<BrokerConfig> node;
    private final ScheduledExecutorService thread;
    private final Peers ledgers;
    private final Peers bidders;
    private final Broker broker;
    private final Map<String, List<Dialer>> dialersByName = new HashMap<>();
    private final CountDownLatch drained = new CountDownLatch(1);
    private volatile List<Broker.ShardStatus> status;
    private volatile int bidderLeases;
    private volatile long openedLeases;

    private BrokerService(Node<BrokerConfig> node) {
        this.node = node;
        this.thread = node.links().thread();
        Traffic traffic = new Traffic(node.metrics());
        this.ledgers = new Peers("ledger", traffic, this::formatOf);
        this.bidders = new Peers("bidder", traffic, _ -> Format.RECORDS);
        BrokerConfig self = node.self();
        // Its nonces must differ from those of every earlier start.
        SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
        this.broker = new Broker(
                self.name(),
                self.region(),
                node.fleet().shards(),
                () -> node.fleet().ledgers().stream().map(LedgerConfig::name).toList(),
                Outbox.withClock(ledgers, System::currentTimeMillis),
                bidders,
                random,
                System.nanoTime());
        this.status = broker.status(System.nanoTime());
    }

    static BrokerService start(Node<BrokerConfig> node) {
        BrokerService service = new BrokerService(node);
        service.open();
        return service;
    }

    private void open() {
        node.readiness().add("leases", this::whyNotReady);
        gaugeByShard("permit", "1 while this broker can give its bidders permits.", Broker.ShardStatus::hasPermit);
        gaugeByShard(
                "forwarded", "1 while it reaches the leader only through a follower.", Broker.ShardStatus::forwarded);
        GaugeWithCallback.builder()
                .name("tamberlane_broker_bidder_leases")
                .help("Live leases that bidders hold from this broker, over all shards.")
                .callback(gauge -> gauge.call(bidderLeases))
                .register(node.metrics());
        CounterWithCallback.builder()
                .name("tamberlane_broker_opened_leases_total")
                .help("Leases that this broker has opened for bidders.")
                .callback(counter -> counter.call((double) openedLeases))
                .register(node.metrics());
        var fromBidders = StatusFrame.divert(
                Reporter.startForBroker(node, ledgers::broadcast), bidders.accepting(broker::fromBidder));
        node.links().listen(node.self().listenOn(node.self().linkPort()), fromBidders);
        dial(node.fleet());
        node.onReload(this::dial);
        node.links().takeTurns(TURN);
        new Job("broker", thread, Duration.ofMillis(TICK_MILLIS), () -> Peers.orCrash(this::tick)).start();
    }

    private int formatOf(int shard) {
        return broker.format(shard);
    }

    private Optional<String> whyNotReady() {
        List<Broker.ShardStatus> now = status;
        if (now.stream().anyMatch(Broker.ShardStatus::doubtsSoleMember)) {
            return Optional.of(
                    "the ledger's only member lacks a ledger node of this fleet file; give both the same file");
        }
        List<Integer> shards = IntStream.range(0, now.size())
                .filter(shard -> !now.get(shard).takesBidders())
                .boxed()
                .toList();
        return shards.isEmpty()
                ? Optional.empty()
                : Optional.of("no permit from the ledger, or not yet every campaign, for shards " + shards);
    }

    private void gaugeByShard(String name, String help, Predicate<Broker.ShardStatus> isSet) {
        GaugeWithCallback.builder()
                .name("tamberlane_broker_" + name)
                .help(help)
                .labelNames("shard")
                .callback(gauge -> {
                    List<Broker.ShardStatus> now = status;
                    for (int shard = 0; shard < now.size(); shard++) {
                        gauge.call(isSet.test(now.get(shard)) ? 1 : 0, String.valueOf(shard));
                    }
                })
                .register(node.metrics());
    }

    /** Follows the fleet file, so that a ledger node can be replaced or moved without restarting the brokers. */
    private void dial(FleetConfig fleet) {
        Set<String> gone = new HashSet<>(dialersByName.keySet());
        for (LedgerConfig ledger : fleet.ledgers()) {
            gone.remove(ledger.name());
            Address address = fleet.route(node.self(), ledger.linkAddress());
            dialersByName
                    .computeIfAbsent(
                            ledger.name(),
                            name -> node.links().dialPair(address, name, ledgers.named(name, broker::fromLedger)))
                    .forEach(dialer -> dialer.expectAt(address));
        }
        gone.forEach(name -> Objects.requireNonNull(dialersByName.remove(name)).forEach(Dialer::close));
    }

    private void tick() {
        long nowNanos = System.nanoTime();
        broker.tick(nowNanos);
        bidderLeases = broker.bidderLeases();
        openedLeases = broker.openedLeases();
        List<Broker.ShardStatus> before = status;
        status = broker.status(nowNanos);
        for (int shard = 0; shard < before.size(); shard++) {
            if (!before.get(shard).equals(status.get(shard))) {
                LOG.info("Shard {}: {}", shard, status.get(shard));
            }
        }
        if (node.readiness().isDraining() && broker.isDrained()) {
            drained.countDown();
        }
    }

    @Override
    public void drain() throws InterruptedException {
        thread.execute(() -> Peers.orCrash(() -> broker.drain(System.nanoTime())));
        if (!drained.await(DRAIN_LIMIT_MILLIS, MILLISECONDS)) {
            LOG.warn("The ledger did not take back every lease; their money returns after they expire");
        }
    }
}
