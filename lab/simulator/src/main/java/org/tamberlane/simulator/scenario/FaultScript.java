package org.tamberlane.simulator.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.simulator.check.ExchangeBooks;
import org.tamberlane.simulator.check.LagChecks;
import org.tamberlane.simulator.check.MidnightChecks;
import org.tamberlane.simulator.check.ReturnChecks;
import org.tamberlane.simulator.check.Stall;
import org.tamberlane.simulator.check.TimeChecks;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.LedgerNode;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.ShardLog;
import org.tamberlane.simulator.world.VirtualDisk;

/**
 * Traffic and edits under faults; then, with the faults over, every bidder must
 * bid again, every win must get its answer, and every nano-dollar must end charged or free.
 */
final class FaultScript extends Script {
    /** Long enough for an election, and for a node that was draining to give up on its lease and start again. */
    private static final long RECOVERY_MILLIS = 25_000;

    /** Past the horizon each spool segment costs a search of the win log, and segments here are tiny. */
    private static final long FORWARDING_MILLIS = 600_000;

    private final ExchangeBooks books = new ExchangeBooks(world, tally);
    private final Advertisers advertisers = new Advertisers(world, operator, new Dice(dice.seed()));
    private final Exchange exchange = new Exchange(world, new Dice(dice.seed()), advertisers::popularId);
    private final List<LagChecks> lags = world.shards().stream()
            .map(shard -> new LagChecks(world, shard.number()))
            .toList();
    private final Faults faults;
    /** How much longer than other money that of its longest billing window may be held. */
    private long longHoldMillis;

    FaultScript(Setup setup) {
        this(setup, layout(setup, false), setup.plan().faults());
    }

    /** A window long enough that money which waits for it wrongly is overdue, and the faults that bear on that. */
    static FaultScript withLongWindow(Setup setup) {
        return new FaultScript(
                setup, layout(setup, true), List.of(Fault.CHANGE_WINDOW, Fault.CRASH, Fault.TURN_AWAY_NOTICES));
    }

    /** The same, with bids in a billing window that is longer still. */
    static FaultScript withChangesUnderLongBids(Setup setup) {
        FaultScript script = withLongWindow(setup);
        int seconds = 5 * script.dice.count(31, 40);
        script.exchange.mixWindows(List.of(0, 60, seconds));
        script.longHoldMillis = ReturnChecks.longHoldMillis(1_000L * seconds);
        return script;
    }

    /** Requests of up to three billing windows. One of ten minutes lapses in steps of two periods. */
    static FaultScript withMixedWindows(Setup setup) {
        var script = new FaultScript(setup);
        int longest = script.dice.chance(0.03) ? 600 : 5 * script.dice.count(8, 18);
        script.exchange.mixWindows(
                List.of(script.dice.chance(0.8) ? 0 : longest, 5 * script.dice.count(3, 8), longest));
        script.longHoldMillis = ReturnChecks.longHoldMillis(1_000L * longest);
        if (script.dice.chance(0.2)) {
            script.exchange.reportFalseLosses();
        }
        return script;
    }

    private FaultScript(Setup setup, Layout layout, List<Fault> kinds) {
        super(setup, layout);
        faults = new Faults(world, operator, kinds, new Dice(dice.seed()), tally, this::trace);
        world.observe(books);
        world.observe(new TimeChecks(world));
        lags.forEach(world::observe);
        world.observe(new MidnightChecks(world, tally));
        world.observe(exchange);
        world.observe(new LateRepeats(world, new Dice(dice.seed())));
        operator.patchWith(new Patches(world, new Dice(dice.seed())));
        if (setup.withFees()) {
            operator.changeEach(UnaryOperator.identity());
            advertisers.chargeFees();
        }
    }

    @Override
    void play() {
        misbehave();
        recover();
        settle();
    }

    private static Layout layout(Setup setup, boolean longWindow) {
        Dice dice = setup.dice();
        int drawn = dice.chance(0.004) ? Math.min(600, (int) dice.spread(8, 900)) : dice.count(1, 6);
        long usualMillis = dice.chance(0.002) ? 300_000 : dice.spread(1_000, 10_000);
        long windowMillis = longWindow ? dice.between(60_000, 150_000) : usualMillis;
        var settings = new BooksSettings(windowMillis, windowMillis + dice.between(20_000, 40_000), 92);
        var geography =
                Geography.random(dice.count(2, 4), dice.chance(0.7) ? 1 : 2, setup.biddersOr(drawn), dice.seed());
        long tickMillis = dice.pick(List.of(10L, 50L, 50L, 100L, 100L));
        return new Layout(
                geography,
                dice.chance(0.8) ? 1 : 2,
                tickMillis,
                tickMillis,
                Advertisers.startWallMillis(dice),
                settings);
    }

