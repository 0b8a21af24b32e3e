package org.tamberlane.escrow.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.Terms;

class BrokerSearchTest {
    @Test
    void onlyTheFirstRoundOfALateSearchIsQuick() {
        assertThat(askedIn200Millis(false)).containsExactly("b at 0", "c at 80", "d at 160");
        assertThat(askedIn200Millis(true)).containsExactly("b at 0", "c at 20", "d at 40", "b at 120");
    }

    @Test
    void aStarvedBidderThatWarmsUpAsksItsBestBrokerSixTimesFirst() {
        var search = new BrokerSearch(List.of("a", "b", "c"), 0);
        search.setWarmingUp(true);
        List<String> asked = new ArrayList<>();
        for (long seconds = 0; seconds < 8; seconds++) {
            asked.add(search.next(null, true, false, 1_000 * seconds * Terms.NANOS_PER_MILLI));
        }
        assertThat(asked).containsExactly("a", "a", "a", "a", "a", "a", "b", "c");
    }

    private static List<String> askedIn200Millis(boolean isLate) {
        var search = new BrokerSearch(List.of("a", "b", "c", "d"), 0);
        assertThat(search.next("a", false, false, 0)).isNull();
        List<String> asked = new ArrayList<>();
        for (long millis = 0; millis < 200; millis += 10) {
            String broker = search.next("a", true, isLate, (10_000 + millis) * Terms.NANOS_PER_MILLI);
            if (broker != null) {
                asked.add(broker + " at " + millis);
            }
        }
        return asked;
    }
}
