package org.tamberlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunsNodeTest {
    @ParameterizedTest
    @CsvSource({
        "ledger --config f --name backup, true",
        "bidder --config=f --name=n, true",
        "ledger backup file, false",
        "ledger --config f --name n backup file, false",
        "ledger --config=f --name=n upgrade, false"
    })
    void aSubcommandIsNoNodeWhereverItStands(String line, boolean isNode) {
        assertThat(Main.runsNode(line.split(" "))).isEqualTo(isNode);
    }
}
