package org.tamberlane.simulator.scenario;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.GroupBalance;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.GroupBook;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Naming;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.simulator.check.GroupChecks;
import org.tamberlane.simulator.check.LateWinChecks;
import org.tamberlane.simulator.check.Stall;
import org.tamberlane.simulator.check.Tally;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.LedgerNode;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.ShardLog;
import org.tamberlane.simulator.world.ShardStore;

/**
 * An advertiser and two orders with budgets of a few to some hundreds of bids, on one to four shards. Under faults and
 * across a midnight they are cut, raised, paused and ended, campaigns join them from other time zones, and a second node moves their shares
 * too. Some runs restore a backup. At the end, one campaign must be able to spend what an order has left.
 */
final class GroupScript extends Script {
    private static final String ZONE = "America/New_York";

    /** Where a campaign may be until it joins an order. */
    private static final List<String> FIRST_ZONES = List.of(ZONE, "America/Chicago", "Europe/London");

    private static final String ADVERTISER = "advertiser";
    private static final List<GroupId> GROUPS =
            List.of(GroupId.order("first"), GroupId.order("second"), GroupId.advertiser(ADVERTISER));
    private static final long BID_NANO_USD = 2_000_000;
    private static final int MOST_CAMPAIGNS = 7;
    private static final int LAST_BIDS = 40;
    private static final long PATIENCE_MILLIS = 60_000;

    private final GroupChecks checks = new GroupChecks(world, tally);
    private final LateWinChecks lateWins = new LateWinChecks(world, tally);
    private final Exchange exchange = new Exchange(world, new Dice(dice.seed()), this::anyCampaign);
    private final Faults faults;
    private final boolean onlyBillsLate;
    private int campaigns;
    private int edits;
    private int lastBids;
    private boolean trading = true;

    GroupScript(Setup setup, boolean onlyBillsLate) {
        super(setup, layout(setup));
        this.onlyBillsLate = onlyBillsLate;
        faults = new Faults(world, operator, faultKinds(setup), new Dice(dice.seed()), tally, this::trace);
        world.keepFlightsAtBidders();
        world.observe(checks);
        world.observe(lateWins);
        world.observe(exchange);
    }

    private static Layout layout(Setup setup) {
        Dice dice = setup.dice();
        long windowMillis = dice.spread(2_000, 20_000);
        var geography = Geography.random(dice.count(2, 3), 1, setup.biddersOr(dice.count(1, 3)), dice.seed());
        return new Layout(
                geography,
                dice.pick(List.of(1, 1, 2, 2, 2, 2, 3, 4)),
                100,
                100,
                Instant.parse("2027-01-05T05:00:00Z").toEpochMilli() - dice.between(8_000, 40_000),
                new BooksSettings(windowMillis, windowMillis + dice.between(20_000, 30_000), 92));
    }

    /** Most runs have only a few kinds, which leaves more time in which bids test the budgets. */
    private List<Fault> faultKinds(Setup setup) {
        return !setup.plan().faults().isEmpty() || dice.chance(0.2)
                ? setup.plan().faults()
                : Stream.generate(() -> dice.pick(List.of(Fault.values())))
                        .limit(dice.count(1, 3))
                        .toList();
    }

    @Override
    void play() {
        if (onlyBillsLate) {
            billLate();
            awaitDeferredWins();
            return;
        }
        GROUPS.stream().filter(_ -> dice.chance(0.7)).forEach(this::edit);
        scheduler.runFor(1_000);
        for (int left = dice.count(2, 5); left > 0; left--) {
            create();
        }
        if (dice.chance(0.3)) {
            exchange.mixWindows(List.of(0, 5 * dice.count(5, 10)));
        }
        exchange.start();
        scheduler.every(0, dice.spread(30, 1_000), () -> {
            if (trading) {
                dice.pick(world.bidders()).bid(anyCampaign());
            }
        });
        faults.start();
        if (dice.chance(0.5)) {
            dice.pick(world.ledgers()).rivalShareKeeper(dice.spread(1, 2_000));
        }
        List<ShardStore.Backup> backups = new ArrayList<>();
        misbehave(dice.between(3_000, 8_000));
        for (ShardLog shard : dice.chance(0.1) ? world.shards() : List.<ShardLog>of()) {
            backups.add(shard.store().backup());
            scheduler.runFor(dice.between(0, 1_000));
        }
        misbehave(dice.chance(0.1) ? dice.between(20_000, 70_000) : dice.between(3_000, 8_000));
        trace("the faults end");
        faults.mendAll();
        if (!backups.isEmpty()) {
            restore(backups);
        }
        world.ledgers().forEach(node -> node.rivalShareKeeper(0));
        exchange.stop();
        trading = false;
        awaitDeferredWins();
        if (dice.chance(0.1)) {
            spendTheRest();
        } else if (dice.chance(0.1)) {
            billLate();
        }
        world.shards().forEach(shard -> shard.store().rebuild());
    }

