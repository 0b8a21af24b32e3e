package org.tamberlane.ledger.leadership;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.consensus.Replica;
import org.tamberlane.consensus.ReplicatedLog;
import org.tamberlane.node.Node;
import org.tamberlane.node.config.LedgerConfig;

/**
 * Has a leader hand its shard over when it stops, and when its disk is slow: it commits nothing that it has not written
 * itself, yet its heartbeats would keep it in office.
 */
public final class LeaderHandOver {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderHandOver.class);
    /** Counted from when distant replicas have written the same entry, so that a burst that slows every disk does not count. */
    private static final Duration SLOW_WRITE = Duration.ofMillis(150);

    private static final int SLOW_WRITES_IN_A_ROW = 4;
    private static final Duration WHILE_FOLLOWING = Duration.ofSeconds(1);
    private static final Duration REST = Duration.ofSeconds(10);

    private final Node<LedgerConfig> node;
    private final int shard;
    private final ReplicatedLog<?> log;
    private final Replica<?> replica;
    private final Thread diskWatch;

    public LeaderHandOver(Node<LedgerConfig> node, Replica<?> replica, int shard) {
        this.node = node;
        this.shard = shard;
        this.log = replica.log(shard);
        this.replica = replica;
        this.diskWatch =
                Thread.ofPlatform().name("disk-watch-" + shard).daemon().start(this::watchDisk);
    }

    /** Does nothing unless this node leads the shard. */
    public void handOver() {
        List<String> successors = line(
                        node.fleet().ledgers(), node.self().name(), log.status().members())
                .stream()
                .filter(replica.reachablePeers()::contains)
                .toList();
        for (String successor : successors) {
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

    public void close() {
        diskWatch.interrupt();
    }

    /** The leader's neighbours come first: they are as near as it is to the other replicas and to the brokers. */
    static List<String> line(List<LedgerConfig> ledgers, String leader, List<String> members) {
        List<String> region = ledgers.stream()
                .filter(each -> each.name().equals(leader))
                .map(LedgerConfig::region)
                .toList();
        return ledgers.stream()
                .sorted(Comparator.comparing(each -> !region.contains(each.region())))
                .map(LedgerConfig::name)
                .filter(name -> !name.equals(leader) && members.contains(name))
                .toList();
    }

    private void watchDisk() {
        try {
            for (int slowWrites = 0; ; ) {
                long writtenElsewhere = log.durableElsewhereIndex();
                Thread.sleep(log.electedTerm().isPresent() ? SLOW_WRITE : WHILE_FOLLOWING);
                slowWrites = log.durableIndex() < writtenElsewhere ? slowWrites + 1 : 0;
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
