package org.tamberlane.simulator.mutants;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLClassLoader;
import java.net.URLConnection;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.simulator.mutants.Mutant.Edit;
import org.tamberlane.simulator.scenario.Scenario;
import org.tamberlane.simulator.scenario.Simulation;

/**
 * A build of format 8 knows no tags, so it takes one for a field that is written only when it is set. This appends a tag
 * to all that the simulator encodes, and names each reader that would meet it in the place of such a field.
 */
public class AppendedFieldTest {
    private static final String APPEND = "if (out.fills()) { out.tagged(127, true, \"\", WireWriter::text); }";
    private static final String NOTE = Runs.class.getCanonicalName() + ".note";

    private static final Mutant NEXT_VERSION = new Mutant(
            "an appended field",
            new Edit(
                    "escrow/wire/WireWriter",
                    "int length = size - start;",
                    "var out = this; if (!\"\".equals(value))" + APPEND + "int length = size - start;"),
            new Edit("books/snapshot/Page", "return out.toBytes();", APPEND + "return out.toBytes();"),
            new Edit("escrow/wire/WireReader", "return hasRecords && position < end && !isAtTag();", """
                    if (end - position == 4 && isAtTag() && buffer[position] == -1) {
                        %s();
                    }
                    return hasRecords && position < end && !isAtTag();""".formatted(
                            NOTE)));

    @Test
    @SuppressWarnings("unchecked")
    void noReaderTakesItForOneOfItsOwn(@TempDir Path folder) throws Exception {
        URLConnection.setDefaultUseCaches("jar", false);
        try (URLClassLoader loader = NEXT_VERSION.load(folder)) {
            var runs = (Supplier<Set<String>>)
                    loader.loadClass(Runs.class.getName()).getConstructor().newInstance();

            assertThat(runs.get())
                    .as("readers of a field that is written only when it is set, and runs that failed")
                    .isEmpty();
        }
    }

    /** It is loaded beside the edited classes. */
    public static final class Runs implements Supplier<Set<String>> {
        private static final Set<String> FOUND = new ConcurrentSkipListSet<>();
        private static final int SEEDS = 2;

        /** Notes the caller of {@code WireReader.more}. */
        public static void note() {
            FOUND.add(StackWalker.getInstance()
                    .walk(frames -> frames.skip(2).findFirst())
                    .orElseThrow()
                    .toString());
        }

        @Override
        public Set<String> get() {
            Stream.of(
                            Scenario.FAULTS,
                            Scenario.CHANGED_LONG_WINDOWS,
                            Scenario.GROUPS,
                            Scenario.LATE_BILLS,
                            Scenario.BILLING_WINDOWS,
                            Scenario.LONG_RESTORES,
                            Scenario.RATES,
                            Scenario.MULTIPLIERS,
                            Scenario.LATE_EDITS,
                            Scenario.RESTORES,
                            Scenario.WRONG_DATE,
                            Scenario.ODD_MIDNIGHT,
                            Scenario.WINDOWS)
                    .parallel()
                    .forEach(Runs::run);
            return FOUND;
        }

        private static void run(Scenario scenario) {
            for (int seed = 0; seed < SEEDS; seed++) {
                Throwable failure = Simulation.run(new Simulation.Plan(scenario, List.of(), 0), seed, _ -> {})
                        .failure();
                if (failure != null) {
                    FOUND.add(scenario + " " + seed + ": " + failure);
                }
            }
        }
    }
}
