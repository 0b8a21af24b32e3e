package org.tamberlane.admin.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.books.command.Limits;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.json.Json;

class UrgencyTest {
    private static final long DOLLAR = 1_000_000_000;
    private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");

    /** Of $100 a day, $80 are committed. It bids $2, has no total budget, and ends in ten days. */
    private static final Urgency.Standing STORED = new Urgency.Standing(
            new Limits(Campaign.Status.ACTIVE, 100 * DOLLAR, Limits.UNLIMITED, 2 * DOLLAR),
            Instant.parse("2027-01-11T00:00:00Z").toEpochMilli(),
            80 * DOLLAR,
            500 * DOLLAR);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "status": "paused"                       | CUT
            "status": "archived", "name": "old"      | CUT
            "status": "paused", "daily_budget": 101  | CUT
            "daily_budget": 0                        | CUT
            "daily_budget": 5, "bid_cpm": 3          | CUT
            "daily_budget": "90"                     | CUT
            "total_budget": 1000000                  | CUT
            "bid_cpm": 1                             | CUT
            "end_time": "2027-01-02T00:00:00Z"       | CUT
            "daily_budget": 91                       | TRIM
            "daily_budget": 100                      | TRIM
            "bid_cpm": 1.9                           | TRIM
            "end_time": "2027-01-10T00:00:00Z"       | TRIM
            "daily_budget": 101                      | ORDINARY
            "daily_budget": 99, "bid_cpm": 3         | ORDINARY
            "end_time": null                         | ORDINARY
            "name": "new"                            | ORDINARY
            "daily_budget": -1                       | ORDINARY
            "status": 3                              | ORDINARY
            """)
    void anEditIsJudgedByWhatItLeaves(String fields, Urgency expected) {
        assertThat(Urgency.of(Json.parseObject("{" + fields + "}"), STORED, NOW))
                .isEqualTo(expected);
    }
}
