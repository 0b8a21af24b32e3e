package org.tamberlane.simulator.mutants;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLClassLoader;
import java.net.URLConnection;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.scenario.Fault;
import org.tamberlane.simulator.scenario.Scenario;
import org.tamberlane.simulator.scenario.Simulation;
import org.tamberlane.simulator.world.BadSnapshotException;

/** Removes each rule of the protocol in turn, and requires the simulator to find a broken promise. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
@Tag("processors-8")
class RemovedRulesTest {
    private static final int MOST_SEEDS = 3_000;
    private static final int MOST_LONG_SEEDS = 6;
    private static final List<Scenario> LONG = List.of(
            Scenario.SLOW_LINK,
            Scenario.ELECTION,
            Scenario.PRICES,
            Scenario.MODELS,
            Scenario.OVERLOAD,
            Scenario.STARVED,
            Scenario.HUGE_TOTALS,
            Scenario.MANY_DAYS,
            Scenario.SILENT_EXCHANGE);
    private static final int BIDDERS = 3;

    /** Closing a mutant's loader would otherwise close a cached jar while another loader reads time zones from it. */
    @BeforeAll
    static void shareNoJars() {
        URLConnection.setDefaultUseCaches("jar", false);
    }

    static Stream<Mutant> mutants() {
        return Stream.of(
                        CurrencyMutants.all(),
                        LeaseMutants.all(),
                        NoticeMutants.all(),
                        SpoolMutants.all(),
                        QuorumMutants.all(),
                        BooksMutants.all(),
                        FeeMutants.all(),
                        FenceMutants.all(),
                        GroupMutants.all(),
                        WindowMutants.all(),
                        PriceMutants.all(),
                        SourceMutants.all())
                .flatMap(List::stream);
    }

    @ParameterizedTest
    @MethodSource("mutants")
    @SuppressWarnings("unchecked")
    void aPromiseBreaksWithout(Mutant mutant, @TempDir Path folder) throws Exception {
        String scenario = mutant.scenario().name();
        List<String> faults = mutant.faults().stream().map(Fault::name).toList();
        try (URLClassLoader loader = mutant.load(folder)) {
            var search = (BiFunction<String, List<String>, Optional<Map.Entry<Long, String>>>)
                    loader.loadClass(Search.class.getName()).getConstructor().newInstance();

            Optional<Map.Entry<Long, String>> found = search.apply(scenario, faults);

            assertThat(found)
                    .as("a seed that breaks a promise without '%s'", mutant)
                    .isPresent();
            System.out.println("Without '" + mutant + "', seed " + found.orElseThrow());
            assertThat(Simulation.run(
                                    plan(scenario, faults), found.orElseThrow().getKey(), _ -> {})
                            .failure())
                    .as("the same seed with the rule")
                    .isNull();
        }
    }

    private static Simulation.Plan plan(String scenario, List<String> faults) {
        return new Simulation.Plan(
                Scenario.valueOf(scenario),
                faults.stream().map(Fault::valueOf).toList(),
                scenario.equals("FAULTS") ? BIDDERS : 0);
    }

    /**
     * Finds the first seed that breaks a promise, and says how. A crash or a stall does not count. It is loaded beside
     * the mutant, so only the JDK's types can pass in and out.
     */
    public static final class Search implements BiFunction<String, List<String>, Optional<Map.Entry<Long, String>>> {
        @Override
        public Optional<Map.Entry<Long, String>> apply(String scenario, List<String> faults) {
            return LongStream.range(0, LONG.contains(Scenario.valueOf(scenario)) ? MOST_LONG_SEEDS : MOST_SEEDS)
                    .mapToObj(seed -> Simulation.run(plan(scenario, faults), seed, _ -> {}))
                    .filter(outcome ->
                            outcome.failure() instanceof Violation || outcome.failure() instanceof BadSnapshotException)
                    .findFirst()
                    .map(outcome -> Map.entry(outcome.seed(), outcome.failure().getMessage()));
        }
    }
}
