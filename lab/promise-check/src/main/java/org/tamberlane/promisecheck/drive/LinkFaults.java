package org.tamberlane.promisecheck.drive;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.tamberlane.promisecheck.cluster.Cluster;
import org.tamberlane.promisecheck.cluster.Node;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Condition;

/** Broken links between roles, and edits that arrive at a bad place or time. */
record LinkFaults(Cluster cluster, Disruptions disrupt, Targets targets, RandomGenerator random) {
    private static final String ONE_WAY = "--one-way";

    void cause(Fault fault) throws IOException, InterruptedException {
        Node leader = targets.leader();
        List<Node> followers = targets.followers();
        String others = followers.stream().map(Node::name).collect(joining(","));
        switch (fault) {
            case BIDDERS_FROM_BROKERS -> isolateAllBidders("bidder", "broker");
            case BIDDERS_DEAF -> isolateAllBidders("broker", "bidder", ONE_WAY);
            case BIDDERS_MUTE -> isolateAllBidders("bidder", "broker", ONE_WAY);
            case BROKERS_FROM_LEDGER -> isolateAllBidders("broker", "ledger");
            case BROKERS_DEAF -> isolateAllBidders("ledger", "broker", ONE_WAY);
            case BROKERS_MUTE -> isolateAllBidders("broker", "ledger", ONE_WAY);
            case LEADER_FROM_BROKERS -> cut(List.of(), List.of(), leader.name(), "broker");
            case LEADER_FROM_FOLLOWERS -> cut(List.of(), List.of(leader), leader.name(), others);
            case LEADER_DEAF -> cut(List.of(), List.of(leader), others, leader.name(), ONE_WAY);
            case LEADER_MUTE -> cut(List.of(), List.of(leader), leader.name(), others, ONE_WAY);
            case REGIONS_APART -> cut(List.of(), List.of(), leader.region(), targets.minorRegion());
            case EDIT_AT_STARTING_NODE -> {
                disrupt.crash(followers.subList(0, 1), () -> {});
                targets.cuts().singly(followers.subList(0, 1));
            }
            case COMPETING_EDITS -> {
                compete(leader);
                targets.cuts().singly(Targets.outside(leader.region(), followers));
                Thread.sleep(4000);
            }
            case COMPETING_EDITS_IN_ELECTION -> {
                compete(followers.getLast());
                disrupt.freeze(List.of(leader), 4000, () -> targets.cuts().singly(followers));
            }
            case EDIT_STORM -> {
                targets.cuts().storm(targets.ledgers(), History.now() + 5 * History.SECOND);
                Thread.sleep(2000);
                targets.cuts().singly(Targets.outside(leader.region(), followers));
                Thread.sleep(3000);
            }
            case PAUSE_OF_UNKNOWN_CAMPAIGN ->
                disrupt.breakLinks(
                        List.of("cut", leader.name(), followers.getFirst().name()), List.of(), List.of(), () -> {
                            targets.cuts().createNew(targets.leaderAndAllBut(followers.getFirst()));
                            targets.cuts().pauseNew(followers);
                            targets.cuts().singly(followers);
                            Thread.sleep(3500);
                        });
            case REPEATED_KEYED_EDIT -> {
                targets.cuts().keyedUndoing(followers.getFirst());
                targets.cuts().singly(targets.ledgers());
                targets.cuts().awaitAcknowledged();
                for (Node ledger : targets.ledgers()) {
                    targets.cuts().keyedUndoing(ledger);
                }
            }
            case BRIEFLY_LONG_WINDOW -> brieflyLongWindow();
            default -> throw new IllegalArgumentException(fault.name());
        }
    }

    private void brieflyLongWindow() throws IOException, InterruptedException {
        targets.cuts().singly(targets.ledgers());
        targets.cuts().awaitAcknowledged();
        long from = History.now();
        cluster.setWinWindow(95);
        Thread.sleep(3000);
        cluster.setWinWindow(History.WIN_WINDOW / History.SECOND);
        Thread.sleep(5000); // until then, a permit for the longer window may be in use
        disrupt.ended(Condition.LONG_WINDOW, "", from);
        targets.cuts().createNew(targets.ledgers());
        Thread.sleep(2000);
        targets.cuts().pauseNew(targets.ledgers());
    }

    private void compete(Node ledger) throws InterruptedException {
        targets.cuts().compete(ledger, History.now() + 6 * History.SECOND);
        Thread.sleep(2000);
    }

    private void isolateAllBidders(String... sides) throws IOException, InterruptedException {
        long from = History.now();
        cut(cluster.nodes("bidder").stream().map(Node::region).toList(), List.of(), sides);
        disrupt.ended(Condition.LEDGER_WHOLE, "", from);
    }

    /** The budget cuts go first to the leader's region, and to the leader before its neighbour. */
    private void cut(List<String> regions, List<Node> minority, String... sides)
            throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of(sides));
        command.addFirst("cut");
        var ledgers = new ArrayList<>(Targets.insideFirst(targets.leader().region(), targets.followers()));
        ledgers.addFirst(targets.leader());
        disrupt.breakLinks(command, regions, minority, () -> {
            targets.cuts().singly(ledgers);
            Thread.sleep(random.nextInt(4) == 0 ? 13_000 : random.nextInt(3000, 6000));
        });
    }
}
