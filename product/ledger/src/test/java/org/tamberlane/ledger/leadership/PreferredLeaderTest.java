package org.tamberlane.ledger.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tamberlane.node.config.LedgerConfig;

class PreferredLeaderTest {
    @Test
    void shardsAreDealtOutToTheRegionWithTheMostNodes() {
        List<LedgerConfig> ledgers = ledgers("asia-1", "east-1", "east-2", "europe-1", "west-1");

        assertThat(PreferredLeader.betterLeader(ledgers, "asia-1", 0)).isEqualTo("east-1");
        assertThat(PreferredLeader.betterLeader(ledgers, "asia-1", 1)).isEqualTo("east-2");
        assertThat(PreferredLeader.betterLeader(ledgers, "east-2", 0)).isNull();
    }

    @Test
    void aLeaderStaysWhereNoRegionHasMoreNodes() {
        assertThat(PreferredLeader.betterLeader(ledgers("asia-1", "east-1", "west-1"), "west-1", 0))
                .isNull();
    }

    @Test
    void aNodeAsksForItsShardOnlyOnceItsDiskIsQuick() {
        var patience = new PreferredLeader.Patience();
        for (int check = 0; check < 100; check++) {
            assertThat(patience.hasRunOut(true, Duration.ofMillis(150))).isFalse();
        }

        assertThat(patience.hasRunOut(true, Duration.ofMillis(5))).isTrue();
        assertThat(patience.hasRunOut(true, Duration.ofMillis(5))).isFalse();
    }

    private static List<LedgerConfig> ledgers(String... names) {
        return Stream.of(names)
                .map(name -> new LedgerConfig(name, name.replaceAll("-.*", ""), "host", "host", 1, 2, 3, Path.of(name)))
                .toList();
    }
}
