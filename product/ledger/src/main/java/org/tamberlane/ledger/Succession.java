package org.tamberlane.ledger;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.consensus.ReplicatedLog;
import org.tamberlane.node.Node;
import org.tamberlane.node.config.LedgerConfig;

/**
 * Hands a shard's leadership to a peer: when the node stops, and when its disk is slow. A leader commits nothing that
 * it has not written itself, yet its heartbeats would keep it in office.
 */
final class Succession {
    private static final Logger LOG = LoggerFactory.getLogger(Succession.class);
    private static final Duration SLOW_WRITE = Duration.ofMillis(500);
    private static final int SLOW_WRITES_IN_A_ROW = 4;
    /** If every disk is slow, leadership must not go round and round. */
    private static final Duration REST = Duration.ofMinutes(1);

    private final Node<LedgerConfig> node;
    private final int shard;
    private final ReplicatedLog<?> log;
    private final Supplier<List<String>> reachablePeers;
    private final Thread diskWatch;

    Succession(Node<LedgerConfig> node, int shard, ReplicatedLog<?> log, Supplier<List<String>> reachablePeers) {
        this.node = node;
        this.shard = shard;
        this.log = log;
        this.reachablePeers = reachablePeers;
        this.diskWatch = Thread.startVirtualThread(this::watchDisk);
    }

    /** Does nothing unless this node leads the shard. */
    void handOver() {
        for (String successor : successors()) {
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

    void close() {
        diskWatch.interrupt();
    }

    /** A neighbour comes first: it is as near to the other replicas and to the brokers as this node. */
    private List<String> successors() {
        return node.fleet().ledgers().stream()
                .sorted(Comparator.comparing(peer -> !peer.region().equals(node.self().region())))
                .map(LedgerConfig::name)
                .filter(reachablePeers.get()::contains)
                .filter(log.status().members()::contains)
                .toList();
    }

    private void watchDisk() {
        try {
            for (int slowWrites = 0; ; ) {
                long appended = log.lastIndex();
                Thread.sleep(SLOW_WRITE);
                boolean slow = log.durableIndex() < appended && node.self().name().equals(log.status().leader());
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
