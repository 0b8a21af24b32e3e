package org.tamberlane.simulator.scenario;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.simulator.check.Tally;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.Scheduler;
import org.tamberlane.simulator.world.World;

/** One run, decided wholly by its plan and its seed. */
public final class Simulation {
    /**
     * What is not left to the seed.
     *
     * @param scenario or null for any
     * @param faults the kinds that {@link Scenario#FAULTS} injects, or none for any
     * @param bidders how many, or 0 for mostly a few, and now and then up to 600
     */
    public record Plan(@Nullable Scenario scenario, List<Fault> faults, int bidders) {
        public static final Plan ANY = new Plan(null, List.of(), 0);
    }

    /**
     * How a run ended.
     *
     * @param failure the broken promise or the exception, if any
     * @param digest equal for two runs that did the same things at the same times
     */
    public record Outcome(long seed, @Nullable RuntimeException failure, long endMillis, long digest, Tally tally) {}

    private Simulation() {}

    /** Runs a seed, and tells {@code trace} of each fault and phase. */
    public static Outcome run(Plan plan, long seed, Consumer<String> trace) {
        Scenario scenario = plan.scenario == null ? Scenario.of(seed) : plan.scenario;
        var tally = new Tally();
        Script script = scenario.script(new Script.Setup(plan, new Dice(seed), tally, trace));
        World world = script.world;
        var digest = new Digest(world.scheduler());
        world.observe(digest);
        script.trace("%s: %d regions, %d brokers, %d bidders, %d shards, ticks of %d ms, %s"
                .formatted(
                        scenario,
                        world.layout().geography().regions(),
                        world.brokers().size(),
                        world.bidders().size(),
                        world.shards().size(),
                        world.layout().serverTickMillis(),
                        world.layout().settings()));
        RuntimeException failure = null;
        try {
            script.awaitLedger();
            script.play();
        } catch (RuntimeException e) {
            failure = e;
        }
        tally.add(Figure.EVENTS, world.scheduler().eventsRun());
        tally.add(Figure.MOST_BIDDERS, world.bidders().size());
        return new Outcome(seed, failure, world.scheduler().millis(), digest.hash, tally);
    }

    /** A hash of when each bid left and each entry committed. */
    private static final class Digest implements Observer {
        private final Scheduler scheduler;
        private long hash;

        Digest(Scheduler scheduler) {
            this.scheduler = scheduler;
        }

        @Override
        public void sent(String campaign, Bid bid, long windowMillis) {
            hash = 31 * hash + scheduler.nanos() + bid.lease();
        }

        @Override
        public void committed(int shard, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {
            hash = 31 * hash + scheduler.nanos() + entry.size();
        }
    }
}
