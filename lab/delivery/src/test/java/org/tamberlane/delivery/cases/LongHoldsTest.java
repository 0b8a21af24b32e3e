package org.tamberlane.delivery.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
@Tag("processors-2")
class LongHoldsTest {
    private static Map<String, Double> run(Case which, int bidders) {
        return which.run(new Case.Size(bidders, 20, 1, 1)).byName();
    }

    private static void assertPromptInventoryIsNotStarved(Map<String, Double> figures, String pacing) {
        assertThat(figures.get("budget delivered, " + pacing + ", prompt and slow, %"))
                .as(pacing)
                .isGreaterThan(0.95 * figures.get("budget delivered, " + pacing + ", prompt, %"));
    }

    @Test
    void slowInventoryDoesNotStarveAFlight() {
        Map<String, Double> figures = run(Case.SIX_HOUR_FLIGHT, 40);
        assertPromptInventoryIsNotStarved(figures, "even");
        assertPromptInventoryIsNotStarved(figures, "asap");
    }

    @Test
    void aDayOfSixHourWindowsIsDelivered() {
        Map<String, Double> figures = run(Case.SIX_HOUR_DAY, 8);
        for (String pacing : new String[] {"even", "asap"}) {
            assertThat(figures.get("budget delivered, " + pacing + ", 99% of losses heard, %"))
                    .as(pacing)
                    .isGreaterThan(98);
            assertThat(figures.get("against the counter, " + pacing + ", no losses heard, %"))
                    .as(pacing)
                    .isGreaterThan(97);
            assertPromptInventoryIsNotStarved(figures, pacing);
        }
    }
}