    private void misbehave(long millis) {
        long meanGapMillis = dice.spread(400, 3_000);
        for (long endMillis = scheduler.millis() + millis; scheduler.millis() < endMillis; ) {
            scheduler.runFor(dice.between(0, 2 * meanGapMillis));
            switch (dice.count(0, 9)) {
                case 0 -> create();
                case 1, 2 ->
                    change(campaign -> campaign.order() == null
                            ? campaign.withOffer(campaign.offer().withZone(ZONE))
                                    .withOrder(anyOrder())
                            : campaign);
                case 3 -> change(campaign -> campaign.withStatus(anyStatus()));
                case 4 -> abandonRound();
                default -> edit(dice.pick(GROUPS));
            }
        }
    }

    /** A shard gives up all that is free of one budget, for a node that is never heard of again. */
    private void abandonRound() {
        ShardLog shard = dice.pick(world.shards());
        GroupBook book = shard.books().state().groups().get(dice.pick(GROUPS));
        if (book != null && book.isShared()) {
            int span = dice.pick(List.of(book.today(), book.today() + 1, GroupBalance.LIFETIME));
            var nothing = new GroupCommand.Amounts(book.group().id(), new TreeMap<>(Map.of(span, 0L)));
            shard.submit(new GroupCommand.Yield(book.rounds().newest() + 1, 1, List.of(nothing)));
        }
    }

    private void restore(List<ShardStore.Backup> backups) {
        trace("everything stops, and the backup is restored");
        tally.add(Tally.Figure.RESTORES, 1);
        world.nodes().forEach(Node::crash);
        world.shards().forEach(shard -> shard.restore(backups.get(shard.number())));
        checks.restored();
        lateWins.restored();
        world.nodes().forEach(Node::start);
        scheduler.runFor(2_000);
        operator.setStopped(false);
        put(newCampaign("campaign-" + campaigns++).withOrder(anyOrder()));
        misbehave(dice.between(5_000, 40_000));
    }

    private void awaitDeferredWins() {
        long untilMillis = scheduler.millis() + PATIENCE_MILLIS;
        while (world.shards().stream()
                .anyMatch(shard ->
                        !shard.books().state().groups().deferred().groups().isEmpty())) {
            if (scheduler.millis() > untilMillis) {
                throw new Stall("late wins are still deferred");
            }
            world.nodes().forEach(Node::start);
            scheduler.runFor(50);
        }
    }

    /** Money that lies idle with the other members, in any shard, must come to the one that has requests. */
    private void spendTheRest() {
        var order = GroupId.order("last");
        Money budget = new Money(LAST_BIDS * BID_NANO_USD);
        store(unlimited(GroupId.advertiser(ADVERTISER)));
        store(
                dice.chance(0.5)
                        ? unlimited(order).withLimits(Campaign.Status.ACTIVE, null, budget)
                        : unlimited(order).withLimits(Campaign.Status.ACTIVE, budget, null));
        Stream.of("busy", "idle-1", "idle-2", "idle-3")
                .forEach(id -> put(newCampaign(id).withOrder(order.name())));
        world.observe(new Observer() {
            @Override
            public void sent(String campaign, Bid bid, long windowMillis) {
                lastBids += campaign.equals("busy") ? 1 : 0;
            }
        });
        scheduler.runFor(dice.between(0, 3_000));
        long untilMillis = scheduler.millis() + 2 * PATIENCE_MILLIS;
        while (lastBids < LAST_BIDS - world.shards().size()) {
            if (scheduler.millis() > untilMillis) {
                throw new Stall(
                        "the only busy member of an order has made " + lastBids + " of its " + LAST_BIDS + " bids");
            }
            world.nodes().forEach(Node::start);
            world.bidders().forEach(bidder -> bidder.bid("busy"));
            scheduler.runFor(50);
        }
    }

    /** An order's members race for its money, while all their wins come when the bids' own money has gone back. */
    private void billLate() {
        var order = GroupId.order("billed-late");
        Money budget = new Money(dice.spread(10, 200) * BID_NANO_USD);
        boolean isDaily = dice.chance(0.5);
        store(unlimited(GroupId.advertiser(ADVERTISER)));
        store(unlimited(order).withLimits(Campaign.Status.ACTIVE, isDaily ? budget : null, isDaily ? null : budget));
        List<String> members = List.of("late-1", "late-2", "late-3", "late-4");
        members.forEach(id -> put(newCampaign(id).withOrder(order.name())));
        exchange.billLate();
        checks.expectEveryBillOnADay(order);
        long untilMillis =
                scheduler.millis() + world.layout().settings().horizonMillis() + dice.between(15_000, 50_000);
        while (scheduler.millis() < untilMillis) {
            world.nodes().forEach(Node::start);
            dice.pick(world.bidders()).bid(dice.pick(members));
            scheduler.runFor(dice.between(0, 400));
        }
    }

    private void store(Group group) {
        long untilMillis = scheduler.millis() + PATIENCE_MILLIS;
        for (var acknowledged = new AtomicBoolean(); !acknowledged.get(); ) {
            if (scheduler.millis() > untilMillis) {
                throw new Stall("an edit of the " + group.id() + " is not acknowledged");
            }
            world.nodes().forEach(Node::start);
            send(group, done -> acknowledged.compareAndSet(false, done));
            var _ = scheduler.runUntil(acknowledged::get, 3_000);
        }
    }

