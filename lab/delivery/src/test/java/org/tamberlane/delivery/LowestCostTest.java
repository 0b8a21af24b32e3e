package org.tamberlane.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tamberlane.delivery.cases.Case;

/** On invented prices. */
@Tag("slow")
class LowestCostTest {

    @Test
    void moreSupplyBuysMoreForTheSameBudget() {
        Map<String, Double> figures =
                Case.LOWEST_COST.run(new Case.Size(8, 20, 24 * 3_600, 1)).byName();
        assertThat(named(figures, "least budget delivered")).allMatch(percent -> percent >= 98);
        assertThat(named(figures, "impressions a dollar against fixed, 3 times"))
                .allMatch(gain -> gain >= 1.5);
        assertThat(named(figures, "impressions a dollar against fixed, 10 times"))
                .allMatch(gain -> gain >= 2.5);
        assertThat(named(figures, "impressions a dollar against fixed, 100 times"))
                .allMatch(gain -> gain >= 5);
        assertThat(named(figures, "against the best single price")).allMatch(percent -> percent >= 85);
    }

    @Test
    void itIsOnItsPlanHalfAnHourAfterItsRivalsChangeTheirPrices() {
        assertThat(named(
                        Case.PRICE_SHOCKS
                                .run(new Case.Size(8, 20, 6 * 3_600, 1))
                                .byName(),
                        "furthest from the plan"))
                .allMatch(percent -> percent < 5);
    }

    private static List<Double> named(Map<String, Double> figures, String start) {
        List<Double> found = figures.keySet().stream()
                .filter(name -> name.startsWith(start))
                .map(figures::get)
                .toList();
        assertThat(found).isNotEmpty();
        return found;
    }
}
