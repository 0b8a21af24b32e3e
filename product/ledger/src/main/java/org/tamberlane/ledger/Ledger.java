package org.tamberlane.ledger;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tamberlane.admin.AdminApi;
import org.tamberlane.admin.fleet.Replicas;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.Result;
import org.tamberlane.consensus.Replica;
import org.tamberlane.consensus.gate.Gate;
import org.tamberlane.consensus.gate.Origin;
import org.tamberlane.consensus.storage.OriginFile;
import org.tamberlane.consensus.transport.ReplicaSettings;
import org.tamberlane.escrow.message.KeyPins;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.quorum.Attendance;
import org.tamberlane.ledger.blocks.BlockLog;
import org.tamberlane.ledger.blocks.Segments;
import org.tamberlane.ledger.folder.DataDir;
import org.tamberlane.ledger.history.HistoryFiles;
import org.tamberlane.ledger.leadership.LeaderHandOver;
import org.tamberlane.ledger.leadership.LeaderWatch;
import org.tamberlane.ledger.leadership.PreferredLeader;
import org.tamberlane.ledger.link.CopyWindows;
import org.tamberlane.ledger.link.Inbound;
import org.tamberlane.ledger.link.LeaderOutbox;
import org.tamberlane.ledger.link.PeerCall;
import org.tamberlane.ledger.link.PeerCopies;
import org.tamberlane.ledger.link.Peers;
import org.tamberlane.ledger.shard.ClockReporter;
import org.tamberlane.ledger.shard.HostedShard;
import org.tamberlane.ledger.shard.ShardBooks;
import org.tamberlane.ledger.shard.ShardEndpoint;
import org.tamberlane.ledger.shard.ShardLeader;
import org.tamberlane.ledger.users.UserFeed;
import org.tamberlane.node.Node;
import org.tamberlane.node.Service;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.LedgerConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.status.NodeReport;
import org.tamberlane.status.StatusFrame;
import org.tamberlane.status.Traffic;

/** A ledger node: a replica of every shard, wired to brokers, to the other ledger nodes and to the admin API. */
public final class Ledger implements Service {
    private static final Duration HANDING_OVER = Duration.ofSeconds(10);

    /** Brokers send a leader much that can wait for its next entry, so its links are served in turns. */
    private static final Duration LEADERS_TURN = Duration.ofMillis(20);

    private final Replica<List<Result>> replica;
    private final AdminApi admin;
    private final FormatUpgrade upgrade;
    private final List<HostedShard> shards = new ArrayList<>();
    private final List<ShardEndpoint> endpoints = new ArrayList<>();
    private final List<ClockReporter> clocks = new ArrayList<>();
    private final List<PreferredLeader> preferredLeaders = new ArrayList<>();
    private final List<LeaderWatch> watches = new ArrayList<>();
    private final List<LeaderHandOver> handOvers = new ArrayList<>();

    public Ledger(Node<LedgerConfig> node, long snapshotEveryBytes, Consumer<Throwable> onFailure) throws IOException {
        this(node, snapshotEveryBytes, BlockLog.LONG_GAP_BYTES, onFailure);
    }

