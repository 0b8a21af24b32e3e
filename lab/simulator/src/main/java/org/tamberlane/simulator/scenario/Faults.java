package org.tamberlane.simulator.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.simulator.check.Tally;
import org.tamberlane.simulator.check.TimeChecks;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.BrokerNode;
import org.tamberlane.simulator.world.LedgerNode;
import org.tamberlane.simulator.world.Network;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.ShardLog;
import org.tamberlane.simulator.world.VirtualDisk;
import org.tamberlane.simulator.world.World;

/** Breaks things at random, from 50 ms to longer than a lease and a win window, and mends each in its turn. */
final class Faults {
    private static final long DAY_MILLIS = 86_400_000;

    private final World world;
    private final Operator operator;
    private final Dice dice;
    private final Tally tally;
    private final Consumer<String> trace;
    private final List<Fault> kinds = new ArrayList<>(List.of(Fault.SNAPSHOT));
    private final List<LedgerNode> wrongClocks;
    private final Partitions partitions;
    private final SectorFaults sectors;
    private final long meanGapMillis;
    private long longFaultEndMillis;
    private boolean over;

    /** {@code chosen} are the kinds to inject, or none to draw about half of them. */
    Faults(World world, Operator operator, List<Fault> chosen, Dice dice, Tally tally, Consumer<String> trace) {
        this.operator = operator;
        this.world = world;
        this.dice = dice;
        this.tally = tally;
        this.trace = trace;
        Arrays.stream(Fault.values())
                .filter(kind -> chosen.isEmpty() ? dice.chance(0.5) : chosen.contains(kind))
                .forEach(kinds::add);
        // The promises assume that most replicas know the time.
        wrongClocks = List.of(dice.pick(world.ledgers()), dice.pick(world.ledgers()));
        partitions = new Partitions(world, dice);
        sectors = new SectorFaults(world, dice, tally, trace);
        if (kinds.contains(Fault.SPOOL_DISK)) {
            world.observe(sectors);
        }
        meanGapMillis = dice.spread(1_000, 8_000);
    }

    void start() {
        world.scheduler().after(dice.between(0, 2 * meanGapMillis), () -> {
            if (!over) {
                Fault kind = dice.pick(kinds);
                long millis = dice.chance(0.3) ? dice.between(9_000, 40_000) : dice.spread(50, 12_000);
                boolean outlastsHorizon =
                        kind == Fault.CUT_PAST_HORIZON || (kind == Fault.TURN_AWAY_NOTICES && dice.chance(0.3));
                if (outlastsHorizon && longFaultEndMillis == 0) {
                    millis = world.layout().settings().horizonMillis() + dice.between(0, 30_000);
                    longFaultEndMillis = world.scheduler().millis() + millis;
                }
                tally.add(Tally.Figure.FAULTS, 1);
                trace.accept(kind + " " + inject(kind, millis) + " for " + millis + " ms");
                start();
            }
        });
    }

    /** Whether the one fault that is to outlast the horizon is still going on. */
    boolean isInLongFault() {
        return world.scheduler().millis() < longFaultEndMillis;
    }

    /** Ends all faults but clock drift. A node that is still draining will exit, and needs starting again. */
    void mendAll() {
        over = true;
        world.network().heal();
        world.shards().forEach(shard -> shard.setDiskMillis(ShardLog.USUAL_DISK_MILLIS));
        world.bidders().forEach(Faults::mendDisks);
        sectors.mendAll();
        wrongClocks.forEach(node -> node.setWallError(0));
        operator.setStopped(false);
        world.nodes().forEach(Node::thaw);
        world.nodes().forEach(Node::start);
    }

