package org.tamberlane.ledger.leadership;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.state.LeaderRegion.Choice;
import org.tamberlane.consensus.LogStatus;
import org.tamberlane.ledger.shard.HostedShard;
import org.tamberlane.node.Node;
import org.tamberlane.node.Watcher;
import org.tamberlane.node.config.LedgerConfig;

/**
 * Brings a shard's leadership to the region that an operator has chosen, or else to the one with the most replicas, where a
 * majority needs the fewest distant ones. A node there asks for it, once it has kept up for a while under a leader elsewhere.
 * Elections know nothing of this, so a region that is cut off, or unfit, only fails to ask.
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

    /** Each node of a chosen region leaves this long to the one before it. */
    private static final int CHECKS_A_PLACE = 3;

    /** Two round trips to a far leader. It takes no write during a hand-over, so its successor must have little to fetch. */
    private static final Duration CATCHING_UP = Duration.ofSeconds(1);

    private final Node<LedgerConfig> node;
    private final HostedShard shard;
    private final HostedShard first;
    private final Supplier<List<String>> peersInReach;
    private final Thread thread;

    /** @param first the shard whose books have the operator's choice */
    public PreferredLeader(
            Node<LedgerConfig> node, HostedShard shard, HostedShard first, Supplier<List<String>> peersInReach) {
        this.node = node;
        this.shard = shard;
        this.first = first;
        this.peersInReach = peersInReach;
        this.thread = Watcher.start("preferred-leader", this::watch);
    }

    /** The nodes that should lead in this leader's place, best first. A region with no member counts as no choice. */
    static List<String> betterLeaders(List<LedgerConfig> ledgers, String leader, int shard, String region) {
        List<String> chosen = ledgers.stream()
                .filter(each -> each.region().equals(region))
                .map(LedgerConfig::name)
                .sorted()
                .toList();
        if (chosen.isEmpty()) {
            String usual = betterLeader(ledgers, leader, shard);
            return usual == null ? List.of() : List.of(usual);
        }
        return chosen.contains(leader)
                ? List.of()
                : IntStream.range(0, chosen.size())
                        .mapToObj(place -> chosen.get((shard + place) % chosen.size()))
                        .toList();
    }

    /** The same without a choice. Shards are dealt out to the home region's nodes. */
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
            Choice choice = choice();
            int place = -1;
            if (choice != null) {
                patience.hear(choice.number());
                place = placeInLine(choice.region());
                if (shard.log().isStrained()) {
                    patience.hearOfStrain(choice);
                }
            }
            if (patience.hasRunOut(place, shard.log().lastWrite())) {
                ask();
            }
        }
    }

    /** Null while this node's books may be far behind. */
    private @Nullable Choice choice() {
        try {
            return first.whyNotReady().isPresent()
                    ? null
                    : first.read(books -> books.state().leaderRegion());
        } catch (UnavailableException _) {
            return null;
        }
    }

    /** Negative unless this node should lead, and is fit to. */
    private int placeInLine(String region) {
        LogStatus status = shard.log().status();
        String leader = status.leader();
        List<LedgerConfig> members = node.fleet().ledgers().stream()
                .filter(each -> status.members().contains(each.name()))
                .toList();
        if (leader == null || members.isEmpty()) {
            return -1;
        }
        int place = betterLeaders(members, leader, shard.books().shard(), region)
                .indexOf(node.self().name());
        return place >= 0 && isFit(status) ? place : -1;
    }

    /** One that reaches the leader but no majority would only depose it. */
    private boolean isFit(LogStatus status) {
        long voters = 1
                + peersInReach.get().stream().filter(status.members()::contains).count();
        return 2 * voters > status.members().size()
                && shard.whyNotReady().isEmpty()
                && shard.books().winLog().isWhole()
                && status.committedIndex() - status.appliedIndex() <= MOST_ENTRIES_BEHIND
                && shard.log().lastIndex() - shard.log().durableIndex() <= MOST_ENTRIES_BEHIND;
    }

    private void ask() throws InterruptedException {
        try {
            // Behind a slow link, its own log does not show how far the leader's has come.
            shard.log().awaitCurrent().get(CATCHING_UP.toMillis(), TimeUnit.MILLISECONDS);
            shard.askToLead();
        } catch (ExecutionException | TimeoutException _) {
            LOG.warn(
                    "Not taking over shard {}, as this node lags", shard.books().shard());
        } catch (IOException e) {
            LOG.warn("Could not take over shard {}: {}", shard.books().shard(), e.getMessage());
        }
    }

    /** Counts the checks in a row at which this node should lead. */
    static final class Patience {
        private int checks = FIRST_PATIENCE_CHECKS;
        private int waited;
        private long choice = -1;

        /** A new choice earns one prompt attempt. The one that a node finds at its start is not new, or a crash loop would flap. */
        void hear(long number) {
            if (choice >= 0 && number != choice) {
                checks = 1;
                waited = 0;
            }
            choice = number;
        }

        /** A starved node takes seconds to take office, which costs permits. Only an operator's choice is worth that. */
        void hearOfStrain(Choice present) {
            if (present.region().isEmpty() && checks > 1) {
                waited = 0;
            }
        }

        /** @param place this node's among those that should lead, or negative */
        boolean hasRunOut(int place, Duration lastWrite) {
            waited = place >= 0 ? waited + 1 : 0;
            if (place < 0) {
                // A node that was unfit at the time must first prove itself.
                checks = checks == 1 ? FIRST_PATIENCE_CHECKS : checks;
                return false;
            }
            if (waited < checks + place * CHECKS_A_PLACE || lastWrite.compareTo(LONGEST_WRITE) > 0) {
                return false;
            }
            waited = 0;
            checks = Math.clamp(2L * checks, FIRST_PATIENCE_CHECKS, MOST_PATIENCE_CHECKS);
            return true;
        }
    }
}
