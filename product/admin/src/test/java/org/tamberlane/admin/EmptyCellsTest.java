package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.tamberlane.campaign.file.CampaignCells;

/** An empty cell removes only the settings for which the manual says so. */
class EmptyCellsTest extends ApiTest {
    private static final Set<String> REMOVED = Set.of(
            "total_budget", "start_time", "end_time", "bid_strategy", "min_bid_cpm", "bid_modifiers", "bid_model");

    @BeforeEach
    void store() {
        api.call("PUT", "/v1/orders/spring", "{\"advertiser\": \"acme\"}").expect(201);
        api.put(TestApi.campaign("plain")).expect(201);
        api.put(TestApi.campaign("a").put("order", "spring")).expect(201);
        api.patch("a", """
                {"name": "Sale", "labels": ["q2"], "seats": {"one": "7"}, "unknown_users": "bid",
                 "frequency_caps": [{"impressions": 1, "per": "24h"}]}""").expect(200);
    }

    static Stream<String> otherColumns() {
        return CampaignCells.HEADINGS.stream()
                .filter(column ->
                        !column.equals("id") && !column.startsWith("targeting.") && !REMOVED.contains(column));
    }

    @ParameterizedTest
    @MethodSource("otherColumns")
    void anyOtherIsAsIfItsColumnWereAbsent(String column) {
        assertThat(api.bulk("PATCH", "", "id," + column + "\na,\n").expect(200).text("unchanged"))
                .isEqualTo("1");
    }

    @ParameterizedTest
    @CsvSource({"frequency_caps,[]", "labels,[]", "seats,null"})
    void aCellCanStillAskForTheRemoval(String column, String cell) {
        api.bulk("PATCH", "", "id," + column + "\na," + cell + "\n").expect(200);

        assertThat(api.get("/v1/campaigns/a").json().has(column)).isFalse();
    }

    @Test
    void anExportImportsBackUnchanged() {
        String export = api.get("/v1/campaigns?format=csv").body();

        assertThat(api.bulk("PATCH", "", export).text("unchanged")).isEqualTo("2");
        assertThat(api.bulk("POST", "", export).text("unchanged")).isEqualTo("2");
    }
}