    /** Returns what it was done to. */
    private Object inject(Fault kind, long millis) {
        Node node = anyNode();
        ShardLog shard = dice.pick(world.shards());
        switch (kind) {
            case CRASH -> crash(node, millis);
            case FREEZE -> during(millis, node::freeze, node::thaw);
            case DRAIN -> during(millis, () -> drain(node), node::start);
            case CRASH_ALL -> {
                world.nodes().forEach(each -> crash(each, dice.between(millis / 2, millis)));
                return "everywhere";
            }
            case CUT_NODE -> {
                return cut(partitions.around(node), millis);
            }
            case CUT_REGION -> {
                return cut(partitions.aroundRegion(node.region()), millis);
            }
            case CUT_LINKS -> {
                return cut(partitions.aroundAnySet(), millis);
            }
            case CUT_LEDGER -> {
                return cut(partitions.aroundLedger(), millis);
            }
            case CUT_TWO_REGIONS -> {
                return cut(partitions.betweenRegions(), millis);
            }
            case CUT_TWO_ROLES -> {
                return cut(partitions.betweenRoles(), millis);
            }
            case CUT_PAST_HORIZON -> {
                BidderNode bidder = dice.pick(world.bidders());
                return cut(
                        dice.chance(0.5) ? partitions.around(bidder) : partitions.aroundRegion(bidder.region()),
                        millis);
            }
            case TURN_AWAY_NOTICES -> {
                return turnAwayNotices(millis);
            }
            case TURN_AWAY_RENEWALS -> {
                Node broker = dice.pick(world.brokers());
                filter((_, to, message) -> message instanceof LeaseMessage.Reply && to.equals(broker), millis);
                return "on their way back to " + broker;
            }
            case RESTART_LEDGER -> {
                world.ledgers().forEach(each -> crash(each, dice.between(50, 300)));
                return "at once";
            }
            case STARVE -> {
                long stallMillis = dice.spread(100, 3_000);
                starve(node, stallMillis, world.scheduler().millis() + millis);
                return node + " in stalls of up to " + stallMillis + " ms";
            }
            case SPOOL_DISK -> {
                return spoilDisks(dice.pick(world.bidders()), millis);
            }
            case CHANGE_WINDOW -> {
                return changeWindow(millis);
            }
            case LOSE_QUORUM -> {
                List<LedgerNode> followers = world.ledgers().stream()
                        .filter(each -> !shard.leader().equals(Optional.of(each)))
                        .toList();
                followers.forEach(each -> during(millis, each::freeze, each::thaw));
                return followers;
            }
            case BAD_WEATHER -> {
                var weather =
                        new Network.Weather(dice.rate(0.6), dice.rate(0.4), dice.rate(0.6), dice.spread(20, 15_000));
                during(
                        millis,
                        () -> world.network().setWeather(weather),
                        () -> world.network().setWeather(Network.Weather.CALM));
                return weather;
            }
            case SLOW_DISK -> {
                long diskMillis = dice.spread(50, 3_000);
                during(
                        millis,
                        () -> shard.setDiskMillis(diskMillis),
                        () -> shard.setDiskMillis(ShardLog.USUAL_DISK_MILLIS));
                return "at " + diskMillis + " ms";
            }
            case DRIFT -> node.drift(dice.between(-TimeChecks.DRIFT_PER_MILLION, TimeChecks.DRIFT_PER_MILLION));
            case WRONG_WALL_CLOCK -> {
                LedgerNode wrong = dice.pick(wrongClocks);
                long error =
                        dice.chance(0.5) ? dice.pick(List.of(DAY_MILLIS, -DAY_MILLIS)) : dice.between(-60_000, 60_000);
                during(millis, () -> wrong.setWallError(error), () -> wrong.setWallError(0));
                return wrong + " by " + error + " ms";
            }
            case STOP_SWITCH -> {
                during(millis / 4, () -> operator.setStopped(true), () -> operator.setStopped(false));
                return "everywhere";
            }
            case SNAPSHOT -> {
                shard.store().capture();
                return "of a shard";
            }
        }
        return node;
    }

    /** Each role, and a leader, is as likely as the next. */
    private Node anyNode() {
        return switch (dice.count(0, 3)) {
            case 0 -> dice.pick(world.bidders());
            case 1 -> dice.pick(world.brokers());
            case 2 -> dice.pick(world.ledgers());
            default -> dice.pick(world.shards()).leader().orElseThrow();
        };
    }

