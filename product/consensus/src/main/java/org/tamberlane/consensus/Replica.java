package org.tamberlane.consensus;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.GroupManagementRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentLimit;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;
import org.tamberlane.consensus.gate.Lineage;
import org.tamberlane.consensus.gate.Origin;
import org.tamberlane.consensus.storage.OriginFile;
import org.tamberlane.consensus.storage.ReplicatedState;
import org.tamberlane.consensus.storage.ShardFolder;
import org.tamberlane.consensus.storage.ShardRepair;
import org.tamberlane.consensus.storage.SnapshotFiles;
import org.tamberlane.consensus.transport.GuardedTransport;
import org.tamberlane.consensus.transport.OriginHeaders;
import org.tamberlane.consensus.transport.Prober;
import org.tamberlane.consensus.transport.ReplicaSettings;
import org.tamberlane.consensus.transport.ShardGuard;
import org.tamberlane.consensus.transport.Voters;

/** One process's replicas of every shard: a Ratis server with a Raft group for each. */
public final class Replica<R> implements Closeable {
    /** Past the start of a log, so that a leader sends the seed to a replica that comes with an empty disk. */
    private static final long SEED_INDEX = 1_000;

    private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);
    private static final Duration EPOCH_PATIENCE = Duration.ofSeconds(5);

    static {
        // Ratis would end the process if it can't listen, which a node takes for a request to stop.
        // The first use of that class replaces the handler.
        Thread.UncaughtExceptionHandler handler = Thread.getDefaultUncaughtExceptionHandler();
        ExitUtils.disableSystemExit();
        Thread.setDefaultUncaughtExceptionHandler(handler);
    }

    private final ReplicaSettings settings;
    private final Consumer<Throwable> onFailure;
    private final Lineage lineage;
    private final GuardedTransport transport;
    private final RaftServer server;
    private final Map<RaftGroupId, ShardMachine<R>> machinesByGroup = new ConcurrentHashMap<>();
    private final List<ReplicatedLog<R>> logs = new ArrayList<>();
    private final List<ShardGuard> guards = new ArrayList<>();
    private final List<SegmentLimit> segmentLimits = new ArrayList<>();
    private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
    private final Roster roster;
    private final Thread watch;
    private volatile Set<String> listed;
    private Map<String, String> listedAddresses = Map.of();
    private volatile boolean running;

    /**
     * Starts on whatever the directory holds. What is missing there, or proves to be damaged, is fetched from peers. Any
     * other failure is thrown, and gives up nothing.
     *
     * @param onFailure told when the replica can't go on, as with a full disk or a broken invariant
     */
    public Replica(ReplicaSettings settings, List<? extends ReplicatedState<R>> shards, Consumer<Throwable> onFailure)
            throws IOException {
        this.settings = settings;
        this.onFailure = onFailure;
        listed = Set.copyOf(settings.members().keySet());
        RaftProperties properties = RatisSettings.of(settings, shards.size());
        lineage = openLineage(shards.size());
        transport = new GuardedTransport(settings, shards.size(), new OriginHeaders(lineage, this::fail));
        roster = new Roster(settings.name(), transport);
        // Shown the folder now, Ratis would load the shards in it with no members, and skip those that fail to load.
        RaftServerConfigKeys.setStorageDir(properties, List.of());
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(settings.name()))
                .setParameters(transport.install(properties))
                .setProperties(properties)
                .setStateMachineRegistry(machinesByGroup::get)
                .build();
        // Given one folder, Ratis would format a shard whenever it fails to list that. The second never exists.
        Path parent = Files.createDirectories(settings.directory());
        RaftServerConfigKeys.setStorageDir(
                properties, List.of(parent.toFile(), parent.resolve("none").toFile()));
        try {
            server.start();
        } catch (ExitUtils.ExitException e) {
            throw new IOException(
                    "cannot listen on the Raft port: "
                            + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
                    e);
        }
        for (int shard = 0; shard < shards.size(); shard++) {
            ShardFolder folder = new ShardFolder(settings.directory(), shard);
            ShardMachine<R> machine = loadOrExplain(folder, shards.get(shard));
            RaftServer.Division division = server.getDivision(folder.groupId());
            ShardGuard guard = new ShardGuard(
                    division,
                    machine.elections(),
                    folder,
                    settings.members().size(),
                    this::peersWithADisk,
                    machine::isWhole,
                    machine::isUsable,
                    () -> isCutOffFrom(Voters.namesOf(division.getRaftConf().getCurrentPeers())),
                    transport.strain(),
                    this::fail);
            logs.add(new ReplicatedLog<>(division, machine, guard, lineage, settings.name(), roster));
            guards.add(guard);
            segmentLimits.add(new SegmentLimit(division.getRaftLog()));
        }
        replayToEpoch(shards.getFirst());
        running = true;
        Throwable early = firstFailure.get();
        if (early != null) {
            running = false;
            throw cannotLoad(early);
        }
        guards.forEach(transport::admit);
        follow(settings.members());
        watch = Thread.ofPlatform().name("raft-watch").daemon().start(this::watchRaft);
    }

    /**
     * Begins to prepare an unused disk for a new cluster, which only disks of the same seed can found together.
     *
     * @param seed says what the logs will start from
     */
    public static void prepare(Path directory, String name, String seed) throws IOException {
        new OriginFile(directory).write(Origin.prepared(seed, name, new SecureRandom().nextLong()));
    }

    /** Ends {@link #prepare}. Declares that this replica's empty logs are a new cluster's. Without that, a replica only ever joins one. */
    public static void found(Path directory, int shards) throws IOException {
        for (int shard = 0; shard < shards; shard++) {
            new ShardFolder(directory, shard).markWitness();
        }
    }

    /**
     * Starts a shard's log from a saved state instead of from nothing. It comes between {@link #prepare}, whose seed must
     * stand for the state and the term, and {@link #found}.
     */
    public static void seed(Path directory, int shard, long term, ReplicatedState.Snapshot state) throws IOException {
        ShardFolder folder = new ShardFolder(directory, shard);
        folder.format(term);
        SnapshotFiles snapshots = new SnapshotFiles(folder);
        snapshots.publish(TermIndex.valueOf(term, SEED_INDEX), snapshots.write(state));
    }

    public Origin origin() {
        return lineage.own();
    }

    public ReplicatedLog<R> log(int shard) {
        return logs.get(shard);
    }

    /** The other replicas that answered when last asked, and have not been {@link #doubt}ed since. */
    public List<String> reachablePeers() {
        return roster.reachable();
    }

    /** Takes up a later list of nodes, as in {@link ReplicaSettings#members}. That changes no vote. */
    public synchronized void follow(Map<String, String> addressByName) {
        listedAddresses = Map.copyOf(addressByName);
        listed = Set.copyOf(addressByName.keySet());
        roster.follow(addressByName, this::isMember);
        lineage.relist(listed.size(), roster.probers().size() + 1);
    }

    /** Of any shard. */
    public boolean isMember(String name) {
        return logs.stream().anyMatch(log -> log.division().getRaftConf().getPeer(RaftPeerId.valueOf(name)) != null);
    }

    /** Whether Raft's calls are known to reach no majority of these members. Ask only while a shard has no leader. */
    public boolean isCutOffFrom(List<String> members) {
        long silent = members.stream()
                .flatMap(name -> roster.prober(name).stream())
                .filter(Prober::isSilent)
                .count();
        return members.size() - silent <= members.size() / 2;
    }

    /** A leader has fallen silent, so {@link #isCutOffFrom} will soon be asked. */
    public void askSoon(List<String> members) {
        members.forEach(name -> roster.prober(name).ifPresent(Prober::askSoon));
    }

    /** There is a sign that a peer is lost, such as a broken link. */
    public void doubt(String peer) {
        roster.prober(peer).ifPresent(Prober::doubt);
    }

    @Override
    public void close() throws IOException {
        running = false;
        watch.interrupt();
        roster.close();
        for (ReplicatedLog<R> log : logs) {
            CacheEviction.stop(log.division().getRaftLog());
        }
        server.close();
        transport.close();
    }

    private List<String> peersWithADisk() {
        List<String> blank = lineage.blankPeers();
        return listed.stream()
                .filter(name -> !name.equals(settings.name()) && !blank.contains(name))
                .sorted()
                .toList();
    }

    private static List<RaftPeer> peers(ReplicaSettings settings) {
        return new TreeMap<>(settings.members())
                .entrySet().stream()
                        .map(member -> RaftPeer.newBuilder()
                                .setId(member.getKey())
                                .setAddress(member.getValue())
                                .build())
                        .toList();
    }

    private Lineage openLineage(int shards) throws IOException {
        var file = new OriginFile(settings.directory());
        Origin origin = file.read();
        for (int shard = 0; shard < shards; shard++) {
            var folder = new ShardFolder(settings.directory(), shard);
            new ShardRepair(folder).takeBack(!origin.equals(Origin.BLANK));
            if (origin.stage() == Origin.Stage.PREPARED && !folder.isWitness()) {
                throw new IOException("The init or restore of " + settings.directory()
                        + " did not finish. Empty the data folder, and run it again");
            }
        }
        file.write(origin);
        return new Lineage(origin, settings.members().size(), new Lineage.Disk() {
            @Override
            public void save(Origin settled) throws IOException {
                file.write(settled);
            }

            @Override
            public void disown() throws IOException {
                for (ShardGuard guard : guards) {
                    guard.disown();
                }
            }
        });
    }

    /** A disk without founders' marks should know its epoch before it talks. A snapshot has that, or the log's first entries. */
    private void replayToEpoch(ReplicatedState<R> firstShard) throws IOException {
        ReplicatedLog<R> log = logs.getFirst();
        long startNanos = System.nanoTime();
        while (origin().equals(Origin.UNNAMED)
                && firstShard.epoch().isEmpty()
                && log.appliedIndex() < log.committedIndex()
                && System.nanoTime() - startNanos < EPOCH_PATIENCE.toNanos()) {
            LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
        }
        lineage.learnEpoch(firstShard.epoch().orElse(0));
    }

    private ShardMachine<R> loadOrExplain(ShardFolder folder, ReplicatedState<R> state) throws IOException {
        try {
            return load(folder, state);
        } catch (IOException | RuntimeException e) {
            throw cannotLoad(e);
        }
    }

    private IOException cannotLoad(Throwable failure) {
        String root = Throwables.getRootCause(failure).toString();
        String message = Objects.requireNonNullElse(failure.getMessage(), root);
        return new IOException(
                "Can't load the log in %s: %s"
                        .formatted(
                                settings.directory(), message.contains(root) ? message : message + " (" + root + ")"),
                failure);
    }

    private ShardMachine<R> load(ShardFolder folder, ReplicatedState<R> state) throws IOException {
        // The origin has the first shard's epoch.
        boolean isFirst = logs.isEmpty();
        ShardMachine.EpochCheck epochCheck = epoch -> {
            if (isFirst) {
                lineage.learnEpoch(epoch);
                lineage.learnUpgradeMark(state.upgradeMark());
            }
        };
        ShardMachine<R> machine = new ShardMachine<>(
                state,
                folder,
                settings.snapshotEveryBytes(),
                () -> machinesByGroup.values().stream().anyMatch(ShardMachine::isWritingSnapshot),
                epochCheck,
                this::fail);
        machinesByGroup.put(folder.groupId(), machine);
        RaftGroup group = RaftGroup.valueOf(folder.groupId(), peers(settings));
        ClientId client = ClientId.randomId();
        // Before Ratis applies any entry, which moves the mark.
        Optional<TermIndex> committed = folder.commitMark().read();
        var repair = new ShardRepair(folder);
        long last = repair.mend(settings.members().size() > 1).index();
        if (committed.isPresent() && committed.get().getIndex() > last) {
            folder.markLost(committed.get());
        }
        repair.aboutToLoad();
        server.groupManagement(GroupManagementRequest.newAdd(client, server.getId(), 0, group, false));
        RaftServer.Division division = server.getDivision(folder.groupId());
        RaftLog log = division.getRaftLog();
        // Ratis takes some files that it can't read for missing ones.
        if (log.getNextIndex() - 1 != last
                || division.getRaftConf().getLogEntryIndex()
                        < folder.membersFile().index()) {
            throw new IOException("Raft could not read all of the shard's files");
        }
        repair.loaded();
        committed
                .filter(mark -> mark.equals(log.getTermIndex(mark.getIndex())))
                .ifPresent(mark -> log.updateCommitIndex(mark.getIndex(), mark.getTerm(), false));
        return machine;
    }

    /** A member keeps its old address only until it is removed. */
    private synchronized void followRemovals() {
        if (running && listedAddresses.keySet().stream().anyMatch(name -> !isMember(name) && hasMoved(name))) {
            follow(listedAddresses);
        }
    }

    private boolean hasMoved(String name) {
        return roster.address(name)
                .filter(known -> !known.equals(listedAddresses.get(name)))
                .isPresent();
    }

    /** When its applying or its writing thread throws, Ratis has that thread wait for itself to end, and tells nobody. */
    private void watchRaft() {
        try {
            while (logs.stream().allMatch(ReplicatedLog::isAlive)) {
                for (ShardGuard guard : guards) {
                    // A sole member's wait can end with no probe answered: the others are blank, or no longer listed.
                    if (guard.isPolling()) {
                        guard.advance();
                    }
                }
                if (guards.stream().anyMatch(ShardGuard::isBeingReplaced)
                        && guards.stream().allMatch(ShardGuard::hasDeparted)) {
                    throw new IOException("This node has been replaced, and is no longer a member");
                }
                followRemovals();
                for (SegmentLimit limit : segmentLimits) {
                    limit.check();
                }
                Thread.sleep(WATCH_INTERVAL);
            }
            fail(new IOException(ShardMachine.RAFT_STOPPED));
        } catch (IOException | RuntimeException | Error e) {
            fail(e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void fail(Throwable cause) {
        firstFailure.compareAndSet(null, cause);
        if (running) {
            onFailure.accept(cause);
        }
    }
}
