package org.tamberlane.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that stood still can't tell how old a request is, even if something has kept its connection open. */
class StalledNodeTest extends ApiTest {
    @BeforeEach
    void create() {
        api.put(campaign("a")).expect(201);
        api.stalls.tick();
    }

    @Test
    void justAfterItWakesItOnlyCutsStopsAndCreates() {
        api.nanos.addAndGet(Duration.ofSeconds(2).toNanos());

        api.call("PUT", "/v1/bidding", "{\"enabled\": false}").expect(200);
        api.patch("a", "{\"daily_budget\": 5}").expect(200);
        api.put(campaign("b")).expect(201);
        api.call("PUT", "/v1/bidding", "{\"enabled\": true}").expect(503);
        api.patch("a", "{\"daily_budget\": 900}").expect(503);
        api.patch("a", "{\"bid_cpm\": 9}").expect(503);
        api.bulk("PATCH", "", "id,daily_budget\na,900").expect(503);
        assertThat(api.get("/v1/campaigns/a").text("version")).isEqualTo("2");

        api.nanos.addAndGet(Duration.ofMillis(600).toNanos());
        api.patch("a", "{\"daily_budget\": 900}").expect(200);
    }

    @Test
    void knownIssueACutThatItHeldUpUndoesALaterRaise() {
        MemoryShard shard = api.shardOf("a");
        shard.beforeSubmit = _ -> {
            shard.beforeSubmit = _ -> {};
            api.patch("a", "{\"daily_budget\": 900}").expect(200);
            api.nanos.addAndGet(Duration.ofSeconds(2).toNanos());
        };
        api.patch("a", "{\"daily_budget\": 5}");
        String budget = api.get("/v1/campaigns/a").text("daily_budget");

        expectToFail(() -> assertThat(budget).isEqualTo("900.00"));
    }

    @Test
    void anEditWhoseConnectionCameAsItWokeUndoesNoCutThoughItIsReadLater() throws Exception {
        api.patch("a", "{\"daily_budget\": 5}").expect(200);
        api.nanos.addAndGet(Duration.ofSeconds(2).toNanos());
        api.stalls.tick();
        api.nanos.addAndGet(Duration.ofMillis(510).toNanos());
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
