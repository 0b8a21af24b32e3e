package org.tamberlane.simulator.world;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.tamberlane.books.Reports;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.escrow.Terms;

/**
 * A fleet on virtual time: the product's own books, leader, brokers, wallets and notice path, joined by a
 * simulated network, simulated disks and a model of Raft. It has no traffic and no faults of its own. All chance comes from one seed.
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
    final KnownCampaigns.Decoder definitions = new KnownCampaigns.Decoder();
    boolean biddersKeepFlights;
    private long skippedWallMillis;
    private boolean unknownNamesAllowed;

    public World(Layout layout, long seed) {
        this.layout = layout;
        this.random = new SplittableRandom(seed);
        Geography geography = layout.geography();
        this.network = new Network(this, random.split(), geography);
        for (int i = 0; i < REPLICAS; i++) {
            ledgers.add(new LedgerNode(this, "ledger-" + i, i % geography.regions()));
        }
        for (int i = 0; i < geography.regions() * geography.brokersPerRegion(); i++) {
            brokers.add(new BrokerNode(this, "broker-" + i, i % geography.regions()));
        }
        for (int region : geography.bidderRegions()) {
            bidders.add(new BidderNode(this, "bidder-" + bidders.size(), region));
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

    /** The command that creates or replaces a campaign. */
    public static EditCommand.Edit put(Campaign campaign) {
        return new EditCommand.Edit("simulator", List.of(new CampaignWrite(campaign, CampaignWrite.ANY_VERSION)));
    }

    /** A report from a campaign's shard, as of its last commit. */
    public Reports reports(String campaign) {
        return shardOf(campaign).books().reports();
    }

    public ShardLog shardOf(String campaign) {
        return shards.get(shards.size() == 1 ? 0 : Terms.shardOf(campaign, shards.size()));
    }

    /** The true wall time. */
    public long wallMillis() {
        return layout.startWallMillis() + skippedWallMillis + scheduler.millis();
    }

    /** Lets true time pass without running it, which is sound only while every node is down. */
    public void skipWallTime(long millis) {
        skippedWallMillis += millis;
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

    /** From now on a message for an unknown name is dropped, as on real links. Until then it fails the run. */
    public void allowUnknownNames() {
        unknownNamesAllowed = true;
    }

    /** From now on bidders judge flights by their own clocks, as the auction does. Until then only listings end them. */
    public void keepFlightsAtBidders() {
        biddersKeepFlights = true;
    }

    boolean dropsMessagesTo(String name) {
        return unknownNamesAllowed && !nodes.containsKey(name);
    }

    Node node(String name) {
        return Objects.requireNonNull(nodes.get(name), name);
    }

    private void launch(Node node) {
        nodes.put(node.name(), node);
        node.start();
        long tickMillis = node instanceof BidderNode ? layout.bidderTickMillis() : layout.serverTickMillis();
        scheduler.every(random.nextLong(tickMillis), tickMillis, () -> {
            if (node.isRunning()) {
                node.tick();
            }
        });
    }
}