    private void misbehave() {
        for (int left = dice.count(1, 4); left > 0; left--) {
            advertisers.create();
        }
        exchange.start();
        faults.start();
        world.ledgers().forEach(node -> node.setBusy(true));
        long meanEditGapMillis = dice.spread(500, 15_000);
        long endMillis = scheduler.millis() + dice.between(20_000, 70_000);
        while (scheduler.millis() < endMillis || faults.isInLongFault()) {
            scheduler.runFor(dice.between(0, 2 * meanEditGapMillis));
            advertisers.edit();
        }
    }

    private void recover() {
        trace("the faults end");
        faults.mendAll();
        world.ledgers().forEach(node -> node.setBusy(false));
        exchange.bePunctual();
        scheduler.runFor(dice.between(0, 3_000));
        advertisers.fundAll();
        awaitBids(advertisers.ids(), RECOVERY_MILLIS);
    }

    /** Pauses the campaigns while some nodes die for good, and waits no longer than promised for all held money. */
    private void settle() {
        exchange.stop();
        List<Node> dead = world.nodes().stream()
                .filter(node -> !(node instanceof LedgerNode) && dice.chance(0.15))
                .toList();
        trace("all campaigns pause, and these die: " + dead);
        dead.forEach(Node::crash);
        advertisers.pauseAll();
        BooksSettings settings = world.layout().settings();
        long promisedMillis = ReturnChecks.LEASE_MILLIS + ReturnChecks.RETURN_MILLIS + books.longestWindowMillis();
        awaitSettled(promisedMillis, id -> books.claimableNanoUsd(id) + heldLongNanoUsd(id), "all bidding stopped");
        if (longHoldMillis > 0) {
            awaitSettled(longHoldMillis, books::claimableNanoUsd, "the ordinary money was due");
        }
        boolean answered = scheduler.runUntil(
                () -> {
                    world.nodes().forEach(Node::start);
                    return exchange.unansweredWins() == 0 && spoolsAreEmpty();
                },
                settings.horizonMillis() + FORWARDING_MILLIS);
        if (!answered) {
            throw new Stall(exchange.unansweredWins() + " win notices never got an answer, or a spool is not empty");
        }
        if (!scheduler.runUntil(() -> books.owedWins().isEmpty(), RECOVERY_MILLIS)) {
            throw new Violation("wins that a bidder had kept are not on record: %s", books.owedWins());
        }
        awaitSettled(promisedMillis, _ -> 0, "the last win");
        books.checkReports();
        world.shards().forEach(shard -> shard.store().rebuild());
        lags.forEach(LagChecks::checkCaughtUp);
    }

    private long heldLongNanoUsd(String id) {
        CampaignBook book = Objects.requireNonNull(
                world.shardOf(id).books().state().campaignsById().get(id));
        return book.recentDays().stream().mapToLong(book::heldLongNanoUsd).sum();
    }

    private boolean spoolsAreEmpty() {
        return world.bidders().stream()
                .flatMap(bidder -> bidder.disks().stream())
                .allMatch(VirtualDisk::isEmpty);
    }

    private void awaitSettled(long millis, ToLongFunction<String> claimable, String since) {
        if (!scheduler.runUntil(() -> unsettled(_ -> 0).isEmpty(), millis)
                && !unsettled(claimable).isEmpty()) {
            throw new Violation("money is still held %d ms after %s: %s", millis, since, unsettled(claimable));
        }
    }

    private List<String> unsettled(ToLongFunction<String> claimable) {
        List<String> unsettled = new ArrayList<>();
        for (ShardLog shard : world.shards()) {
            for (CampaignBook book : shard.books().state().campaigns()) {
                long held =
                        book.budget().lifetimeCommittedNanoUsd() - book.budget().lifetimeChargedNanoUsd();
                if (held > claimable.applyAsLong(book.terms().id())
                        || book.listing().open()
                        || book.accounts().stream()
                                .anyMatch(account -> !account.isCurrent() && account.heldNanoUsd() == 0)) {
                    unsettled.add(book.terms().id() + " holds " + held + " in "
                            + book.accounts().size() + " accounts");
                }
            }
        }
        return unsettled;
    }
}
