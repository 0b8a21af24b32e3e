package org.tamberlane.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.tamberlane.admin.TestApi.campaign;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.admin.http.Admission;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.books.command.EditCommand;

/** Edits of the campaigns whose ids start with "crowd" don't commit until the test ends. */
@Timeout(120)
class EditCrowdTest {
    @TempDir
    Path dir;

    private TestApi api;
    private final List<Socket> sockets = new ArrayList<>();
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

    @BeforeEach
    void start() throws IOException {
        // No edit of the crowd may tire of its queue, however slow the machine is.
        api = new TestApi(dir, new Admission(Duration.ofHours(1), Duration.ofHours(1)), TestApi.FLEET);
        List.of("sale", "other").forEach(id -> api.put(campaign(id)).expect(201));
        IntStream.range(0, 32).forEach(i -> api.put(campaign("crowd" + i)).expect(201));
        api.call("PUT", "/v1/orders/spring", "{\"advertiser\": \"acme\", \"daily_budget\": 100}")
                .expect(201);
    }

    @AfterEach
    void stop() throws IOException {
        ended.complete(true);
        for (Socket socket : sockets) {
            try (socket) {
                assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
                        .matches("HTTP/1.1 (200|409)");
            }
        }
        api.close();
    }

    @Test
    void raisesFillOnlyTheirOwnRoomAndOneMoreIsRefusedWithNoEmbargo() throws IOException {
        crowd(512, i -> "crowd" + i % 32, "{\"daily_budget\": 200}");

        TestApi.Answer refused = api.patch("sale", "{\"daily_budget\": 200}").expect(503);
        assertThat(refused.response().headers().firstValue("Retry-After")).hasValue("1");
        assertThat(refused.text("detail")).contains("busy with other edits");
        api.patch("sale", "{\"daily_budget\": 99}").expect(200);
        api.patch("other", "{\"status\": \"paused\"}").expect(200);
        api.call("PATCH", "/v1/orders/spring", "{\"daily_budget\": 200}").expect(503);
        api.call("PATCH", "/v1/orders/spring", "{\"daily_budget\": 0}").expect(200);
    }

    @Test
    void slightCutsCannotKeepADeepOneOut() throws IOException {
        crowd(1_024, i -> "crowd" + i % 32, "{\"daily_budget\": 99}");

        api.patch("sale", "{\"daily_budget\": 99}").expect(503);
        api.patch("sale", "{\"daily_budget\": 5}").expect(200);
    }

    @Test
    void aPauseGetsThroughThoughItRaisesALimitOrIsAnAdvertisersFirstRecord() throws IOException {
        crowd(1_024, i -> "crowd" + i % 32, "{\"daily_budget\": 99}");

        assertThat(List.of(
                        api.patch("sale", "{\"status\": \"paused\", \"daily_budget\": 200}"),
                        api.call("PUT", "/v1/advertisers/acme", "{\"status\": \"paused\"}")))
                .extracting(answer -> answer.response().statusCode())
                .containsExactly(200, 201);
    }

    @Test
    void aPriceIsJudgedAgainstTheStoredPrice() throws IOException {
        crowd(1_024, i -> "crowd" + i % 32, "{\"daily_budget\": 99}");

        api.patch("sale", "{\"bid_cpm\": 1.26}").expect(503);
        api.patch("sale", "{\"bid_cpm\": 1.25}").expect(200);
    }

    @Test
    void oneBusyCampaignSlowsOnlyItself() throws IOException {
        crowd(256, _ -> "crowd0", "{\"daily_budget\": 200}");

        api.patch("crowd0", "{\"daily_budget\": 300}").expect(503);
        api.patch("sale", "{\"daily_budget\": 300}").expect(200);
    }

    @Test
    void raisesOfLargeCampaignsKeepNoCutOfOneWaiting() throws IOException {
        for (String id : List.of("crowd-large", "large")) {
            ObjectNode large = campaign(id);
            ArrayNode sites = large.putObject("targeting").putArray("properties");
            IntStream.range(0, 5_000).forEach(site -> sites.add("a-rather-long-name-of-a-site-" + site + ".example"));
            api.put(large).expect(201);
        }
        crowd(100, _ -> "crowd-large", "{\"daily_budget\": 200}");

        api.patch("large", "{\"daily_budget\": 0}").expect(200);
    }

    /** Returns once all have their embargoes. */
    private void crowd(int edits, IntFunction<String> id, String patch) throws IOException {
        api.shards.forEach(Shard::catchUp);
        api.shards.forEach(shard -> shard.beforeSubmit = command -> {
            if (command instanceof EditCommand.Edit edit
                    && edit.writes().getFirst().campaign().id().startsWith("crowd")) {
                ended.join();
            }
        });
        for (int i = 0; i < edits; i++) {
            sockets.add(
                    api.ask("PATCH /v1/campaigns/" + id.apply(i) + " HTTP/1.1\r\nContent-Length: " + patch.length()));
            sockets.getLast().getOutputStream().write(patch.getBytes(UTF_8));
        }
        await().atMost(Duration.ofMinutes(1))
                .until(() ->
                        api.shards.stream().mapToInt(shard -> shard.held.size()).sum() == edits);
    }
}
