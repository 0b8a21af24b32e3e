package org.tamberlane.simulator.mutants;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Tells in a second what {@link RemovedRulesTest} would take minutes to: that a rule's code was rewritten. */
class MutantTest {
    @ParameterizedTest
    @MethodSource("org.tamberlane.simulator.mutants.RemovedRulesTest#mutants")
    void itsEditsStillMatchTheProduct(Mutant mutant) throws IOException {
        for (var source : mutant.editedSources().entrySet()) {
            assertThat(source.getValue()).isNotEqualTo(Files.readString(source.getKey()));
        }
    }
}
