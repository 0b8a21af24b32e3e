package org.tamberlane.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.tamberlane.admin.TestApi.campaign;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.json.CampaignJson;

/** A pause or a cut works on any stored campaign, at any node that has a majority, and however long it queues. */
class PausesTest extends ApiTest {
    private static final String PAUSE = "{\"status\": \"paused\"}";

    @Test
    void aStoredFlightWithoutATotalBudgetCanBeCutAndPausedInEveryWay() {
        Campaign valid = CampaignJson.read(
                campaign("a").put("pacing", "flight").put("total_budget", 9).put("end_time", "2030-01-01T00:00:00Z"));
        store(valid.withTotalBudget(null));

        api.patch("a", "{\"daily_budget\": 90}").expect(200);
        api.patch("a", "{\"daily_budget\": 80, \"bid_cpm\": 1}").expect(200);
        api.put(((ObjectNode) api.get("/v1/campaigns/a").json()).put("daily_budget", 70))
                .expect(200);
        api.bulk("PATCH", "", "id,daily_budget\na,60").expect(200);
        var paused = api.patch("a", PAUSE).expect(200);

        assertThat(paused.text("daily_budget") + " " + paused.text("status")).isEqualTo("60.00 paused");
    }

    @Test
    void aPauseReadsNoOtherField() {
        Campaign valid = CampaignJson.read(campaign("a"));
        store(valid.withOffer(valid.offer().withBidCpm(Money.parse("200000"))));

        assertThat(api.patch("a", PAUSE).expect(200).text("status")).isEqualTo("paused");
    }

    @Test
    void aNodeThatCannotHearTheLeaderPausesACampaignThatItHasNotHeardOf() {
        api.put(campaign("a")).expect(201);
        api.shards.forEach(shard -> shard.hearsLeader = false);

        assertThat(api.patch("a", PAUSE).expect(200).text("status")).isEqualTo("paused");
        api.patch("b", PAUSE).expect(404);
        assertThat(api.call("PUT", "/v1/bidding", "{\"enabled\": false}")
                        .expect(200)
                        .text("enabled"))
                .isEqualTo("false");
    }

    @Test
    void editsAreHeldWhileTheyQueueAndLeaveTheQueueWithoutAMajority() {
        MemoryShard shard = api.shardOf("a");
        var commits = new CompletableFuture<Boolean>();
        shard.beforeSubmit = _ -> commits.join();
        try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
            var statuses = new ConcurrentLinkedQueue<Integer>();
            try {
                for (int i = 0; i < 10; i++) {
                    callers.execute(() -> statuses.add(api.put(largePause()).status()));
                }
                await().until(() -> shard.held.size() == 10);

                shard.hasMajority = false;
                await().atMost(Duration.ofSeconds(5)).until(() -> statuses.size() == 6);
                assertThat(statuses).containsOnly(503);
            } finally {
                commits.complete(true);
            }
        }
        assertThat(shard.held).isEmpty();
    }

    @Test
    void aSlowSenderHoldsNothingUntilItsBodyIsWhole() throws IOException {
        MemoryShard shard = api.shardOf("a");
        shard.beforeSubmit = _ -> assertThat(shard.held).containsExactly("a");
        byte[] body = largePause().toString().getBytes(UTF_8);
        try (Socket socket = api.ask("PUT /v1/campaigns/a HTTP/1.1\r\nContent-Length: " + body.length)) {
            socket.getOutputStream().write(body, 0, body.length - 1);
            await().pollInterval(Duration.ofMillis(10)).until(() -> !shard.held.isEmpty());
            await().until(shard.held::isEmpty);

            socket.getOutputStream().write(body[body.length - 1]);
            assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
                    .isEqualTo("HTTP/1.1 201");
        }
    }

    private void store(Campaign campaign) {
        api.shardOf(campaign.id())
                .commit(new EditCommand.Edit("dana", List.of(new CampaignWrite(campaign, CampaignWrite.ABSENT))));
    }

    private static ObjectNode largePause() {
        ObjectNode json = campaign("a").put("status", "paused");
        ArrayNode blocked = json.putObject("targeting").putArray("blocked_properties");
        IntStream.range(0, 5_000).forEach(i -> blocked.add("site-" + i + ".example"));
        return json;
    }
}
