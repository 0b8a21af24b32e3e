package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.admin.WriteModel.Write;
import org.tamberlane.admin.shard.Position;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.escrow.wire.Format;

/**
 * Clients write every field that the API describes, from old readings and through two nodes whose replicas lag. Rivals' writes
 * land between a write's plan and its commit. Each answer must be that of the {@link WriteModel}. {@code -Dwrites.seed=N} tries
 * other histories.
 */
class RacingWritesPropertyTest {
    private static final long SEED = Long.getLong("writes.seed", 1);
    private static final int WRITES_PER_ROUND = 14;
    private static final int MOST_RIVALS = 5;

    /** Each as a read would show it. Null removes a field. */
    private static final JsonNode VALUES = Json.parseObject("""
            {"order": ["spring"], "name": ["One", "Two", null], "labels": [["red"], ["blue"], null],
             "status": ["active", "paused", "archived"], "daily_budget": ["5.00", "50.00", "500.00"],
             "total_budget": ["7.00", "70.00", null], "bid_cpm": ["1.00", "2.00", "3.00"], "min_bid_cpm": ["1.50", "2.50", null],
             "frequency_caps": [[{"impressions": 1, "per": "1h"}], [{"impressions": 5, "per": "1h"}], null],
             "unknown_users": ["bid", null], "bid_strategy": ["lowest_cost", null], "bid_model": ["m", null],
             "fee_percent": ["10.00", null], "fee_cpm": ["0.50", null], "seats": [{"one": "a"}, {"one": "b"}, null],
             "bid_modifiers": [[{"targeting": {"countries": ["FRA"]}, "factor": "0.5"}], null],
             "pacing": ["even", "asap", "flight"], "time_zone": ["UTC", "Asia/Tokyo"],
             "start_time": ["2030-01-01T00:00:00Z", "2065-01-01T00:00:00Z", null],
             "end_time": ["2060-01-01T00:00:00Z", "2070-01-01T00:00:00Z", "2080-01-01T00:00:00Z", null],
             "targeting.countries": [["FRA"], ["DEU"], null], "targeting.blocked_countries": [["ITA"], null],
             "targeting.regions": [["CA"], null], "targeting.cities": [["Paris"], null],
             "targeting.device_types": [["phone"], null], "targeting.operating_systems": [["ios"], null],
             "targeting.properties": [["a.example"], null], "targeting.blocked_properties": [["b.example"], null],
             "targeting.categories": [["IAB1"], null], "targeting.blocked_categories": [["IAB2"], null],
             "targeting.segments": [["s"], null], "targeting.blocked_segments": [["t"], null],
             "targeting.audiences": [["u"], null], "targeting.blocked_audiences": [["v"], null],
             "targeting.exchanges": [["one"], null], "targeting.deals": [["d"], null],
             "targeting.hours_of_week": [[1, 2], null]}""");

    private final List<TestApi> nodes = new ArrayList<>();
    private final ObjectNode values = VALUES.deepCopy();
    private final List<String> story = new ArrayList<>();
    private final List<Reading> readings = new ArrayList<>();
    private final List<Request> madeUnderKeys = new ArrayList<>();
    private final Set<Integer> statuses = new HashSet<>();
    private Random random;
    private String kind;
    private String id;
    private WriteModel model;
    private List<String> contested;
    private Runnable rival = () -> {};

    /** What a client was last told. */
    private record Reading(Map<String, JsonNode> settings, long version, long writes, String position) {}

    private record Request(Write write, String method, String path, String body, List<String> headers) {}

    /** Each node's books get the other's commands too, so they are one ledger. */
    @BeforeEach
    void startNodes(@TempDir Path dir) throws IOException {
        nodes.addAll(List.of(new TestApi(dir), new TestApi(dir)));
        for (int node = 0; node < 2; node++) {
            nodes.get(node).commit(new TimeCommand.Step(0, 1, false, true, Format.REVISION));
            for (int shard = 0; shard < 2; shard++) {
                MemoryShard twin = nodes.get(1 - node).shards.get(shard);
                nodes.get(node).shards.get(shard).beforeSubmit = command -> {
                    if (isWrite(command)) {
                        rival.run();
                    }
                    twin.commit(command);
                };
            }
        }
    }

    @AfterEach
    void stopNodes() {
        nodes.forEach(TestApi::close);
    }

    @ParameterizedTest
    @CsvSource({"campaigns, Campaign, 3", "orders, Order, 5", "advertisers, Advertiser, 5"})
    void everyAnswerIsThatOfWritesMadeOneAtATime(String collection, String schema, int roundsPerField) {
        kind = collection;
        random = new Random(SEED);
        create();
        List<String> fields = fieldsOf(schema);
        assertThat(fields).as("every field needs values to write").allMatch(values::has);

        for (int round = 0; round < roundsPerField * fields.size(); round++) {
            // Few fields at a time, so that writes meet in them.
            contested = Stream.of(
                            fields.get(round % fields.size()),
                            pick(fields),
                            pick(List.of("time_zone", "end_time", "name", "creatives", "bid_cpm")),
                            pick(List.of("status", "daily_budget", "total_budget", "end_time")))
                    .filter(fields::contains)
                    .toList();
            story.clear();
            IntStream.range(0, WRITES_PER_ROUND).forEach(_ -> race());
            read();
        }

        assertThat(statuses).contains(200, 400, 412);
    }

