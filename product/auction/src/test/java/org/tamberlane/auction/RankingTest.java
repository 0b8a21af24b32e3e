package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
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
            for (int campaign = random.nextInt(12); campaign >= 0; campaign--) {
                int dollars = 1 + random.nextInt(6);
                int percent = random.nextBoolean() ? 100 : 25 * (1 + random.nextInt(3));
                market.add("c" + campaign, Integer.toString(dollars), "", Market.BANNER);
                market.percentOfListedPrice.put("c" + campaign, percent);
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
}
