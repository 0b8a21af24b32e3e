package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.EditCommand.Switch;

/** Who turned the stop switches, and when. */
class RecordedTurnsTest extends ApiTest {
    private static final String TURNS = "/v1/changes?campaign=fleet/bidding";
    private static final String STOP = "{\"enabled\": false, \"region\": \"east\"}";

    @Test
    void eachTurnIsOnRecordOnceAlsoAfterASnapshot() {
        api.call("PUT", "/v1/bidding", STOP, "Idempotency-Key", "a").expect(200);
        api.call("PUT", "/v1/bidding", STOP, "Idempotency-Key", "a").expect(200);
        api.shards.forEach(MemoryShard::restart);
        api.call("PUT", "/v1/bidding", STOP.replace("false", "true")).expect(200);

        assertThat(turns(api, "")).containsExactly("on-call region.east stopped", "on-call region.east started");
        for (String filter : List.of("&field=exchange", "&actor=finance", "&from=2020-01-05")) {
            assertThat(turns(api, filter)).isEmpty();
        }
        api.call("GET", TURNS, "", "Authorization", "Bearer " + TestApi.token("agency"))
                .expect(403);
    }

    @Test
    void aStopThatOnlyAnotherShardGotKeepsItsActor() {
        api.shards.getLast().commit(new Switch(Switch.Scope.EVERYTHING, "", true).by("dana"));
        api.shards.getLast().restart();
        api.get("/v1/bidding").expect(200);

        assertThat(turns(api, "")).containsExactly("dana everything stopped");
    }

    @Test
    void aStopThatTwoShardsNumberedApartIsOneTurn() {
        api.shards.getLast().commit(new Switch(Switch.Scope.REGION, "east", true));
        api.call("PUT", "/v1/bidding", STOP, "Idempotency-Key", "a").expect(200);

        assertThat(turns(api, "")).containsExactly("on-call region.east stopped");
    }

    @Test
    void onlyTheLastThousandAreKept() {
        for (int i = 0; i <= 1_000; i++) {
            api.shards.getFirst().commit(new Switch(Switch.Scope.EVERYTHING, "", true).by("person-" + i));
        }
        assertThat(turns(api, "")).hasSize(1_000).startsWith("person-1 everything stopped");
    }

    private static List<String> turns(TestApi api, String filter) {
        return api.get(TURNS + filter).expect(200).lines().stream()
                .map(line -> String.join(
                        " ",
                        line.get("actor").asText(),
                        line.get("field").asText(),
                        line.get("value").asText()))
                .toList();
    }
}
