package org.tamberlane.consensus.gate;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tamberlane.consensus.gate.Origin.Stage;

/**
 * Settles a node's {@link Origin} from those of its peers, ahead of every shard's {@link Gate}.
 *
 * <ul>
 *   <li>A prepared disk founds a cluster with as many peers of its seed as meet every majority, or joins one that
 *       counts it among its founders.
 *   <li>An empty disk joins a history that so many peers have. So does a prepared one that missed the founding.
 *   <li>A history without founders' marks gets a random one from its upgrade. Once all members have it, no other disk is kin.
 *   <li>A node that a majority is foreign to must stop. Short of that it waits, and talks to none of them.
 * </ul>
 */
public final class Lineage {
    /** How long enough founders wait for the rest. */
    private static final long FOUNDING_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

    /** A peer that is not kin is asked several times in this. */
    private static final long MEMORY_NANOS = Duration.ofSeconds(5).toNanos();

    /** Each change is durable when its call returns. */
    public interface Disk {
        void save(Origin origin) throws IOException;

        /** Takes back the witness marks of a prepared disk, which may be a member's second. */
        void disown() throws IOException;
    }

    private record Heard(Origin origin, long nanos) {}

    private final Disk disk;
    private final int members;
    private final Map<String, Heard> heardByPeer = new TreeMap<>();
    private final Set<String> peersWithUpgradeMark = new HashSet<>();
    private volatile Origin own;
    private boolean isVouchedFor;
    private volatile int listed;
    private volatile int known;
    private @Nullable Long enoughSinceNanos;

    public Lineage(Origin own, int members, Disk disk) throws IOException {
        this.own = own;
        this.members = members;
        this.listed = members;
        this.known = members;
        this.disk = disk;
        if (members == 1 && own.stage() == Stage.PREPARED) {
            found(List.of());
        }
    }

    public Origin own() {
        return own;
    }

    /**
     * Takes the present numbers of ledger nodes. A founding still goes by those of the start, which are its first voters.
     *
     * @param listedNodes those of the fleet file, by which a disk joins
     * @param knownNodes with the members that it leaves out. It takes a majority of these to stop this node.
     */
    public void relist(int listedNodes, int knownNodes) {
        listed = listedNodes;
        known = knownNodes;
    }

    /** On an operator's word, a bare majority will do. */
    public synchronized void vouch() {
        isVouchedFor = true;
    }

    private int peersNeeded(int nodes) {
        return isVouchedFor ? nodes / 2 : Math.min(nodes - 1, nodes - nodes / 2);
    }

    /**
     * Takes the epoch of this replica's own state, if nothing else names its history.
     *
     * @throws IOException if the disk fails, or had another epoch, as after a snapshot from peers that name none
     */
    public void learnEpoch(long epoch) throws IOException {
        // Most calls bring no news, and must not wait for a lock under which the disk is written.
        if (epoch != 0 && own.isUnmarked() && own.epoch() != epoch) {
            takeEpoch(epoch);
        }
    }

    private synchronized void takeEpoch(long epoch) throws IOException {
        if (own.epoch() == 0) {
            become(own.withEpoch(epoch));
        } else if (own.epoch() != epoch) {
            throw new IOException(
                    "This node was sent the books of another founding, restore or backup: it " + own.describe()
                            + ", and their sender " + own.withEpoch(epoch).describe()
                            + ". If that is the ledger to keep, empty this node's data folder and start it without init or restore");
        }
    }

    /** Takes the mark that an upgrade has put in this replica's own state, or zero, if nothing else names its history. */
    public void learnUpgradeMark(long mark) throws IOException {
        if (mark != 0 && own.isUnmarked() && own.upgradeMark() == 0) {
            synchronized (this) {
                become(own.withUpgradeMark(mark));
                sealIfAllAreMarked();
            }
        }
    }

    private void sealIfAllAreMarked() throws IOException {
        if (peersWithUpgradeMark.size() >= members - 1) {
            become(own.sealed());
        }
    }

