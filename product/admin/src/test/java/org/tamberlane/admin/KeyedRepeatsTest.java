package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A repeat under an edit's key is told whether the edit was made, whatever has happened since. */
class KeyedRepeatsTest extends ApiTest {
    private static final String KEY = "Idempotency-Key";

    @Test
    void anEmptyKeyMakesNoPauseARepeat() {
        api.put(campaign("b")).expect(201);
        for (String status : new String[] {"paused", "active", "paused"}) {
            var answer = api.patch("b", "{\"status\": \"" + status + "\"}", KEY, "");
            assertThat(answer.expect(200).text("status")).isEqualTo(status);
        }
    }

    @BeforeEach
    void create() {
        api.put(campaign("a"), "If-None-Match", "*", KEY, "create").expect(201);
    }

    @Test
    void anEditThatWasMadeIsNotCalledStale() {
        api.patch("a", "{\"daily_budget\": 200}", "If-Match", "1", KEY, "k").expect(200);
        api.patch("a", "{\"daily_budget\": 300, \"version\": 2}", KEY, "k").expect(200);
        api.patch("a", "{\"daily_budget\": 5}").expect(200);

        var now = api.get("/v1/campaigns/a").json();
        assertThat(api.patch("a", "{\"daily_budget\": 200}", "If-Match", "1", KEY, "k")
                        .expect(200)
                        .json())
                .isEqualTo(now);
        api.patch("a", "{\"daily_budget\": 300, \"version\": 2}", KEY, "k").expect(200);
        api.put(campaign("a"), "If-None-Match", "*", KEY, "create").expect(201);
        assertThat(api.get("/v1/campaigns/a").json()).isEqualTo(now);
    }

    @Test
    void anEditThatWasMadeIsNotCalledInvalid() {
        String end = "{\"end_time\": \"2030-01-01T00:00:00Z\"}";
        api.patch("a", end, KEY, "k").expect(200);
        api.patch("a", "{\"start_time\": \"2031-01-01T00:00:00Z\", \"end_time\": null}")
                .expect(200);

        api.patch("a", end, KEY, "k").expect(200);
        api.patch("a", end, KEY, "another").expect(400);
    }

    @Test
    void anEditThatWasRefusedIsRefusedAgainAndMayStillBeMade() {
        for (int i = 0; i < 2; i++) {
            api.patch("a", "{\"daily_budget\": 200}", "If-Match", "2", KEY, "k").expect(412);
            api.patch("b", "{\"daily_budget\": 200}", KEY, "k").expect(404);
        }
        api.patch("a", "{\"daily_budget\": 5}").expect(200);

        assertThat(api.patch("a", "{\"daily_budget\": 200}", "If-Match", "2", KEY, "k")
                        .text("daily_budget"))
                .isEqualTo("200.00");
    }

    @Test
    void theOrderOfFieldsDoesNotMakeANewEdit() {
        api.patch("a", "{\"status\": \"active\", \"daily_budget\": 200}", KEY, "k")
                .expect(200);
        api.patch("a", "{\"daily_budget\": 5}").expect(200);

        assertThat(api.patch("a", "{\"daily_budget\": 200, \"status\": \"active\"}", KEY, "k")
                        .text("daily_budget"))
                .isEqualTo("5.00");
    }
}
