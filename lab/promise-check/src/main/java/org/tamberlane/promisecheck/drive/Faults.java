package org.tamberlane.promisecheck.drive;

import static org.tamberlane.promisecheck.history.History.SECOND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.tamberlane.promisecheck.cluster.Admin;
import org.tamberlane.promisecheck.cluster.Cluster;
import org.tamberlane.promisecheck.cluster.Node;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Isolation;

/** Causes each fault once, in an order and on victims drawn from the seed, and cuts budgets during each. */
public record Faults(Cluster cluster, Admin admin, History history, Tasks tasks, RandomGenerator random) {
    enum Fault {
        KILL_BIDDER(false),
        KILL_BROKER(false),
        KILL_LEADER(true),
        KILL_EVERYTHING(true),
        FREEZE_BIDDER(false),
        FREEZE_BROKER(false),
        FREEZE_LEADER(true),
        FREEZE_EVERYTHING(true),
        STUTTER_BIDDERS(false),
        PARTITION_LEADER(true),
        PARTITION_PAST_WINDOW(false),
        EMPTY_DISK(false),
        ROLL_BACK_DISK(true),
        STUTTER_LEADER(true),
        FREEZE_IN_ELECTION(true),
        PARTITION_LEADER_BRIEFLY(true);

        final boolean stopsLeader;

        Fault(boolean stopsLeader) {
            this.stopsLeader = stopsLeader;
        }
    }

    /** These aim at the quick election, which spares a leader in its first 10 s. */
    private static final Set<Fault> ON_SETTLED_LEADER =
            Set.of(Fault.STUTTER_LEADER, Fault.FREEZE_IN_ELECTION, Fault.PARTITION_LEADER_BRIEFLY);

    public void causeAll() throws IOException, InterruptedException {
        for (Fault fault : shuffled(List.of(Fault.values()))) {
            if (ON_SETTLED_LEADER.contains(fault)) {
                Thread.sleep(9000);
            }
            System.out.printf("%6.1f s  %s%n", History.now() / 1e6, fault);
            cause(fault);
            cluster.awaitReady();
            Thread.sleep(2000);
        }
    }

    private void cause(Fault fault) throws IOException, InterruptedException {
        List<Node> ledgers = shuffled(cluster.nodes("ledger"));
        var cuts = new Cuts(admin, history, tasks, fault, ledgers.getFirst(), random);
        String leaderName = admin.leader(ledgers.getFirst());
        List<Node> leader = only(ledgers, node -> node.name().equals(leaderName));
        List<Node> followers = only(ledgers, node -> !leader.contains(node));
        List<Node> bidder = shuffled(cluster.nodes("bidder")).subList(0, 1);
        List<Node> broker = shuffled(cluster.nodes("broker")).subList(0, 1);
        switch (fault) {
            case KILL_BIDDER -> crash(bidder, () -> cuts.singly(ledgers));
            case KILL_BROKER ->
                crash(broker, () -> {
                    cuts.singly(ledgers);
                    cuts.inBulk(ledgers, 0);
                });
            case KILL_LEADER -> crash(leader, () -> cuts.singly(followers));
            case KILL_EVERYTHING -> {
                cluster.kill(cluster.nodes());
                cuts.singly(ledgers);
                cluster.command("up");
            }
            case FREEZE_BIDDER -> freeze(bidder, random.nextInt(8000, 13_000), () -> cuts.singly(ledgers));
            case FREEZE_BROKER -> freeze(broker, random.nextInt(8000, 13_000), () -> cuts.singly(ledgers));
            case FREEZE_LEADER -> freeze(leader, random.nextInt(3000, 6000), () -> cuts.singly(followers));
            case FREEZE_EVERYTHING -> freeze(cluster.nodes(), 3000, () -> cuts.singly(ledgers));
            case STUTTER_BIDDERS -> {
                cuts.singly(ledgers);
                for (int i = 0; i < 30; i++) {
                    freeze(cluster.nodes("bidder"), random.nextInt(10, 170), () -> {});
                    Thread.sleep(random.nextInt(5, 60));
                }
            }
            case PARTITION_LEADER -> {
                String region = leader.getFirst().region();
                partition(region, () -> {
                    cuts.singly(outside(region, ledgers));
                    Thread.sleep(random.nextInt(6000, 13_000));
                });
            }
            case PARTITION_PAST_WINDOW -> {
                String region =
                        outside(leader.getFirst().region(), ledgers).getFirst().region();
                partition(region, () -> {
                    cuts.singly(outside(region, ledgers));
                    cuts.inBulk(outside(region, ledgers), 1);
                    Thread.sleep(36_000);
                });
            }
            case EMPTY_DISK ->
                crash(followers.subList(0, 1), () -> {
                    cuts.singly(followers.subList(1, followers.size()));
                    replaceDisk(
                            followers.getFirst(),
                            Files.createTempDirectory(cluster.dir().getParent(), "empty"));
                });
            case ROLL_BACK_DISK -> rollBack(ledgers, cuts);
            case STUTTER_LEADER -> {
                // It wakes while the followers confer, vote, or have just chosen another.
                freeze(leader, random.nextInt(250, 600), () -> cuts.singly(ledgers));
                for (int i = 0; i < 8; i++) {
                    Thread.sleep(random.nextInt(20, 400));
                    freeze(leader, random.nextInt(100, 800), () -> {});
                }
            }
            case FREEZE_IN_ELECTION ->
                freeze(leader, random.nextInt(0, 1000), () -> {
                    List<Node> bystanders = nearestLast(leader.getFirst(), followers);
                    cuts.singly(bystanders.subList(0, bystanders.size() - 1));
                    Thread.sleep(random.nextInt(250, 650));
                    freeze(List.of(bystanders.getLast()), random.nextInt(500, 3000), () -> {});
                });
            case PARTITION_LEADER_BRIEFLY -> partition(leader.getFirst().region(), () -> cuts.singly(ledgers));
        }
    }

