package org.tamberlane.delivery.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tamberlane.delivery.market.Line;
import org.tamberlane.delivery.market.Market;

/** The delivery targets, on a fleet small enough to be quick. All time here is virtual. */
@Tag("slow")
class DeliveryTest {
    private static final Case.Size SIZE = new Case.Size(40, 200, 600, 7);

    @Test
    void everyKindOfCampaignDelivers() {
        assertThat(figures(Case.MIXED, "money bid")).hasSize(5).allMatch(percent -> percent >= 97);
    }

    @Test
    void aRareMatchFindsMoneyWaiting() {
        assertThat(figures(Case.NARROW, "matches bid on")).hasSize(2).allMatch(percent -> percent >= 97);
    }

    @Test
    void anIdleCampaignBidsOnAPageASessionAndACrowd() {
        assertThat(figures(Case.IDLE, "")).hasSize(20).allMatch(percent -> percent >= 99);
    }

    @Test
    void theHotCampaignIsNeverDryAndAddsNoMessage() {
        Map<String, Double> figures = Case.HOT.run(SIZE).byName();
        assertThat(figures.get("matches that found an empty slice, %")).isLessThan(0.1);
        assertThat(figures.get("messages a second")).isEqualTo(figures.get("messages a second, idle"));
    }

    @Test
    void theLastDollarsAreBidSoonAndNoMore() {
        assertThat(figures(Case.LAST_DOLLARS, "ms until")).hasSize(2).allMatch(millis -> millis <= 3_000);
        assertThat(figures(Case.LAST_DOLLARS, "budget bid")).containsExactly(100.0, 100.0);
    }

    @Test
    void anOrdersMoneyGoesToTheMembersAndShardsThatCanSpendIt() {
        assertThat(Case.ORDER.run(new Case.Size(20, 200, 600, 7)).byName().entrySet())
                .filteredOn(figure -> figure.getKey().startsWith("of the counter's bids"))
                .hasSize(10)
                .allMatch(figure -> figure.getValue() >= 97 && figure.getValue() <= 100);
    }

    @Test
    void theLastDollarsOfAnOrderAreBidSoonAndNoMore() {
        assertThat(Case.LAST_OF_AN_ORDER.run(SIZE).byName())
                .hasSize(4)
                .allSatisfy((name, value) -> assertThat(value)
                        .as(name)
                        .matches(each -> name.startsWith("ms") ? each <= 4_000 : each == 100));
    }

    @Test
    void moneyFollowsDemand() {
        assertThat(figures(Case.DEMAND_SHIFT, "ms to 95%")).hasSize(6).allMatch(millis -> millis <= 2_000);
    }

    @Test
    void aNewRaisedOrResumedCampaignStartsWithinASecond() {
        assertThat(figures(Case.START, "ms to the first bid")).hasSize(3).allMatch(millis -> millis <= 1_000);
    }

    @Test
    void aCampaignThatCrossesMidnightWithAFewBidsGetsTheNewDayAtOnce() {
        var market = new Market(12, "2027-03-01T23:59:00Z", 7);
        var line = new Line("", 1, 250, 0);
        line.winShare = 1;
        market.write(List.of(line));
        market.run(2_000);
        while (line.bids < 395) {
            market.match(line, market.world.bidders().getFirst());
            market.run(50);
        }
        market.run(60_000 - market.millis());
        line.matchesPerSecond = 100;
        market.run(2_000);
        assertThat(line.bids).isGreaterThan(395 + 30);
    }

    private static List<Double> figures(Case which, String prefix) {
        return which.run(SIZE).byName().entrySet().stream()
                .filter(figure -> figure.getKey().startsWith(prefix))
                .map(Map.Entry::getValue)
                .toList();
    }
}
