package org.tamberlane.delivery.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Traffic in clumps, on a fleet small enough to be quick. All time here is virtual. */
@Tag("slow")
class FieldTest {
    private static final Case.Size SIZE = new Case.Size(12, 500, 120, 401, 1_000, Map.of());

    @Test
    void campaignsWithAmpleMoneyKeepUpWithTheCounter() {
        assertThat(Case.FIELD.run(SIZE).byName().get("delivered, all ample asap, %"))
                .isGreaterThanOrEqualTo(97);
    }

    @Test
    void anIdleCampaignBidsOnAPageASessionAndACrowd() {
        assertThat(Case.IDLE.run(SIZE).byName().entrySet())
                .filteredOn(figure -> figure.getKey().contains("idle for 120 s"))
                .hasSize(10)
                .allMatch(figure -> figure.getValue() >= 99);
    }
}
