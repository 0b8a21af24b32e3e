package org.tamberlane.promisecheck.drive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.tamberlane.promisecheck.cluster.Admin;
import org.tamberlane.promisecheck.cluster.Cluster;
import org.tamberlane.promisecheck.cluster.Node;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.Scenario;

/** Causes each of a scenario's faults once, in an order and on victims drawn from the seed, and cuts budgets during each. */
record Faults(
        Cluster cluster,
        Admin admin,
        History history,
        Tasks tasks,
        Campaigns campaigns,
        Notices notices,
        Calendar calendar,
        RandomGenerator random) {
    /** These aim at the quick election, which spares a leader in its first 10 s. */
    private static final Set<Fault> ON_SETTLED_LEADER =
            Set.of(Fault.STUTTER_LEADER, Fault.FREEZE_IN_ELECTION, Fault.PARTITION_LEADER_BRIEFLY);

    void causeAll() throws IOException, InterruptedException {
        List<Fault> faults = Fault.of(history.scenario());
        // Midnight comes at a set time, and a backlog must not find other campaigns' wins in the spool.
        boolean ordered = history.scenario() == Scenario.DAYS || history.scenario() == Scenario.SPOOLS;
        List<Fault> order = ordered ? new ArrayList<>(faults) : shuffled(faults);
        // Money leased under a long window may wait for it, so no other fault's pause may follow.
        order.sort(Comparator.comparing(fault -> fault == Fault.BRIEFLY_LONG_WINDOW));
        for (Fault fault : order) {
            if (ON_SETTLED_LEADER.contains(fault)) {
                Thread.sleep(9000);
            }
            System.out.printf("%6.1f s  %s%n", History.now() / 1e6, fault);
            try {
                cause(fault, draw(fault));
                cluster.awaitReady();
            } catch (IOException failure) {
                throw new IOException("in " + fault + ", " + failure.getMessage(), failure);
            }
            Thread.sleep(2000);
        }
    }

    private void cause(Fault fault, Targets targets) throws IOException, InterruptedException {
        var disrupt = new Disruptions(cluster, history);
        switch (history.scenario()) {
            case CRASHES, CONVERSIONS -> new CrashFaults(cluster, disrupt, targets, random).cause(fault);
            case LINKS -> new LinkFaults(cluster, disrupt, targets, random).cause(fault);
            case SPOOLS, SILENCE -> new SpoolFaults(cluster, disrupt, targets, notices, tasks, history).cause(fault);
            case DAYS -> new ClockFaults(cluster, disrupt, targets, calendar, random).cause(fault);
            case CLIENTS -> new ClientFaults(cluster, disrupt, targets, tasks, history).cause(fault);
        }
    }

    private Targets draw(Fault fault) throws IOException, InterruptedException {
        List<Node> ledgers = shuffled(cluster.nodes("ledger"));
        var cuts = new Cuts(admin, history, tasks, campaigns, fault, ledgers.getFirst(), random);
        for (int attempt = 0; attempt < 50; attempt++) {
            String name = admin.leader(ledgers.getFirst());
            List<Node> leader = Targets.only(ledgers, node -> node.name().equals(name));
            if (!leader.isEmpty()) {
                return new Targets(
                        ledgers,
                        leader.getFirst(),
                        shuffled(cluster.nodes("bidder")).getFirst(),
                        shuffled(cluster.nodes("broker")).getFirst(),
                        cuts);
            }
            Thread.sleep(200);
        }
        throw new IOException("no leader was named for 10 s before " + fault);
    }

    private <T> List<T> shuffled(List<T> items) {
        var copy = new ArrayList<>(items);
        Collections.shuffle(copy, random);
        return copy;
    }
}
