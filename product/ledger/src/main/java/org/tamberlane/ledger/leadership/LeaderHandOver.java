package org.tamberlane.ledger.leadership;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.consensus.Replica;
import org.tamberlane.consensus.ReplicatedLog;
import org.tamberlane.ledger.shard.ShardLeader;
import org.tamberlane.node.Node;
import org.tamberlane.node.Watcher;
import org.tamberlane.node.config.LedgerConfig;

/**
 * Has a leader hand its shard over when it stops, and when it makes too little {@link LeaderProgress}: it commits nothing that
 * it has not written itself, and answers nothing that it has not applied, yet its heartbeats would keep it in office.
 */
public final class LeaderHandOver {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderHandOver.class);
    private static final Duration HANDING_OVER = Duration.ofMillis(600);
    private static final Duration WHILE_FOLLOWING = Duration.ofMillis(500);
    private static final Duration REST = Duration.ofSeconds(10);
    /** Longer than a node with a slow disk keeps a shard. */
    private static final Duration NEW_IN_OFFICE = REST.multipliedBy(3);

    private final Node<LedgerConfig> node;
    private final int shard;
    private final ReplicatedLog<?> log;
    private final Replica<?> replica;
    private final ShardLeader leader;
    private final Thread watch;
    private long restedNanos = System.nanoTime();
    private @Nullable String predecessor;
    private long followedNanos;

    public LeaderHandOver(Node<LedgerConfig> node, Replica<?> replica, int shard, ShardLeader leader) {
        this.node = node;
        this.shard = shard;
        this.log = replica.log(shard);
        this.replica = replica;
        this.leader = leader;
        this.watch = Watcher.start("progress-" + shard, this::watch);
    }

    /** Does nothing unless this node leads the shard. */
    public void handOver() {
        handOver(null);
    }

    private void handOver(@Nullable String lastResort) {
        List<String> successors =
                withLast(line(node.fleet().ledgers(), node.self().name(), log.members()), lastResort).stream()
                        .filter(replica.reachablePeers()::contains)
                        .toList();
        for (String successor : successors) {
            if (!node.self().name().equals(log.leader())) {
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
        watch.interrupt();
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

    static List<String> withLast(List<String> line, @Nullable String last) {
        return line.stream()
                .sorted(Comparator.comparing(name -> name.equals(last)))
                .toList();
    }

    private void watch() throws InterruptedException {
        while (true) {
            String leading = log.leader();
            if (leading != null && !leading.equals(node.self().name())) {
                predecessor = leading;
                followedNanos = System.nanoTime();
            }
            OptionalLong term = log.electedTerm();
            if (term.isPresent() && log.members().size() > 1) {
                watchTerm(term.getAsLong());
            }
            Thread.sleep(WHILE_FOLLOWING);
        }
    }

    /** Nothing here waits for the disk, the books or the node's own log output. */
    private void watchTerm(long term) throws InterruptedException {
        var progress = new LeaderProgress(sample());
        while (true) {
            Thread.sleep(LeaderProgress.INTERVAL);
            if (!log.electedTerm().equals(OptionalLong.of(term))) {
                return;
            }
            LeaderProgress.Verdict verdict =
                    progress.judge(sample(), log.leadingTerm().isPresent());
            if (verdict == LeaderProgress.Verdict.STUCK) {
                // Ratis refuses to hand over before the term's first entry is applied, and during a change of members.
                var _ = startHandOver("This node is stuck, and gives up shard {}")
                        .join(HANDING_OVER);
                log.resign(term, REST);
                return;
            }
            if (verdict == LeaderProgress.Verdict.SLOW_DISK && System.nanoTime() - restedNanos >= 0) {
                restedNanos = System.nanoTime() + REST.toNanos();
                var _ = startHandOver("The disk is too slow to lead shard {}");
            }
        }
    }

    /** A recent predecessor may have left for the same reason, and two slow neighbours would only take turns. */
    private Thread startHandOver(String why) {
        String lastResort = System.nanoTime() - followedNanos < NEW_IN_OFFICE.toNanos() ? predecessor : null;
        return Thread.startVirtualThread(() -> {
            LOG.warn(why, shard);
            handOver(lastResort);
        });
    }

    private LeaderProgress.Sample sample() {
        long committed = log.committedIndex();
        long applied = log.appliedIndex();
        return new LeaderProgress.Sample(
                log.durableIndex(),
                log.durableElsewhereIndex(),
                committed,
                applied,
                applied < committed ? log.appliedElsewhereIndex() : applied,
                cpuNanos(log.applyingThread()),
                leader.tickUnderWay(),
                cpuNanos(leader.thread()));
    }

    private static long cpuNanos(@Nullable Thread thread) {
        return thread == null ? 0 : ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
    }
}
