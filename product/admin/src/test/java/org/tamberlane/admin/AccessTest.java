package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.tamberlane.admin.http.Route;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.node.config.AdminToken.Role;

class AccessTest extends ApiTest {
    @Test
    void theDocumentHasExactlyTheServersCallsRolesAndParameters() {
        List<String> documented = new ArrayList<>();
        Contract.DOCUMENT
                .get("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, call) -> {
                    // The ledger module serves the calls under /v1/ledger/, and holds them to the document itself.
                    if (!method.equals("parameters") && !path.startsWith("/v1/ledger/")) {
                        List<String> parameters = call.path("parameters")
                                .valueStream()
                                .map(Contract::resolve)
                                .filter(parameter ->
                                        parameter.get("in").asText().equals("query"))
                                .map(parameter -> parameter.get("name").asText())
                                .toList();
                        documented.add(
                                signature(method, path, call.path("x-role").asText(), parameters));
                    }
                }));
        assertThat(api.api.routes().stream()
                        .filter(route -> route.path().startsWith("/v1/"))
                        .map(route -> signature(
                                route.method(),
                                route.path(),
                                route.role() == null ? "" : Json.name(route.role()),
                                route.parameters())))
                .containsExactlyInAnyOrderElementsOf(documented);
        assertThat(Contract.DOCUMENT.findValues("$ref"))
                .allMatch(ref -> Contract.DOCUMENT.at(ref.asText().substring(1)).isObject());
        api.call("GET", "/v1/openapi.yaml", "", "Authorization", "none").expect(200);
    }

    @Test
    void everyCallRefusesAWrongTokenAndTooLowARole() {
        for (Route route :
                api.api.routes().stream().filter(route -> route.role() != null).toList()) {
            String path = route.path().replace("{id}", "a");
            for (String header : List.of("Bearer wrong", "Bearer", "Basic " + TestApi.token("operate"))) {
                api.call(route.method(), path, "", "Authorization", header).expect(401);
            }
            for (Role role : Role.values()) {
                int status = api.call(
                                route.method(), path, "", "Authorization", "bearer " + TestApi.token(Json.name(role)))
                        .status();
                assertThat(status == 403).as("%s on %s", role, route).isEqualTo(role.compareTo(route.role()) < 0);
                assertThat(status).isNotIn(401, 500);
            }
        }
        assertThat(api.shards).allMatch(shard -> shard.submitted.isEmpty());
    }

    @Test
    void aMisspeltDryRunWritesNothing() {
        var answer = api.bulk("POST", "?dryrun=true", campaign("a").toString()).expect(400);
        assertThat(answer.text("field")).isEqualTo("dryrun");
        api.bulk("POST", "?dry_run=yes", campaign("a").toString()).expect(400);
        api.get("/v1/campaigns/a").expect(404);
    }

    @Test
    void unknownPathsMethodsAndTypesAreProblems() {
        api.get("/v1/nothing").expect(404);
        assertThat(api.call("POST", "/v1/campaigns/a", "")
                        .expect(405)
                        .response()
                        .headers()
                        .firstValue("Allow"))
                .contains("GET, PUT, PATCH, DELETE");
        api.call("POST", "/v1/campaigns", "{}", "Content-Type", "text/plain").expect(415);
    }

    @Test
    void aBodyPastTheLimitIsRefusedBeforeItIsSent() throws IOException {
        try (var socket = new Socket("127.0.0.1", api.uri("").getPort())) {
            socket.setSoTimeout(30_000);
            String head = "POST /v1/campaigns HTTP/1.1\r\nHost: a\r\nContent-Type: text/csv\r\n"
                    + "Content-Length: 134217729\r\nAuthorization: Bearer " + TestApi.token("write") + "\r\n\r\n";
            socket.getOutputStream().write(head.getBytes(StandardCharsets.UTF_8));
            var answer = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
            assertThat(answer.readLine()).startsWith("HTTP/1.1 413");
        }
        api.patch("a", " ".repeat((16 << 20) + 1)).expect(413);
    }

    @Test
    void eachStopSwitchTurnsAloneOnEveryShard() {
        turn("{\"enabled\": false, \"exchange\": \"one\"}");
        turn("{\"enabled\": false, \"region\": \"east\"}");
        assertThat(turn("{\"enabled\": false}").get("enabled").asBoolean()).isFalse();
        assertThat(api.shards)
                .allMatch(shard -> shard.read(books -> books.reports().stops().everything()));
        turn("{\"enabled\": true}");
        assertThat(turn("{\"enabled\": true, \"region\": \"east\"}"))
                .hasToString("{\"enabled\":true,\"stopped_regions\":[],\"stopped_exchanges\":[\"one\"]}")
                .isEqualTo(api.get("/v1/bidding").json());
        assertThat(api.call("PUT", "/v1/bidding", "{\"enabled\": false, \"region\": \"eest\"}")
                        .expect(400)
                        .text("field"))
                .isEqualTo("region");
    }

    @Test
    void twoStopsAtOnceBothHold() {
        MemoryShard shard = api.shards.getFirst();
        shard.beforeSubmit = _ -> {
            shard.beforeSubmit = _ -> {};
            turn("{\"enabled\": false, \"exchange\": \"two\"}");
        };
        assertThat(turn("{\"enabled\": false, \"exchange\": \"one\"}").get("stopped_exchanges"))
                .hasSize(2);
    }

    private JsonNode turn(String body) {
        return api.call("PUT", "/v1/bidding", body).expect(200).json();
    }

    private static String signature(String method, String path, String role, List<String> parameters) {
        return method.toUpperCase(Locale.ROOT) + " " + path + " " + role + " "
                + parameters.stream().sorted().toList();
    }
}
