package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.admin.http.Admission;
import org.tamberlane.admin.shard.Position;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.escrow.wire.Format;

/** Turns of the stop switch that race, or reach only one of the two shards. */
@Timeout(60)
class StopSwitchTest extends ApiTest {
    private static final String EAST = ", \"region\": \"east\"";
    private static final String KEY = "Idempotency-Key";

    static Stream<Arguments> races() {
        return Stream.of("", ", \"region\": \"east\"", ", \"exchange\": \"one\"")
                .flatMap(scope -> Stream.of(true, false)
                        .flatMap(first -> Stream.of(0, 1).map(shard -> Arguments.of(scope, first, shard))));
    }

    @ParameterizedTest
    @MethodSource("races")
    void aStopAndAStartThatRaceLeaveTheShardsAlike(String scope, boolean firstEnables, int slowShard) {
        api.call("PUT", "/v1/bidding", body(!firstEnables, scope)).expect(200);
        MemoryShard slow = api.shards.get(slowShard);
        MemoryShard quick = api.shards.get(1 - slowShard);
        int before = quick.submitted.size();
        slow.beforeSubmit = _ -> {
            slow.beforeSubmit = _ -> {};
            await().until(() -> quick.submitted.size() > before);
            api.call("PUT", "/v1/bidding", body(!firstEnables, scope)).expect(200);
        };

        api.call("PUT", "/v1/bidding", body(firstEnables, scope)).expect(200);

        assertThat(stopped().getFirst()).isEqualTo(stopped().getLast());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\"\"", "''", "undefined", "None"})
    void anEmptyKeyMakesNoStopARepeat(String empty) {
        turn(false, KEY, empty).expect(200);
        turn(true, KEY, empty).expect(200);
        turn(false, KEY, empty).expect(200);
        assertThat(stopped()).containsOnly(true);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aStopThatReachedOneShardReachesTheOtherByItself(int reached) {
        failIn(1 - reached, 0);
        turn(false).expect(503);
        heal();
        assertThat(stopped().get(reached)).isTrue();

        api.api.start();
        try {
            await().until(() -> stopped().equals(List.of(true, true)));
        } finally {
            api.api.stop();
        }
    }

    @Test
    void aHalfMadeStopIsFinishedAfterTheBooksWereBusy() {
        failIn(1, 0);
        turn(false).expect(503);
        api.startWithBusyBooks();
        heal();

        await().until(() -> stopped().equals(List.of(true, true)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aShardThatStopsItselfStopsNoOtherUntilANewStart(int failed) {
        turn(true, KEY, "k").expect(200);
        api.shards.get(failed).commit(new EditCommand.Switch(EditCommand.Switch.Scope.SHARD, "", true));

        assertThat(api.get("/v1/bidding").text("shards_differ")).isEqualTo("true");
        assertThat(turn(true, KEY, "k").expect(200).text("enabled")).isEqualTo("false");
        api.call("PUT", "/v1/bidding", body(true, ", \"region\": \"east\"")).expect(200);
        assertThat(stopped()).containsExactly(failed == 0, failed == 1);

        assertThat(turn(true).expect(200).text("enabled")).isEqualTo("true");
        assertThat(stopped()).containsOnly(false);
    }

    @Test
    void aReadNeverSaysOnWhileAShardIsStopped() {
        api.shards.getLast().commit(new EditCommand.Switch(EditCommand.Switch.Scope.EVERYTHING, "", true));

        assertThat(api.get("/v1/bidding").text("enabled")).isEqualTo("false");
        assertThat(stopped()).containsOnly(true);

        turn(true).expect(200);
        assertThat(stopped()).containsOnly(false);
    }

    @Test
    void aStartThatIsHeldUpDoesNotUndoAStopThatChangedNothing() {
        turn(false).expect(200);
        var confirmed = new CompletableFuture<Boolean>();
        var first = new AtomicInteger();
        api.shards.forEach(shard -> shard.beforeSubmit = command -> {
            if (command instanceof EditCommand.Switch turn && !turn.stopped()) {
                if (first.getAndIncrement() == 0) {
                    confirmed.complete(turn(false).status() == 200);
                }
                confirmed.join();
            }
        });

        assertThat(turn(true).expect(200).text("enabled")).isEqualTo("false");

        assertThat(confirmed).isCompletedWithValue(true);
        assertThat(stopped()).containsOnly(true);
    }

    @Test
    void theRepeatOfAHalfMadeStopDoesNotUndoALaterStart() {
        failIn(1, 0);
        turn(false, KEY, "k").expect(503);
        heal();
        turn(true).expect(200);

        assertThat(turn(false, KEY, "k").expect(200).text("enabled")).isEqualTo("true");
        assertThat(stopped()).containsOnly(false);
    }

    @Test
    void theRepeatOfAHalfMadeStartDoesNotUndoALaterStop() {
        turn(false).expect(200);
        failIn(1, 1);
        turn(true, KEY, "k").expect(503);
        heal();
        assertThat(stopped()).containsExactly(false, true);
        turn(false).expect(200);

        assertThat(turn(true, KEY, "k").expect(200).text("enabled")).isEqualTo("false");
        assertThat(stopped()).containsOnly(true);
    }

    @Test
    void aDrainStopsNoBidAndLastsUntilItsRegionIsStarted() {
        assertThat(drain(", \"region\": \"east\"").expect(200).text("enabled")).isEqualTo("true");
        assertThat(stopped()).containsOnly(false);

        for (String scope : List.of("", ", \"exchange\": \"one\"")) {
            api.call("PUT", "/v1/bidding", body(false, scope)).expect(200);
            api.call("PUT", "/v1/bidding", body(true, scope)).expect(200);
        }
        api.call("PUT", "/v1/bidding", body(false, ", \"region\": \"east\"")).expect(200);
        assertThat(drained()).containsOnly(List.of("east"));
        assertThat(api.get("/v1/bidding").response().body()).contains("\"drained_regions\"");

        api.call("PUT", "/v1/bidding", body(true, ", \"region\": \"east\""), KEY, "k")
                .expect(200);
        assertThat(drained()).containsOnly(List.of());
        assertThat(stopped()).containsOnly(false);

        drain(", \"region\": \"east\"").expect(200);
        api.call("PUT", "/v1/bidding", body(true, ", \"region\": \"east\""), KEY, "k")
                .expect(200);
        assertThat(drained()).containsOnly(List.of("east"));
    }

    @ParameterizedTest
    @ValueSource(ints = {Format.JOINT_TURNS - 1, Format.JOINT_TURNS})
    void theRepeatOfARegionsStartEndsNoLaterDrain(int format) throws IOException {
        api.close();
        api = new TestApi(dir, new Admission(), TestApi.FLEET, format);
        api.call("PUT", "/v1/bidding", body(false, EAST)).expect(200);
        api.call("PUT", "/v1/bidding", body(true, EAST), KEY, "k").expect(200);
        drain(EAST).expect(200);

        api.call("PUT", "/v1/bidding", body(true, EAST), KEY, "k").expect(200);

        assertThat(drained()).containsOnly(List.of("east"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRegionsStartThatItsFenceRefusesEndsNeitherItsStopNorItsDrain(boolean stopsFirst) {
        List<String> turns = List.of(body(false, EAST), "{\"drain\": true" + EAST + "}");
        String fence = api.call("PUT", "/v1/bidding", turns.get(stopsFirst ? 0 : 1))
                .response()
                .headers()
                .firstValue(Position.HEADER)
                .orElseThrow();
        api.call("PUT", "/v1/bidding", turns.get(stopsFirst ? 1 : 0)).expect(200);

        api.call("PUT", "/v1/bidding", body(true, EAST), Position.FENCE_HEADER, fence)
                .expect(412);

        assertThat(drained()).containsOnly(List.of("east"));
        assertThat(api.get("/v1/bidding").text("stopped_regions/0")).isEqualTo("east");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                ", \"region\": \"nowhere\"",
                ", \"exchange\": \"one\"",
                ", \"region\": \"east\", \"enabled\": false"
            })
    void aDrainTakesOneKnownRegionAndNothingElse(String scope) {
        drain(scope).expect(400);
        assertThat(drained()).containsOnly(List.of());
    }

    @Test
    void aDrainWaitsForTheUpgrade() throws IOException {
        api.close();
        api = new TestApi(dir, new Admission(), TestApi.FLEET, Format.DRAINED_REGIONS - 1);

        assertThat(drain(", \"region\": \"east\"").expect(400).text("field")).isEqualTo("drain");
        assertThat(api.shards).allMatch(shard -> shard.submitted.isEmpty());
    }

    private TestApi.Answer drain(String scope) {
        return api.call("PUT", "/v1/bidding", "{\"drain\": true" + scope + "}");
    }

    private List<List<String>> drained() {
        api.shards.forEach(Shard::catchUp);
        return api.shards.stream()
                .map(shard -> shard.read(books -> books.reports().stops().drained()))
                .toList();
    }

    private void failIn(int shard, int afterCommands) {
        var left = new AtomicInteger(afterCommands);
        api.shards.get(shard).beforeSubmit = _ -> {
            if (left.getAndDecrement() <= 0) {
                throw new UnavailableException("there is no leader");
            }
        };
    }

    private void heal() {
        api.shards.forEach(shard -> shard.beforeSubmit = _ -> {});
    }

    private TestApi.Answer turn(boolean enabled, String... headers) {
        return api.call("PUT", "/v1/bidding", body(enabled, ""), headers);
    }

    private static String body(boolean enabled, String scope) {
        return "{\"enabled\": " + enabled + scope + "}";
    }

    private List<Boolean> stopped() {
        api.shards.forEach(Shard::catchUp);
        return api.shards.stream()
                .map(shard -> shard.read(books -> books.reports().stops().stops("east", "one")))
                .toList();
    }
}