    /**
     * Leaves recent wins on three replicas only, kills those, and brings one back on an old disk beside the two that
     * lag. These make a majority that knows nothing of the wins, and it must not serve.
     */
    private void rollBack(List<Node> ledgers, Cuts cuts) throws IOException, InterruptedException {
        String lagging = only(ledgers, node -> outside(node.region(), ledgers).size() == 3)
                .getFirst()
                .region();
        List<Node> current = outside(lagging, ledgers);
        Node victim = current.getFirst();
        Path copy = cluster.dir().resolveSibling("old-disk");
        freeze(
                List.of(victim),
                0,
                () -> cluster.run(List.of("cp", "-a", victim.dataDir().toString(), copy.toString())));
        partition(lagging, () -> {
            cuts.singly(current);
            Thread.sleep(7000);
            cluster.kill(current);
            replaceDisk(victim, copy);
        });
        cluster.command("start", victim.name());
        Thread.sleep(9000);
        for (Node node : current.subList(1, current.size())) {
            cluster.command("start", node.name());
        }
    }

    private void replaceDisk(Node node, Path replacement) throws IOException {
        Files.move(node.dataDir(), cluster.dir().resolveSibling("removed-disk-" + History.now() / SECOND));
        Files.move(replacement, node.dataDir());
    }

    private void crash(List<Node> nodes, Tasks.Task meanwhile) throws IOException, InterruptedException {
        cluster.kill(nodes);
        meanwhile.run();
        Thread.sleep(1000);
        for (Node node : nodes) {
            cluster.command("start", node.name());
        }
    }

    private void freeze(List<Node> nodes, long millis, Tasks.Task meanwhile) throws IOException, InterruptedException {
        cluster.signal("STOP", nodes);
        try {
            meanwhile.run();
            Thread.sleep(millis);
        } finally {
            cluster.signal("CONT", nodes);
        }
    }

    private void partition(String region, Tasks.Task meanwhile) throws IOException, InterruptedException {
        long perhapsFrom = History.now();
        cluster.command("partition", region);
        long from = History.now();
        meanwhile.run();
        long until = History.now();
        cluster.command("heal");
        history.isolations().add(new Isolation(region, perhapsFrom, from, until, History.now()));
    }

    private <T> List<T> shuffled(List<T> items) {
        var copy = new ArrayList<>(items);
        Collections.shuffle(copy, random);
        return copy;
    }

    /** The leader's neighbour, if it has one, is the likeliest to stand for election. */
    private static List<Node> nearestLast(Node leader, List<Node> followers) {
        return followers.stream()
                .sorted(Comparator.comparing(node -> node.region().equals(leader.region())))
                .toList();
    }

    private static List<Node> outside(String region, List<Node> nodes) {
        return only(nodes, node -> !node.region().equals(region));
    }

    private static List<Node> only(List<Node> nodes, Predicate<Node> wanted) {
        return nodes.stream().filter(wanted).toList();
    }
}