    /** @param longGapBytes a replica that lacks more wins than this serves while it fetches them */
    Ledger(Node<LedgerConfig> node, long snapshotEveryBytes, long longGapBytes, Consumer<Throwable> onFailure)
            throws IOException {
        LedgerConfig self = node.self();
        DataDir dataDir = new DataDir(self.dataDir());
        dataDir.claim(node.fleet().shards());
        // The books may fetch blocks while the replica loads, and the origin changes only after that.
        Origin onDisk = new OriginFile(dataDir.log()).read();
        var origin = new AtomicReference<Supplier<Origin>>(() -> onDisk);
        long startNanos = System.nanoTime();
        Peers peers = new Peers(node, () -> Objects.requireNonNull(origin.get()).get());
        var copyWindows = new CopyWindows();
        List<ShardBooks> states = new ArrayList<>();
        for (int shard = 0; shard < node.fleet().shards(); shard++) {
            BlockLog winLog = new BlockLog(
                    new Segments(dataDir.wins(shard), Segments.WINS),
                    new PeerCopies(peers, copyWindows, shard, PeerCall.Kind.FETCH_WINS),
                    longGapBytes,
                    onFailure);
            var history = new HistoryFiles(new BlockLog(
                    new Segments(dataDir.history(shard), Segments.HISTORY),
                    new PeerCopies(peers, copyWindows, shard, PeerCall.Kind.FETCH_HISTORY),
                    onFailure));
            states.add(new ShardBooks(shard, node.fleet().shards(), winLog, history));
        }
        replica = new Replica<>(replicaSettings(node, snapshotEveryBytes), states, onFailure);
        origin.set(replica::origin);
        peers.onDisconnect(replica::doubt);
        node.onReload(fleet -> {
            // First, since dropping a node that never answered can open the gates.
            boolean isCurrent = IntStream.range(0, states.size())
                    .allMatch(shard -> replica.log(shard).stage() == Gate.Stage.OPEN);
            replica.follow(raftAddresses(fleet, self));
            peers.follow(fleet, replica::isMember, isCurrent);
        });
        Inbound inbound = new Inbound(
                replica::origin,
                this::deliver,
                suspicion -> {
                    if (suspicion.shard() < watches.size()) {
                        watches.get(suspicion.shard()).hear(suspicion.body());
                    }
                },
                this::answer);

        Supplier<List<String>> peersInReach = () -> replica.reachablePeers().stream()
                .filter(peers.connected()::contains)
                .toList();
        var attendance = new Attendance(startNanos);
        // Its thread ends when it is idle, so it outlasts every caller and needs no closing.
        var edits = new ThreadPoolExecutor(
                0,
                1,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name("edits").daemon().factory());
        LedgerMetrics metrics = new LedgerMetrics(node.metrics());
        for (ShardBooks state : states) {
            var log = replica.log(state.shard());
            var leader = new ShardLeader(state, log, new LeaderOutbox(inbound), metrics.commitSeconds(state.shard()));
            leader.start(onFailure);
            var endpoint = new ShardEndpoint(
                    node, state.shard(), replica, leader, peers, inbound, attendance, edits, startNanos);
            endpoints.add(endpoint);
            var shard = new HostedShard(self.name(), state, log, leader, peers, endpoint);
            shards.add(shard);
            handOvers.add(new LeaderHandOver(node, replica, state.shard(), leader));
            watches.add(new LeaderWatch(node, state.shard(), log, peers));
            preferredLeaders.add(new PreferredLeader(node, shard, shards.getFirst(), peersInReach));
            clocks.add(new ClockReporter(
                    self.name(),
                    () -> booksSettings(node.fleet()),
                    () -> new KeyPins(node.fleet().signing().pinsInUse()),
                    () -> UserFeed.fingerprintIn(node.fleet()),
                    shard,
                    dataDir::initClocks));
            node.readiness().add("shard-" + state.shard(), shard::whyNotReady);
        }
        peers.onMessage(this::deliver);
        endpoints.forEach(ShardEndpoint::start);
        Runnable setTurn = () -> node.links().takeTurns(leadsAny() ? LEADERS_TURN : Duration.ZERO);
        shards.forEach(shard -> shard.log().onNewLeader(setTurn));
        metrics.watch(shards, replica);
        metrics.watchLosses(shards, node::fleet);
        var replicas = new Replicas(() -> NodeReport.of(node, Traffic.NONE), replica::reachablePeers, this::leaders);
        admin = new AdminApi(shards, node::fleet, replicas);
        admin.start();
        var users = new UserFeed(shards, node::fleet, admin.stores());
        upgrade = new FormatUpgrade(self.name(), shards, peers, admin::liveNodes, users::formats);
        node.links()
                .listen(
                        self.listenOn(self.linkPort()),
                        self.name(),
                        users.before(StatusFrame.divert(admin::hear, inbound)));
        node.http().mount("/", admin);
        node.http().mount(Wholeness.PATH, new Wholeness(node.readiness(), shards)::answer);
        var routes = new LedgerRoutes(
                        self.name(), shards, () -> node.fleet().ledgers(), replica::reachablePeers, upgrade::run)
                .routes();
        node.http().mount(LedgerRoutes.PATH, admin.serve(routes));
        AdminWarmUp.run(admin, node.fleet(), replicas);
    }

    /** Hands over each shard that this node leads, which costs less than an election, and stops. */
    @Override
    public void drain() throws IOException {
        preferredLeaders.forEach(PreferredLeader::close);
        watches.forEach(LeaderWatch::close);
        // Side by side, as each may wait for a successor that is slow. What is left then goes to an election.
        CompletableFuture.allOf(handOvers.stream()
                        .map(shard -> CompletableFuture.runAsync(shard::handOver, Thread::startVirtualThread))
                        .toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, HANDING_OVER.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        close();
    }

    void close() throws IOException {
        admin.stop();
        preferredLeaders.forEach(PreferredLeader::close);
        watches.forEach(LeaderWatch::close);
        clocks.forEach(ClockReporter::close);
        handOvers.forEach(LeaderHandOver::close);
        for (HostedShard shard : shards) {
            shard.leader().close();
            shard.books().winLog().close();
            shard.books().history().close();
        }
        replica.close();
    }

    HostedShard shard(int shard) {
        return shards.get(shard);
    }

    /** A peer that has too many shards keeps its link, so that it learns their number from the first one's reply. */
    private void deliver(String peer, Message message) {
        if (message.shard() < endpoints.size()) {
            endpoints.get(message.shard()).receive(peer, message);
        }
    }

    private byte[] answer(PeerCall call) throws IOException, InterruptedException {
        return call.kind() == PeerCall.Kind.FORMATS
                ? upgrade.answer()
                : shards.get(call.shard()).answer(call);
    }

    private boolean leadsAny() {
        return shards.stream().anyMatch(shard -> shard.log().electedTerm().isPresent());
    }

    private List<String> leaders() {
        return shards.stream()
                .map(shard -> Objects.toString(shard.log().status().leader(), ""))
                .toList();
    }

    private static BooksSettings booksSettings(FleetConfig fleet) {
        return new BooksSettings(fleet.winWindow(), fleet.horizon(), fleet.shards(), fleet.winRetention());
    }

    private static Map<String, String> raftAddresses(FleetConfig fleet, LedgerConfig self) {
        return fleet.ledgers().stream()
                .collect(Collectors.toMap(
                        LedgerConfig::name,
                        member -> fleet.route(self, member.raftAddress()).toString()));
    }

    private static ReplicaSettings replicaSettings(Node<LedgerConfig> node, long snapshotEveryBytes) {
        LedgerConfig self = node.self();
        return new ReplicaSettings(
                self.name(),
                new DataDir(self.dataDir()).log(),
                self.listenOn(self.raftPort()).resolve(),
                raftAddresses(node.fleet(), self),
                new ReplicaSettings.Tls(
                        node.certificate().keys(), node.certificate().trusting(Set.of(Role.LEDGER))),
                snapshotEveryBytes);
    }
}
