package org.tamberlane.ledger.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderHandOverTest {
    @Test
    void aRecentPredecessorGoesToTheEndOfTheLineAndTheOthersKeepTheirOrder() {
        List<String> line = List.of("east-1", "west-1", "asia-1");

        assertThat(LeaderHandOver.withLast(line, "east-1")).containsExactly("west-1", "asia-1", "east-1");
        assertThat(LeaderHandOver.withLast(line, null)).isEqualTo(line);
    }
}