    private void edit(GroupId id) {
        Group old = stored(id).orElse(unlimited(id));
        Money daily = old.dailyBudget();
        Money total = old.totalBudget();
        send(
                switch (dice.count(0, stored(id).isEmpty() ? 5 : 9)) {
                    case 0, 1, 2 ->
                        old.withLimits(
                                Campaign.Status.ACTIVE,
                                another(id, book -> book.today().committedNanoUsd()),
                                total);
                    case 3, 4, 5 ->
                        old.withLimits(
                                Campaign.Status.ACTIVE,
                                daily,
                                another(id, book -> book.budget().lifetimeCommittedNanoUsd()));
                    case 6, 7 -> old.withLimits(anyStatus(), daily, total);
                    default -> old.withTimes(ZONE, soon(0.2, 0, 3_000), soon(0.5, 0, 10_000));
                },
                _ -> {});
    }

    /** Each edit gives its group another name, by which the checks know it in the books. */
    private void send(Group group, Consumer<Boolean> caller) {
        LedgerNode node = dice.pick(world.ledgers());
        Group named = group.withNaming(new Naming("edit " + ++edits, List.of()));
        if (node.isRunning() && !checks.isBeingEdited(group.id())) {
            trace(node + " takes " + named);
            if (trading && dice.chance(0.1)) {
                ShardLog slow = dice.pick(world.shards());
                trace("shard " + slow.number() + " is slow to commit it");
                slow.setDiskMillis(dice.between(1_000, 4_000));
                scheduler.after(600, () -> slow.setDiskMillis(ShardLog.USUAL_DISK_MILLIS));
            }
            long version = stored(group.id()).map(Group::version).orElse(CampaignWrite.ABSENT);
            var write = new GroupCommand.Write(
                    named, Merge.Part.ALL, version, world.shards().size() > 1);
            node.submit(
                    write.with(-edits, null, Command.NO_KEY),
                    checks.arrives(node, named).andThen(caller));
        }
    }

    /** A budget near the money that the members have committed, or none. */
    private @Nullable Money another(GroupId id, ToLongFunction<CampaignBook> committed) {
        long taken = world.shards().stream()
                .flatMap(shard -> shard.books().state().groups().membersOf(id).stream())
                .mapToLong(committed)
                .sum();
        long more = BID_NANO_USD * dice.spread(3, 300) * (id.kind() == GroupId.Kind.ORDER ? 1 : 4);
        return dice.chance(0.1)
                ? null
                : new Money(
                        taken > 0 && dice.chance(0.4)
                                ? dice.between(taken / 4, taken)
                                : taken + more + dice.between(0, 999));
    }

    private @Nullable Instant soon(double probability, long leastMillis, long mostMillis) {
        return dice.chance(probability)
                ? Instant.ofEpochMilli(world.wallMillis() + dice.between(leastMillis, mostMillis))
                : null;
    }

    private void create() {
        if (campaigns < MOST_CAMPAIGNS) {
            Campaign campaign = newCampaign("campaign-" + campaigns++);
            String zone = FIRST_ZONES.get((int) (scheduler.millis() + edits + campaigns) % FIRST_ZONES.size());
            // An advertiser's daily budget would refuse another zone.
            boolean mayDiffer = stored(GroupId.advertiser(ADVERTISER))
                    .map(Group::dailyBudget)
                    .isEmpty();
            put(
                    dice.chance(0.6)
                            ? campaign.withOrder(anyOrder())
                            : campaign.withOffer(campaign.offer().withZone(mayDiffer ? zone : ZONE)));
        }
    }

    private void change(UnaryOperator<Campaign> how) {
        String id = anyCampaign();
        world.reports(id).campaign(id).map(how).ifPresent(this::put);
    }

    private void put(Campaign campaign) {
        trace("%s in shard %d is to be %s, in the order %s"
                .formatted(campaign.id(), world.shardOf(campaign.id()).number(), campaign.status(), campaign.order()));
        operator.put(campaign);
    }

    private String anyCampaign() {
        return "campaign-" + dice.count(0, campaigns - 1);
    }

    private @Nullable String anyOrder() {
        return stored(GROUPS.get(dice.chance(0.7) ? 0 : 1))
                .map(order -> order.id().name())
                .orElse(null);
    }

    private Campaign.Status anyStatus() {
        return dice.chance(0.4) ? Campaign.Status.PAUSED : Campaign.Status.ACTIVE;
    }

    private Optional<Group> stored(GroupId id) {
        return world.shards().getFirst().books().reports().group(id);
    }

    private static Group unlimited(GroupId id) {
        return Group.unlimited(id, ADVERTISER).withTimes(ZONE, null, null);
    }

    private static Campaign newCampaign(String id) {
        Campaign campaign = campaign(id, Money.format(1_000 * BID_NANO_USD), "1");
        return campaign.withOffer(campaign.offer().withZone(ZONE));
    }
}