    private void crash(Node node, long millis) {
        during(
                millis,
                node instanceof LedgerNode ledger && dice.chance(0.5) ? ledger::reboot : node::crash,
                node::start);
        if (node instanceof BrokerNode broker && dice.chance(0.5)) {
            world.bidders().forEach(bidder -> bidder.disconnect(broker));
        }
    }

    private static void drain(Node node) {
        switch (node) {
            case BidderNode bidder -> bidder.drain();
            case BrokerNode broker -> broker.drain();
            default -> node.crash();
        }
    }

    private String cut(Partitions.Partition partition, long millis) {
        during(
                millis,
                () -> world.network().add(partition.cut()),
                () -> world.network().remove(partition.cut()));
        return partition.name();
    }

    private void filter(Network.Filter filter, long millis) {
        during(
                millis,
                () -> world.network().addFilter(filter),
                () -> world.network().removeFilter(filter));
    }

    /** As under overload: renewals get through, and one bidder's or everyone's notices, or their receipts, do not. */
    private String turnAwayNotices(long millis) {
        Node bidder = dice.pick(world.bidders());
        int where = dice.count(0, 3);
        Network.Filter filter = switch (where) {
            case 0 -> (_, to, message) -> message instanceof NoticeMessage.Receipts && to.equals(bidder);
            case 1 -> (_, to, message) -> message instanceof NoticeMessage.Notices && to instanceof LedgerNode;
            default -> (from, _, message) -> message instanceof NoticeMessage.Notices && from.equals(bidder);
        };
        filter(filter, millis);
        return where == 1 ? "at the ledger" : (where == 0 ? "on their way back to " : "from ") + bidder;
    }

    /** The process gets a processor only now and then, and briefly. */
    private void starve(Node node, long stallMillis, long untilMillis) {
        if (!over && world.scheduler().millis() < untilMillis) {
            during(dice.between(stallMillis / 2, stallMillis), node::freeze, () -> {
                node.thaw();
                world.scheduler().after(dice.between(1, 50), () -> starve(node, stallMillis, untilMillis));
            });
        }
    }

    private String spoilDisks(BidderNode bidder, long millis) {
        sectors.spoil(bidder);
        VirtualDisk.Health health = dice.pick(List.of(VirtualDisk.Health.values()));
        long accessMillis =
                health == VirtualDisk.Health.SOUND ? dice.spread(50, 4_000) : VirtualDisk.USUAL_ACCESS_MILLIS;
        during(millis, () -> bidder.disks().forEach(disk -> disk.set(health, accessMillis)), () -> mendDisks(bidder));
        return "of " + bidder + ": " + health + ", at " + accessMillis + " ms";
    }

    private static void mendDisks(BidderNode bidder) {
        bidder.disks().forEach(disk -> disk.set(VirtualDisk.Health.SOUND, VirtualDisk.USUAL_ACCESS_MILLIS));
    }

    /** Some ledger nodes get a fleet file with another window, and restart on it one by one. */
    private String changeWindow(long millis) {
        BooksSettings first = world.layout().settings();
        var settings = new BooksSettings(
                dice.between(1_000, first.horizonMillis() - 10_000), first.horizonMillis(), first.historyDays());
        double share = dice.pick(List.of(0.3, 1.0));
        List<LedgerNode> changed =
                world.ledgers().stream().filter(_ -> dice.chance(share)).toList();
        for (LedgerNode node : changed) {
            node.setFleetFile(settings);
            during(dice.between(0, millis), () -> {}, () -> crash(node, dice.between(50, 1_000)));
        }
        return "to " + settings.winWindowMillis() + " ms at " + changed;
    }

    private void during(long millis, Runnable begin, Runnable end) {
        begin.run();
        world.scheduler().after(millis, () -> {
            if (!over) {
                end.run();
            }
        });
    }
}
