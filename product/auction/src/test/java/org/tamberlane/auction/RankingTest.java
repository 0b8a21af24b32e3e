package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RankingTest {
    private static final int FLOOR_CENTS = 150;

    @Test
    void moneyIsAskedForInTheOrderOfThePricesBidAndNotOfThoseListed() {
        var random = new Random(1);
        for (int round = 0; round < 100; round++) {
            var market = new Market();
            List<Long> expected = new ArrayList<>();
            for (int campaign = random.nextInt(round % 2 == 0 ? 12 : 80); campaign >= 0; campaign--) {
                int dollars = 1 + random.nextInt(6);
                int percent = random.nextBoolean() ? 100 : 25 * (1 + random.nextInt(3));
                String id = "c" + campaign;
                if (random.nextBoolean()) {
                    market.add(
                            id,
                            Integer.toString(dollars),
                            percent == 100 ? "" : factor(percent / 100.0),
                            Market.BANNER);
                } else {
                    market.add(id, Integer.toString(dollars), "'bid_strategy':'lowest_cost'", Market.BANNER)
                            .pace(id, Double.toString(dollars * percent / 100.0));
                }
                market.refusing.add("c" + campaign);
                if (dollars * percent >= FLOOR_CENTS) {
                    expected.add(10_000_000L * dollars * percent);
                }
            }
            expected.sort(Comparator.reverseOrder());
            market.answer(Market.BANNER_IMP + ",'bidfloor':" + FLOOR_CENTS / 100.0, "");
            assertThat(market.askedCpmNanoUsd).isEqualTo(expected);
        }
    }

    @Test
    void equalPricesShareTheTrafficWhateverTheirCeilings() {
        var market = new Market()
                .add("a", "8", factor(0.25), Market.BANNER)
                .add("b", "4", factor(0.5), Market.BANNER)
                .add("c", "2", "", Market.BANNER)
                .add("d", "2", "", Market.BANNER)
                .add("e", "2", factor(0.9), Market.BANNER);
        Map<String, Integer> bids = new HashMap<>();
        for (int i = 0; i < 4_000; i++) {
            bids.merge(market.answer(Market.BANNER_IMP, ""), 1, Integer::sum);
        }
        assertThat(bids).containsOnlyKeys("a", "b", "c", "d");
        assertThat(bids.values()).allSatisfy(count -> assertThat(count).isBetween(900, 1_100));
    }

    @Test
    void aDealRanksAtItsAgreedPrice() {
        var market = new Market()
                .add("deal", "10", "'targeting':{'deals':['d']}", Market.BANNER)
                .add("open", "3", "", Market.BANNER);
        String imp = Market.BANNER_IMP + ",'pmp':{'deals':[{'id':'d','at':3,'bidfloor':%s}]}";
        assertThat(market.answer(imp.formatted("2.99"), "")).isEqualTo("open");
        assertThat(market.answer(imp.formatted("3.01"), "")).isEqualTo("deal");
        market.add("dearer", "11", "'targeting':{'deals':['d']}," + factor(0.1), Market.BANNER);
        for (int i = 0; i < 20; i++) {
            assertThat(market.answer(imp.formatted("3"), "")).isEqualTo("dearer");
        }
    }

    private static String factor(double factor) {
        return "'bid_modifiers':[{'targeting':{},'factor':" + factor + "}]";
    }
}
