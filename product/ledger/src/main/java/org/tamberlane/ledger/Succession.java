package org.tamberlane.ledger;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.consensus.LogStatus;
import org.tamberlane.consensus.Replica;
import org.tamberlane.consensus.ReplicatedLog;
import org.tamberlane.node.Node;
import org.tamberlane.node.config.LedgerConfig;

/**
 * Moves a shard's leadership sooner than an election time-out would. A leader hands it over when it stops, and when its
 * disk is slow: it commits nothing that it has not written itself, yet its heartbeats would keep it in office. And when
 * a leader's process dies, its links break at once, so the next in line stands before the brokers' permits run out.
 */
final class Succession {
    private static final Logger LOG = LoggerFactory.getLogger(Succession.class);
    /** Lets the leader's last entries arrive, so that the candidate has them. */
    private static final Duration LAST_ENTRIES = Duration.ofMillis(50);
    /** Long enough for one candidate's request to reach the next in line. */
    private static final Duration TURN = Duration.ofMillis(350);

    private static final Duration SLOW_WRITE = Duration.ofMillis(500);
    private static final int SLOW_WRITES_IN_A_ROW = 4;
    /** If every disk is slow, leadership must not go round and round. */
    private static final Duration REST = Duration.ofMinutes(1);

    private final Node<LedgerConfig> node;
    private final int shard;
    private final ReplicatedLog<?> log;
    private final Replica<?> replica;
    private final Thread diskWatch;
    private volatile boolean closed;

    Succession(Node<LedgerConfig> node, Replica<?> replica, int shard) {
        this.node = node;
        this.shard = shard;
        this.log = replica.log(shard);
        this.replica = replica;
        this.diskWatch = Thread.startVirtualThread(this::watchDisk);
    }

    /** Does nothing unless this node leads the shard. */
    void handOver() {
        for (String successor : lineOfSuccession(node.self().name())) {
            if (!node.self().name().equals(log.status().leader())) {
                return;
            }
            try {
                log.handOver(successor);
                LOG.info("Handed shard {} over to {}", shard, successor);
            } catch (IOException e) {
                LOG.warn("{} did not take over shard {}: {}", successor, shard, e.getMessage());
            }
        }
    }

    void onDisconnect(String peer) {
        LogStatus status = log.status();
        // A link that ends after a silence was cut, and this node may be the one that is cut off.
        if (peer.equals(status.leader()) && log.leaderSilence().compareTo(TURN) < 0) {
            Thread.startVirtualThread(() -> standIfNobodyDoes(peer, status.term()));
        }
    }

    void close() {
        closed = true;
        diskWatch.interrupt();
    }

    private void standIfNobodyDoes(String leader, long term) {
        try {
            int place = lineOfSuccession(leader).indexOf(node.self().name());
            long turnNanos = System.nanoTime()
                    + LAST_ENTRIES.plus(TURN.multipliedBy(place)).toNanos();
            if (place < 0 || !replica.isDead(leader)) {
                return;
            }
            TimeUnit.NANOSECONDS.sleep(turnNanos - System.nanoTime());
            if (!closed && log.status().term() == term) {
                LOG.info("{} has died; standing for shard {}", leader, shard);
                log.standInFor(leader);
            }
        } catch (IOException | InterruptedException e) {
            LOG.info("Not standing for shard {}: {}", shard, e.getMessage());
        }
    }

    /** The leader's neighbours come first: they are as near as it is to the other replicas and to the brokers. */
    private List<String> lineOfSuccession(String leader) {
        List<LedgerConfig> ledgers = node.fleet().ledgers();
        List<String> region = ledgers.stream()
                .filter(each -> each.name().equals(leader))
                .map(LedgerConfig::region)
                .toList();
        List<String> reachable = replica.reachablePeers();
        return ledgers.stream()
                .sorted(Comparator.comparing(each -> !region.contains(each.region())))
                .map(LedgerConfig::name)
                .filter(name -> !name.equals(leader)
                        && (reachable.contains(name) || name.equals(node.self().name())))
                .filter(log.status().members()::contains)
                .toList();
    }

    private void watchDisk() {
        try {
            for (int slowWrites = 0; ; ) {
                long appended = log.lastIndex();
                Thread.sleep(SLOW_WRITE);
                boolean slow = log.durableIndex() < appended
                        && node.self().name().equals(log.status().leader());
                slowWrites = slow ? slowWrites + 1 : 0;
                if (slowWrites >= SLOW_WRITES_IN_A_ROW) {
                    LOG.warn("The disk is too slow to lead shard {}", shard);
                    handOver();
                    Thread.sleep(REST);
                    slowWrites = 0;
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
