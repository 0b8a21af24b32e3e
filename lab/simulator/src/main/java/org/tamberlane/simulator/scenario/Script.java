package org.tamberlane.simulator.scenario;

import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Fees;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.simulator.check.Stall;
import org.tamberlane.simulator.check.Tally;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Scheduler;
import org.tamberlane.simulator.world.World;

/** What one run does to its world, and what it requires of it. All its choices come from its dice. */
abstract class Script {
    /** What a script is made with. */
    record Setup(Simulation.Plan plan, Dice dice, Tally tally, Consumer<String> trace, boolean withFees) {
        Setup(Simulation.Plan plan, Dice dice, Tally tally, Consumer<String> trace) {
            this(plan, dice, tally, trace, false);
        }

        Setup chargingFees() {
            return new Setup(plan, dice, tally, trace, true);
        }

        int biddersOr(int drawn) {
            return plan.bidders() > 0 ? plan.bidders() : drawn;
        }
    }

    /** Far from any midnight in UTC. */
    static final long NOON_MILLIS = Instant.parse("2027-01-05T12:00:00Z").toEpochMilli();

    /** The kinds of notice that settle a bid. */
    static final List<Notice.Kind> OUTCOMES = Stream.of(Notice.Kind.values())
            .filter(kind -> !kind.isEvent() && kind != Notice.Kind.ADDITION)
            .toList();

    final Dice dice;
    final Tally tally;
    final World world;
    final Scheduler scheduler;
    final Operator operator;
    private final Consumer<String> trace;
    private final boolean withFees;

    Script(Setup setup, Layout layout) {
        dice = setup.dice;
        tally = setup.tally;
        trace = setup.trace;
        withFees = setup.withFees;
        world = new World(layout, dice.seed());
        scheduler = world.scheduler();
        operator = new Operator(world, new Dice(dice.seed()));
        world.observe(operator);
        if (setup.withFees) {
            operator.changeEach(Script::withFeesInItsPrice);
        }
    }

    /** Two fifths of its price become fees, so a bid reserves what it did, and a script's sums of bids stay right. */
    private static Campaign withFeesInItsPrice(Campaign campaign) {
        Offer offer = campaign.offer();
        long cpmNanoUsd = offer.bidCpm().nanoUsd();
        return offer.pricing().fees().equals(Fees.NONE)
                ? campaign.withOffer(offer.withBidCpm(new Money(cpmNanoUsd / 5 * 3))
                        .withFees(new Fees(2_500, (int) (cpmNanoUsd / 4 / 100_000))))
                : campaign;
    }

    /** The books take no fees before their first step. */
    final void awaitLedger() {
        world.awaitLedger();
        if (withFees
                && !scheduler.runUntil(
                        () -> world.shards().stream()
                                .allMatch(shard ->
                                        shard.books().state().timeline().hasRevision(Format.FEES_REVISION)),
                        10_000)) {
            throw new Stall("the ledger has made no step");
        }
    }

    /** Throws if a promise is broken. The ledger has started by now. */
    abstract void play();

    final void trace(String line) {
        trace.accept("%7d ms  %s".formatted(scheduler.millis(), line));
    }

    /** Runs until every edit has been acknowledged and every bidder has money and a permit for each campaign. */
    final void awaitBids(List<String> campaigns, long limitMillis) {
        List<BidderNode> idle = new ArrayList<>(world.bidders());
        BooleanSupplier allCanBid = () -> {
            // A node that was draining may have exited only now.
            world.nodes().forEach(Node::start);
            idle.removeIf(bidder -> campaigns.stream().allMatch(id -> bidder.bid(id, "default", 1, 0, false) != null));
            return idle.isEmpty() && operator.isDone();
        };
        if (!scheduler.runUntil(allCanBid, limitMillis)) {
            throw new Stall(idle + " can't bid for every campaign, or an edit is not acknowledged, after " + limitMillis
                    + " ms");
        }
    }

    /** An active campaign in UTC that bids as fast as it can. */
    static Campaign campaign(String id, String bidCpm, String dailyBudget) {
        var offer = new Offer(id, Money.parse(bidCpm), ZoneId.of("UTC"), null, null, Targeting.EVERYTHING, List.of());
        return new Campaign(
                offer,
                "advertiser",
                Campaign.Status.ACTIVE,
                Money.parse(dailyBudget),
                null,
                Campaign.Pacing.ASAP,
                Campaign.UNVERSIONED);
    }
}
