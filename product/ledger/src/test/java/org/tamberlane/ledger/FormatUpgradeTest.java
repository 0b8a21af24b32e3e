package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.node.config.Role;
import org.tamberlane.status.Heap;
import org.tamberlane.status.NodeReport;
import org.tamberlane.status.Traffic;

class FormatUpgradeTest {
    @Test
    void anOldBidderCountsThoughItsFirstReportIsStillOnItsWay() {
        var old = new NodeReport(
                "old", Role.BIDDER, "east", List.of(), Traffic.NONE, Format.NEWEST - 1, "0.1.0", Heap.UNKNOWN);
        Instant heardFrom = Instant.now().plus(Duration.ofSeconds(2));
        var upgrade = new FormatUpgrade(
                "ledger",
                List.of(),
                null,
                () -> Instant.now().isBefore(heardFrom) ? List.of() : List.of(old),
                List::of);

        assertThatThrownBy(upgrade::run).hasMessageEndingWith("upgrade them first: old");
    }
}
