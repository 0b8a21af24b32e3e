package org.tamberlane.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.Json;

/** A node that stood still can't tell how old a request is, even if something has kept its connection open. */
class StalledNodeTest extends ApiTest {
    @BeforeEach
    void create() {
        api.put(campaign("a")).expect(201);
        api.shards.forEach(Shard::catchUp);
        api.api.stalls.tick();
    }

    @Test
    void justAfterItWakesItLoosensNothingThatWasSetMeanwhile() {
        freezeWhileOthersCutAndStop();

        api.call("PUT", "/v1/bidding", "{\"enabled\": true}").expect(503);
        api.patch("a", "{\"daily_budget\": 900}").expect(503);
        api.bulk("PATCH", "", "id,daily_budget\na,900").expect(503);
        assertThat(api.get("/v1/campaigns/a").text("version")).isEqualTo("2");
        api.call("PUT", "/v1/bidding", "{\"enabled\": false}").expect(200);
        api.patch("a", "{\"daily_budget\": 4}").expect(200);
        api.patch("a", "{\"bid_cpm\": 9}").expect(200);
        api.put(campaign("b")).expect(201);

        api.pass(Duration.ofSeconds(10));
        api.patch("a", "{\"daily_budget\": 900}").expect(200);
    }

    @Test
    void aShortStallAfterALongOneDoesNotHideIt() {
        freezeWhileOthersCutAndStop();
        api.api.stalls.tick();
        api.nanos.addAndGet(Duration.ofMillis(900).toNanos());

        api.patch("a", "{\"daily_budget\": 900}").expect(503);
    }

    @Test
    void anEditWhoseConnectionCameAsItWokeUndoesNoCutThoughItIsReadLater() throws Exception {
        freezeWhileOthersCutAndStop();
        api.pass(Duration.ofMillis(600));
        var awake = new CompletableFuture<Boolean>();
        api.awake = awake;
        String raise = "{\"daily_budget\": 900}";
        try (Socket socket = api.ask("PATCH /v1/campaigns/a HTTP/1.1\r\nContent-Length: " + raise.length())) {
            socket.getOutputStream().write(raise.getBytes(UTF_8));
            // The request's age is in real time.
            awake.completeOnTimeout(true, 2, TimeUnit.SECONDS);
            assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
                    .endsWith("503");
        }
    }

    private void freezeWhileOthersCutAndStop() {
        api.api.stalls.tick();
        api.nanos.addAndGet(Duration.ofSeconds(2).toNanos());
        MemoryShard shard = api.shardOf("a");
        PackedCampaign stored =
                shard.read(books -> books.reports().packedCampaign("a").orElseThrow());
        PackedCampaign cut = CampaignJson.patch(stored, Json.parseObject("{\"daily_budget\": 5}"));
        shard.commit(new EditCommand.Edit("dana", List.of(Merge.write(Set.of(Merge.Part.DAILY_BUDGET), stored, cut))));
        api.commit(new EditCommand.Switch(EditCommand.Switch.Scope.EVERYTHING, "", true));
        api.shards.forEach(Shard::catchUp);
    }

    @Test
    void anImportThatItWasCommittingUndoesNoCut() {
        MemoryShard shard = api.shardOf("a");
        shard.beforeSubmit = _ -> {
            shard.beforeSubmit = _ -> {};
            api.patch("a", "{\"daily_budget\": 5}").expect(200);
            api.nanos.addAndGet(Duration.ofSeconds(2).toNanos());
        };

        api.bulk("PATCH", "", "id,daily_budget\na,900").expect(503);

        assertThat(api.get("/v1/campaigns/a").text("daily_budget")).isEqualTo("5.00");
    }
}
