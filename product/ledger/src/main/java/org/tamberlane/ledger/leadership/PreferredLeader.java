package org.tamberlane.ledger.leadership;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.ledger.shard.HostedShard;
import org.tamberlane.node.Node;
import org.tamberlane.node.Watcher;
import org.tamberlane.node.config.LedgerConfig;

/**
 * Brings a shard's leadership to the region with the most replicas, where a majority needs the fewest distant ones. One
 * node there asks for it, once it has kept up for a while under a leader elsewhere.
 */
public final class PreferredLeader {
    private static final Logger LOG = LoggerFactory.getLogger(PreferredLeader.class);
    private static final Duration CHECK = Duration.ofSeconds(1);

    /** It doubles with each attempt, so that a node that can't hold the office does not keep taking it. */
    private static final int FIRST_PATIENCE_CHECKS = 30;

    private static final int MOST_PATIENCE_CHECKS = 3_600;
    private static final int MOST_ENTRIES_BEHIND = 10;

    /** A slower disk keeps up with a quiet log, but would be slow to win the election and soon give the shard up. */
    private static final Duration LONGEST_WRITE = Duration.ofMillis(100);

    private final Node<LedgerConfig> node;
    private final HostedShard shard;
    private final Thread thread;

    public PreferredLeader(Node<LedgerConfig> node, HostedShard shard) {
        this.node = node;
        this.shard = shard;
        this.thread = Watcher.start("preferred-leader", this::watch);
    }

    /** The node that should lead in this leader's place, if any. Shards are dealt out to the home region's nodes. */
    static @Nullable String betterLeader(List<LedgerConfig> ledgers, String leader, int shard) {
        Map<String, List<String>> namesByRegion = ledgers.stream()
                .collect(Collectors.groupingBy(
                        LedgerConfig::region, Collectors.mapping(LedgerConfig::name, Collectors.toList())));
        int most = namesByRegion.values().stream().mapToInt(List::size).max().orElse(0);
        List<String> home = namesByRegion.values().stream()
                .filter(names -> names.size() == most)
                .flatMap(List::stream)
                .sorted()
                .toList();
        return home.contains(leader) ? null : home.get(shard % home.size());
    }

    public void close() {
        thread.interrupt();
    }

    private void watch() throws InterruptedException {
        var patience = new Patience();
        while (true) {
            Thread.sleep(CHECK);
            if (patience.hasRunOut(shouldLead(), shard.log().lastWrite())) {
                ask();
            }
        }
    }

    private boolean shouldLead() {
        var status = shard.log().status();
        String leader = status.leader();
        List<LedgerConfig> members = node.fleet().ledgers().stream()
                .filter(each -> status.members().contains(each.name()))
                .toList();
        return leader != null
                && !members.isEmpty()
                && node.self()
                        .name()
                        .equals(betterLeader(members, leader, shard.books().shard()))
                && shard.whyNotReady().isEmpty()
                && status.committedIndex() - status.appliedIndex() <= MOST_ENTRIES_BEHIND
                && shard.log().lastIndex() - shard.log().durableIndex() <= MOST_ENTRIES_BEHIND;
    }

    private void ask() throws InterruptedException {
        try {
            shard.askToLead();
        } catch (IOException e) {
            LOG.warn("Could not take over shard {}: {}", shard.books().shard(), e.getMessage());
        }
    }

    /** Counts the checks in a row at which this node should lead. */
    static final class Patience {
        private int checks = FIRST_PATIENCE_CHECKS;
        private int waited;

        boolean hasRunOut(boolean shouldLead, Duration lastWrite) {
            waited = shouldLead ? waited + 1 : 0;
            if (waited < checks || lastWrite.compareTo(LONGEST_WRITE) > 0) {
                return false;
            }
            waited = 0;
            checks = Math.min(2 * checks, MOST_PATIENCE_CHECKS);
            return true;
        }
    }
}