    /** @throws IOException if the disk fails, or if this node must stop */
    public synchronized void hear(String peer, Origin origin, long nowNanos) throws IOException {
        if (own.isUnmarked() && own.upgradeMark() != 0 && own.upgradeMark() == origin.upgradeMark()) {
            peersWithUpgradeMark.add(peer);
            if (origin.isUnmarked()) {
                sealIfAllAreMarked();
            } else {
                become(own.sealed());
            }
        }
        heardByPeer.put(peer, new Heard(origin, nowNanos));
        heardByPeer.values().removeIf(heard -> nowNanos - heard.nanos > MEMORY_NANOS);
        List<Origin> heard = heardByPeer.values().stream().map(Heard::origin).toList();
        // A ledger's last disks do not give way to nodes that have founded nothing.
        List<Origin> foreign = heard.stream()
                .filter(each ->
                        own.isForeignTo(each) && (own.stage() != Stage.FOUNDED || each.stage() == Stage.FOUNDED))
                .toList();
        if (foreign.size() > known / 2) {
            // An empty disk can join a ledger, but can't help to found one.
            String advice = foreign.stream()
                                    .filter(each -> each.stage() == Stage.FOUNDED)
                                    .count()
                            > known / 2
                    ? "start it without init or restore"
                    : "prepare it as they were, with init or with a restore of the same file";
            throw new IOException("Most ledger nodes come from another founding, restore or backup: " + differences()
                    + ". If theirs is the ledger to keep, empty this node's data folder and " + advice
                    + ". To restore a backup, stop every ledger node, and restore the same file on each");
        }
        if (own.stage() != Stage.FOUNDED) {
            settle(heard, nowNanos);
        }
    }

    /** For the operator: the peers that this node can never work with, or that it has no history yet. */
    public synchronized Optional<String> obstacle() {
        if (heardByPeer.values().stream().anyMatch(heard -> own.isForeignTo(heard.origin))) {
            return Optional.of("some peers come from another founding, restore or backup: " + differences());
        }
        List<String> blank = blankPeers();
        if (own.stage() == Stage.PREPARED && !blank.isEmpty()) {
            return Optional.of("this node %s. That takes %d prepared nodes, and %s have empty disks"
                    .formatted(own.describe(), peersNeeded(members) + 1, blank));
        }
        return own.stage() == Stage.FOUNDED ? Optional.empty() : Optional.of("this node " + own.describe());
    }

    /** Those that have lately said that they belong to no ledger. */
    public synchronized List<String> blankPeers() {
        return heardByPeer.entrySet().stream()
                .filter(peer -> peer.getValue().origin.stage() == Stage.BLANK)
                .map(Map.Entry::getKey)
                .toList();
    }

    private void settle(List<Origin> heard, long nowNanos) throws IOException {
        for (Origin origin : heard) {
            if (origin.stage() == Stage.FOUNDED && !own.isForeignTo(origin)) {
                if (own.sharesFounderWith(origin)) {
                    become(origin);
                    return;
                }
                if (heard.stream().filter(origin::isKinOf).count() >= peersNeeded(listed)) {
                    if (own.stage() == Stage.PREPARED) {
                        disk.disown();
                    }
                    // Peers that know no epoch are kin of any, so only its own state can tell this disk's.
                    become(origin.withEpoch(0));
                    return;
                }
            }
        }
        List<Origin> founders = heard.stream()
                .filter(each -> each.stage() == Stage.PREPARED && !own.isForeignTo(each))
                .toList();
        if (own.stage() != Stage.PREPARED || founders.size() < peersNeeded(members)) {
            enoughSinceNanos = null;
            return;
        }
        if (enoughSinceNanos == null) {
            enoughSinceNanos = nowNanos;
        }
        if (founders.size() == members - 1 || nowNanos - enoughSinceNanos >= FOUNDING_WAIT_NANOS) {
            found(founders);
        }
    }

    private void found(List<Origin> others) throws IOException {
        Map<String, Long> founders = new HashMap<>(own.founders());
        others.forEach(other -> founders.putAll(other.founders()));
        become(new Origin(Stage.FOUNDED, own.seed(), founders));
    }

    private void become(Origin origin) throws IOException {
        disk.save(origin);
        own = origin;
    }

    private String differences() {
        return heardByPeer.entrySet().stream()
                .filter(peer -> own.isForeignTo(peer.getValue().origin))
                .map(peer -> peer.getKey() + " " + peer.getValue().origin.describe())
                .collect(Collectors.joining("; ", "this node " + own.describe() + ", apart from theirs; ", ""));
    }
}
