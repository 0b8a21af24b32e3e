package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.EditCommand;

/** An edit that another one overtakes each time that it goes to the log. */
class RacingEditsTest extends ApiTest {
    private static final String CAREFULLY = "?refuse_steep_raises=true";

    private final AtomicInteger tries = new AtomicInteger();

    @BeforeEach
    void create() {
        api.put(campaign("a")).expect(201);
    }

    @Test
    void topUpsKeepOutNoPutThatPauses() {
        beforeEachWrite(n -> "{\"daily_budget\": " + (100 + n) + "}");

        api.put(campaign("a").put("status", "paused")).expect(200);

        assertThat(tries).hasValue(1);
        assertThat(stored("status")).isEqualTo("paused");
    }

    @Test
    void topUpsKeepOutNoRowThatPauses() {
        beforeEachWrite(n -> "{\"daily_budget\": " + (100 + n) + "}");

        api.bulk("POST", CAREFULLY, campaign("a").put("status", "paused").toString())
                .expect(200);

        assertThat(tries).hasValue(1);
        assertThat(stored("status")).isEqualTo("paused");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"status\": \"active\"}", "{\"daily_budget\": 900}", "{\"bid_cpm\": 9}"})
    void aWriteToAnotherFieldDelaysNoPatch(String patch) {
        api.patch("a", "{\"status\": \"paused\"}").expect(200);
        beforeEachWrite(n -> "{\"total_budget\": " + (5_000 - n) + "}");

        api.patch("a", patch).expect(200);

        assertThat(tries).hasValue(1);
    }

    @Test
    void aPriceThatACutHasMadeSteepIsRefused() {
        beforeEachWrite(_ -> "{\"bid_cpm\": 0.01}");

        api.bulk("PATCH", CAREFULLY, "id,bid_cpm\na,2.10").expect(409);

        assertThat(stored("bid_cpm")).isEqualTo("0.01");
    }

    @ParameterizedTest
    @ValueSource(strings = {"PATCH", "POST"})
    void aRaiseThatASecondCutHasMadeSteepIsRefused(String method) {
        beforeEachWrite(n -> "{\"daily_budget\": " + (n == 1 ? 50 : 0) + "}");

        api.bulk(method, CAREFULLY, campaign("a").put("daily_budget", 200).toString())
                .expect(409);

        assertThat(stored("daily_budget")).isEqualTo("0.00");
    }

    @Test
    void smallCutsKeepOutNoCarefulRaise() {
        beforeEachWrite(n -> "{\"daily_budget\": " + (100 - n) + "}");

        api.bulk("PATCH", CAREFULLY, "id,daily_budget\na,200").expect(200);

        assertThat(stored("daily_budget")).isEqualTo("200.00");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            if_status=paused       | {"bid_cpm": 1.%d}         | 200 | active
            if_status=paused       | {"status": "archived"}    | 412 | archived
            if_status=archived     | {"bid_cpm": 1.%d}         | 412 | paused
            if_daily_budget=100.00 | {"bid_cpm": 1.%d}         | 200 | active
            if_daily_budget=100.00 | {"daily_budget": 10%d}    | 412 | paused
            """)
    void aConditionOnOneFieldMindsOnlyThatField(String query, String other, int status, String after) {
        api.patch("a", "{\"status\": \"paused\"}").expect(200);
        beforeEachWrite(n -> other.replace("%d", Integer.toString(n)));

        api.call("PATCH", "/v1/campaigns/a?" + query, "{\"status\": \"active\"}")
                .expect(status);

        assertThat(stored("status")).isEqualTo(after);
    }

    private void beforeEachWrite(IntFunction<String> patch) {
        MemoryShard shard = api.shardOf("a");
        shard.catchUp();
        var isOther = new AtomicBoolean();
        shard.beforeSubmit = command -> {
            if (command instanceof EditCommand.Edit edit
                    && !edit.writes().getFirst().isRead()
                    && tries.get() < 9
                    && isOther.compareAndSet(false, true)) {
                api.patch("a", patch.apply(tries.incrementAndGet())).expect(200);
                isOther.set(false);
            }
        };
    }

    private String stored(String field) {
        return api.get("/v1/campaigns/a").text(field);
    }
}
