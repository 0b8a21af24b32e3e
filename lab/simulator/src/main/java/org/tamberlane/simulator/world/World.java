package org.tamberlane.simulator.world;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.report.Reports;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.escrow.Terms;

/**
 * A fleet on virtual time: the product's own books, leader, brokers and wallets, joined by a simulated network and a
 * model of Raft. It has no traffic and no faults of its own. All chance comes from one seed.
 */
public final class World {
    private static final int REPLICAS = 5;

    private final Layout layout;
    private final SplittableRandom random;
    private final Scheduler scheduler = new Scheduler();
    private final Network network;
    private final Map<String, Node> nodes = new LinkedHashMap<>();
    private final List<LedgerNode> ledgers = new ArrayList<>();
    private final List<BrokerNode> brokers = new ArrayList<>();
    private final List<BidderNode> bidders = new ArrayList<>();
    private final List<ShardLog> shards = new ArrayList<>();
    final List<Observer> observers = new ArrayList<>();

    public World(Layout layout, long seed) {
        this.layout = layout;
        this.random = new SplittableRandom(seed);
        this.network = new Network(scheduler, random.split(), layout.regions());
        for (int i = 0; i < REPLICAS; i++) {
            ledgers.add(new LedgerNode(this, "ledger-" + i, i % layout.regions()));
        }
        for (int i = 0; i < layout.regions() * layout.brokersPerRegion(); i++) {
            brokers.add(new BrokerNode(this, "broker-" + i, i % layout.regions()));
        }
        for (int i = 0; i < layout.bidders(); i++) {
            bidders.add(new BidderNode(this, "bidder-" + i, i % layout.regions()));
        }
        for (int shard = 0; shard < layout.shards(); shard++) {
            shards.add(new ShardLog(this, shard));
        }
        Stream.of(ledgers, brokers, bidders).flatMap(List::stream).forEach(this::launch);
    }

    public void observe(Observer observer) {
        observers.add(observer);
    }

    /** Runs until every shard knows the wall time, after which campaigns can be made. */
    public void awaitLedger() {
        if (!scheduler.runUntil(
                () -> shards.stream().allMatch(shard -> shard.books().reports().wallMillis() > 0), 20_000)) {
            throw new IllegalStateException("the ledger did not start");
        }
    }

    /** Creates or replaces a campaign, as soon as its shard can commit. */
    public void put(Campaign campaign) {
        shardOf(campaign.id())
                .submit(new Command.Edit("simulator", List.of(new CampaignWrite(campaign, CampaignWrite.ANY_VERSION))));
    }

    /** A report from a campaign's shard, as of its last commit. */
    public Reports reports(String campaign) {
        return shardOf(campaign).books().reports();
    }

    public ShardLog shardOf(String campaign) {
        return shards.get(Terms.shardOf(campaign, shards.size()));
    }

    /** The true wall time. */
    public long wallMillis() {
        return layout.startWallMillis() + scheduler.millis();
    }

    public Layout layout() {
        return layout;
    }

    public Scheduler scheduler() {
        return scheduler;
    }

    public Network network() {
        return network;
    }

    public List<ShardLog> shards() {
        return Collections.unmodifiableList(shards);
    }

    public List<LedgerNode> ledgers() {
        return Collections.unmodifiableList(ledgers);
    }

    public List<BrokerNode> brokers() {
        return Collections.unmodifiableList(brokers);
    }

    public List<BidderNode> bidders() {
        return Collections.unmodifiableList(bidders);
    }

    public List<Node> nodes() {
        return List.copyOf(nodes.values());
    }

    SplittableRandom random() {
        return random;
    }

    Node node(String name) {
        return Objects.requireNonNull(nodes.get(name), name);
    }

    private void launch(Node node) {
        nodes.put(node.name(), node);
        node.start();
        scheduler.every(random.nextLong(layout.tickMillis()), layout.tickMillis(), () -> {
            if (node.isRunning()) {
                node.onTick();
            }
        });
    }
}
