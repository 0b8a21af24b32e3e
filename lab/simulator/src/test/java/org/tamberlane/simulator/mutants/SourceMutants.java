package org.tamberlane.simulator.mutants;

import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.simulator.mutants.Mutant.Edit;
import org.tamberlane.simulator.scenario.Scenario;

/** The rules for an exchange whose notices stop. */
final class SourceMutants {
    private static final String SOURCES = "books/state/Sources";
    private static final String WATCH = "escrow/bidder/SourceWatch";

    private SourceMutants() {}

    static List<Mutant> all() {
        return Stream.of(
                        new Mutant(
                                "a source without wins is listed",
                                new Edit(SOURCES, "since.firstBidMillis <= patientFromMillis", "false")),
                        new Mutant(
                                "a finally lost bid needs no win",
                                new Edit(SOURCES, "periodOf(stampMillis), -1)", "periodOf(stampMillis), 0)")),
                        new Mutant("a few bids need no win", new Edit(WATCH, "bids >= Winless.LEAST_BIDS", "bids > 0")),
                        new Mutant(
                                "a win in any shard counts",
                                new Edit(
                                        WATCH,
                                        "if (winless == null) { return false;",
                                        "if (winless == null) { continue;")),
                        new Mutant(
                                "a win discounts the earlier bids of every shard",
                                new Edit(WATCH, "wallet.newestStampMillis() - newestWinAgeMillis", "Winless.NEVER")))
                .map(mutant -> mutant.in(Scenario.SILENT_EXCHANGE))
                .toList();
    }
}