    private static List<String> fieldsOf(String schema) {
        return Contract.DOCUMENT
                .at("/components/schemas/" + schema + "/properties")
                .propertyStream()
                .filter(field -> !field.getValue().has("readOnly"))
                .flatMap(field -> Contract.resolve(field.getValue()).has("properties")
                        ? Contract.resolve(field.getValue())
                                .get("properties")
                                .propertyStream()
                                .map(inner -> field.getKey() + "." + inner.getKey())
                        : Stream.of(field.getKey()))
                .filter(field -> !field.equals("id") && !field.equals("version"))
                .toList();
    }

    private static boolean isWrite(Command command) {
        return command instanceof EditCommand.Edit
                || command instanceof EditCommand.Reaffirm
                || command instanceof GroupCommand.Write;
    }

    private void create() {
        TestApi node = nodes.getFirst();
        node.call("PUT", "/v1/models/m", "country,factor\nFRA,0.5\n", "Content-Type", "text/csv")
                .expect(201);
        node.call("PUT", "/v1/advertisers/acme", "{}").expect(201);
        node.call("PUT", "/v1/orders/spring", "{\"advertiser\": \"acme\"}").expect(201);
        String inSecondShard = Stream.of("a", "b", "c", "d")
                .filter(each -> node.shardOf(each).equals(node.shards.getLast()))
                .findFirst()
                .orElseThrow();
        JsonNode ads = node.put(kind.equals("campaigns") ? campaign(inSecondShard) : memberOfSpring(inSecondShard))
                .expect(201)
                .json()
                .get("creatives");
        ArrayNode rejected = ads.deepCopy();
        rejected.get(0).withObject("/exchanges/one").put("status", "rejected");
        values.putArray("creatives").add(ads).add(rejected);
        values.putArray("advertiser").add("acme");
        if (!kind.equals("campaigns")) {
            values.withArray("daily_budget").addNull();
        }
        id = Map.of("campaigns", inSecondShard, "orders", "spring", "advertisers", "acme")
                .get(kind);
        model = new WriteModel(kind, node.get(path()).json());
        nodes.forEach(each -> each.shards.forEach(MemoryShard::catchUp));
        read();
    }

    private static ObjectNode memberOfSpring(String id) {
        return campaign(id).put("order", "spring");
    }

    /** A refusal may rest on any state that the ledger had during the call. A write that is made rests on the last. */
    private void race() {
        if (random.nextInt(8) == 0) {
            read();
        }
        if (!madeUnderKeys.isEmpty() && random.nextInt(12) == 0) {
            requireModelsState(send(pick(madeUnderKeys)).expect(200), false);
        }
        Request request = request(random.nextBoolean());
        Set<Integer> refusals = new HashSet<>(model.refusals(request.write()));
        int most = random.nextBoolean() ? random.nextInt(2) : MOST_RIVALS;
        rival = rivals(most, () -> refusals.addAll(model.refusals(request.write())));
        TestApi.Answer answer = send(request);
        rival = () -> {};
        judge(request, answer, refusals);
    }

    private Runnable rivals(int left, Runnable afterEach) {
        return () -> {
            rival = () -> {};
            if (left > 0) {
                Request request = request(true);
                judge(request, send(request), model.refusals(request.write()));
                afterEach.run();
                rival = rivals(left - 1, afterEach);
            }
        };
    }

    private void judge(Request request, TestApi.Answer answer, Set<Integer> refusals) {
        statuses.add(answer.status());
        if (answer.status() != 200) {
            assertThat(refusals).as(this::told).contains(answer.status());
            return;
        }
        assertThat(model.refusals(request.write())).as(this::told).isEmpty();
        model.make(request.write());
        if (request.path().startsWith(path())) {
            requireModelsState(answer, !request.write().isLimited());
            if (request.headers().contains("Idempotency-Key")
                    && !request.write().isLimited()) {
                madeUnderKeys.add(request);
            }
        }
    }

    private void read() {
        requireModelsState(pick(nodes).get(path()).expect(200), true);
    }

    private void requireModelsState(TestApi.Answer answer, boolean isRemembered) {
        Map<String, JsonNode> expected = new TreeMap<>(model.settings());
        if (answer.response().headers().firstValue("Admin-Scope").isPresent()) {
            expected.keySet().removeIf(field -> field.startsWith("fee_"));
        }
        assertThat(WriteModel.settingsOf(answer.json())).as(this::told).isEqualTo(expected);
        assertThat(answer.json().get("version").asLong()).as(this::told).isEqualTo(model.version());
        if (isRemembered) {
            String position =
                    answer.response().headers().firstValue(Position.HEADER).orElseThrow();
            readings.addFirst(new Reading(model.settings(), model.version(), model.writes(), position));
        }
    }

