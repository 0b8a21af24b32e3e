package org.tamberlane.promisecheck.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.promisecheck.history.History.SECOND;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Bid;
import org.tamberlane.promisecheck.history.History.Campaign;
import org.tamberlane.promisecheck.history.History.Condition;
import org.tamberlane.promisecheck.history.History.Episode;
import org.tamberlane.promisecheck.history.History.Request;
import org.tamberlane.promisecheck.history.Scenario;

/** The checks of an exchange whose notices stop, on its bids for each hundred of the other exchange's. */
class SilenceTest {
    private final History history = History.empty(Scenario.SILENCE);

    @ParameterizedTest
    @CsvSource({
        "100,   1, 100, 100, true,  true",
        "100, 100, 100, 100, false, true",
        "100,   0, 100, 100, false, true",
        "  1,   1, 100, 100, true,  false",
        "100,   1,   1, 100, true,  false",
        "100,   1, 100,   1, true,  false"
    })
    void shares(int before, int during, int elsewhere, int after, boolean fewBids, boolean othersGoOn) {
        history.episodes().add(new Episode(Condition.NO_NOTICES, "east", 0, 680 * SECOND));
        bids("east", 580, before);
        bids("east", 650, during);
        bids("west", 650, elsewhere);
        bids("east", 690, after);
        assertThat(Judge.judge(history).reversed().subList(0, 2).reversed())
                .map(Verdict::held)
                .isEqualTo(List.of(fewBids, othersGoOn));
    }

    private void bids(String region, long second, int ofSilentExchange) {
        history.campaigns().put("roomy", new Campaign("roomy", 1, 1_000_000, true, false));
        long time = second * SECOND;
        for (int i = 0; i < 100 + ofSilentExchange; i++) {
            String id = region + "-" + second + "-" + i;
            String exchange = i < 100 ? "final-losses" : History.SILENT_EXCHANGE;
            var bid = new Bid(id, "roomy", 1, SECOND);
            history.requests()
                    .add(new Request(id, "roomy", region, exchange, false, SECOND, time, time, time, time, 200, bid));
        }
    }
}