    /** A plain one is a patch with no condition. */
    private Request request(boolean isPlain) {
        Reading reading = readings.get(isPlain ? 0 : random.nextInt(Math.min(3, readings.size())));
        boolean replaces = !isPlain && random.nextInt(4) == 0;
        boolean isRow = !isPlain && kind.equals("campaigns") && random.nextInt(4) == 0;
        Map<String, JsonNode> fields = fields(reading, replaces);
        // An audience that it adds would have to be its own.
        boolean isLimited = random.nextInt(4) == 0
                && Stream.concat(contested.stream(), fields.keySet().stream())
                        .noneMatch(field -> field.endsWith("audiences"));
        if (isLimited) {
            fields.keySet().removeIf(field -> field.startsWith("fee_"));
        }
        ObjectNode body = Json.MAPPER.createObjectNode().put("id", id);
        fields.forEach((field, value) -> (field.contains(".") ? body.withObjectProperty("targeting") : body)
                .set(field.replaceFirst(".*\\.", ""), value));

        List<String> headers = new ArrayList<>();
        List<String> query = new ArrayList<>();
        Map<String, String> expected = new TreeMap<>();
        int condition = isPlain ? -1 : random.nextInt(isRow ? 4 : 7);
        boolean refusesOvertaken = isRow && !replaces && condition >= 2;
        boolean isFenced = refusesOvertaken || (!isPlain && random.nextInt(3) == 0);
        if (condition == 0) {
            body.put("version", reading.version());
        } else if (condition == 4) {
            Collections.addAll(headers, "If-Match", "\"" + reading.version() + "\"");
        } else if (condition == 5) {
            Collections.addAll(headers, "If-None-Match", "*");
        } else if (condition >= 2 && !isRow && !replaces) {
            String field = pick(
                    kind.equals("campaigns")
                            ? List.of("status", "daily_budget", "total_budget", "bid_cpm")
                            : List.of("daily_budget", "total_budget"));
            expected.put(field, valueOf(field, reading).asText("none"));
            query.add("if_" + field + "=" + expected.get(field));
        }
        if (refusesOvertaken) {
            query.add("refuse_overtaken=true");
        }
        if (isFenced) {
            Collections.addAll(headers, Position.FENCE_HEADER, reading.position());
        }
        if (isRow) {
            Collections.addAll(headers, "Content-Type", "application/x-ndjson");
        }
        if (random.nextInt(3) == 0) {
            Collections.addAll(headers, "Idempotency-Key", "key" + random.nextLong());
        }
        if (isLimited) {
            Collections.addAll(headers, "Authorization", "Bearer " + TestApi.token("agency"));
        }
        return new Request(
                new Write(
                        replaces,
                        fields,
                        condition == 0 || condition == 4 ? reading.version() : 0,
                        condition == 5,
                        expected,
                        isFenced ? reading.writes() : Write.NO_FENCE,
                        refusesOvertaken,
                        isLimited),
                replaces ? (isRow ? "POST" : "PUT") : "PATCH",
                (isRow ? "/v1/campaigns" : path()) + (query.isEmpty() ? "" : "?" + String.join("&", query)),
                body.toString(),
                headers);
    }

    private Map<String, JsonNode> fields(Reading reading, boolean replaces) {
        Map<String, JsonNode> fields = new TreeMap<>(replaces ? reading.settings() : Map.of());
        for (int left = 1 + random.nextInt(3); left > 0; left--) {
            String field = pick(contested);
            fields.put(field, valueOf(field, reading));
        }
        if (replaces) {
            fields.entrySet().removeIf(each -> each.getValue().isNull());
        }
        return fields;
    }

    /** Often the one that the client has read. */
    private JsonNode valueOf(String field, Reading reading) {
        return random.nextInt(3) == 0
                ? reading.settings().getOrDefault(field, Json.MAPPER.nullNode())
                : pick(values.get(field).valueStream().toList());
    }

    private TestApi.Answer send(Request request) {
        int node = random.nextInt(nodes.size());
        String call = "node %d: %s %s %s %s"
                .formatted(node, request.method(), request.path(), request.body(), request.headers());
        story.add("sent to " + call);
        TestApi.Answer answer = nodes.get(node)
                .call(
                        request.method(),
                        request.path(),
                        request.body(),
                        request.headers().toArray(String[]::new));
        story.add("  " + answer.status() + " " + answer.body().strip());
        return answer;
    }

    private String told() {
        return "seed " + SEED + ", of which the last calls were\n"
                + String.join("\n", story.subList(Math.max(0, story.size() - 14), story.size())) + "\n";
    }

    private String path() {
        return "/v1/" + kind + "/" + id;
    }

    private <T> T pick(List<T> all) {
        return all.get(random.nextInt(all.size()));
    }
}
