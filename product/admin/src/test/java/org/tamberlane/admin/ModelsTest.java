package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;

class ModelsTest extends ApiTest {
    private static final String SMALL = "country,factor\nDEU,0.5\n";

    @Test
    void aModelIsStoredInItsUsualSpellings() {
        TestApi.Answer made = put(
                        "m?default=0.25",
                        "\uFEFFFactor,device_type,property,country\r\n0.30000000000000004,phone,News.Example,de\r\n\r\n1e-3,,-,\r\n")
                .expect(201);
        assertThat(made.text("default")).isEqualTo("0.25");
        assertThat(api.get("/v1/models/m").json()).isEqualTo(made.json());
        assertThat(api.get("/v1/models").json()).isEqualTo(made.json());
        String csv = api.get("/v1/models/m/rows?format=csv").response().body();
        assertThat(csv.substring(1).lines())
                .containsExactly("property,country,device_type,factor", "news.example,DEU,4,0.3", "'-,,,0.001");
        assertThat(put("m?default=0.25", csv).expect(200).json()).isEqualTo(made.json());
    }

    @Test
    void keysThatLookDamagedSurviveAnExport() {
        put("m", """
                deal,factor
                ="4.6E+18",0.1
                ="2027.0",0.2
                ="none",0.3
                ="-",0.4
                ="Total",0.5
                ="'007",0.6
                '=1+1,0.7
                ,0.8
                """).expect(201);
        String csv = api.get("/v1/models/m/rows?format=csv").response().body();
        assertThat(csv.lines()).noneMatch(line -> line.matches("\"?[=-].*"));
        put("copy", csv).expect(201);
        assertThat(api.get("/v1/models/copy/rows").lines())
                .isEqualTo(api.get("/v1/models/m/rows").lines())
                .extracting(row -> row.path("deal").asText())
                .containsExactlyInAnyOrder("4.6E+18", "2027.0", "none", "-", "Total", "'007", "=1+1", "");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            country,factor/DEU,0.5/FRA,1.1      | row 3, column factor: must be a number from 0 to 1
            country,factor/DEU,-0.5             | row 2, column factor
            country,factor/DEU,NaN              | row 2, column factor
            country,factor/DEU,                 | row 2, column factor
            country,factor/DEU                  | row 2, column factor: is missing
            country,factor/DEU,0,5              | row 2 has more cells
            country,factor/DEU,1/FRA,1/de,0     | row 4 has the same key as row 2
            property,factor/a.com,1/WWW.a.com,0 | row 3 has the same key as row 2
            property,factor/a.com b.com,1       | row 2, column property
            country,factor/Germany,1            | row 2, column country
            size,factor/300,1                   | row 2, column size
            format,factor/popup,1               | row 2, column format
            device_type,factor/9,1              | row 2, column device_type
            hour_of_week,factor/168,1           | row 2, column hour_of_week
            city,factor/Ulm,1                   | row 1, column city: is not known
            deal,deal,factor                    | row 1, column deal: is there twice
            country/DEU                         | row 1, column factor: is missing
            DEU;0,5/country;factor/FRA;1        | row 1 has a factor, but is above the header
            country;factor;/DEU;0,5;x           | row 2 has more cells
            country;factor/DEU;1,5              | row 2, column factor
            factor/1                            | row 1 has no key column
            deal,factor/"a,1                    | row 2 is not valid CSV
            """)
    void aBadFileIsRefusedByItsRowAndColumnAndChangesNothing(String rows, String detail) {
        put("m", SMALL).expect(201);
        assertThat(put("m", rows.replace('/', '\n')).expect(400).text("detail")).startsWith(detail);
        assertThat(api.get("/v1/models/m").text("version")).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "country;device_type;factor/DEU;phone;0,5/FRA;;0,125",
                "\ufeff\"Country\"\tDevice Type\tFactor/DEU\tphone\t0,5/FRA\t\t0.125",
                "sep=;/Model of 2027-01-10;;;//country;device_type;factor;/DEU;phone;0,50;/;;;/FRA;;1,25E-01;",
                "country,device_type,factor,/DEU,phone,\"0,5\",/FRA,,0.125,"
            })
    void whatASpreadsheetSavesIsTheSameModel(String rows) {
        put("m", "country,device_type,factor\nDEU,phone,0.5\nFRA,,0.125\n").expect(201);
        assertThat(put("m", rows.replace("/", "\r\n")).expect(200).text("version"))
                .isEqualTo("1");
    }

    @Test
    void onlyAForcedUploadEmptiesAModel() {
        put("m", "country,factor\n").expect(201);
        put("m", SMALL).expect(200);
        assertThat(put("m", "country,factor\n\n").expect(409).text("detail")).contains("force=true");
        put("m", "country,factor\n", "If-Match", "\"1\"").expect(412);
        assertThat(api.get("/v1/models/m").text("version")).isEqualTo("2");
        assertThat(put("m?force=true", "country,factor\n").expect(200).text("rows"))
                .isEqualTo("0");
    }

    @Test
    void aMillionRowsAreTheMost() {
        var csv = new StringBuilder("deal,hour_of_week,factor\n");
        for (int row = 0; row < 1_000_000; row++) {
            csv.append(row / 100).append(',').append(row % 100).append(",1\n");
        }
        assertThat(put("m", csv.toString()).expect(201).text("rows")).isEqualTo("1000000");
        assertThat(put("m", csv + "x,0,1").expect(400).text("row")).isEqualTo("1000002");
    }

    @Test
    void aCampaignNamesOnlyAModelThatExistsAndKeepsItFromBeingDeleted() {
        ObjectNode campaign = TestApi.campaign("a").put("bid_model", "m");
        assertThat(api.put(campaign).expect(400).text("field")).isEqualTo("bid_model");
        assertThat(api.bulk("POST", "", campaign.toString()).expect(400).text("errors/0/field"))
                .isEqualTo("bid_model");
        put("m", SMALL).expect(201);
        api.put(campaign).expect(201);
        api.call("DELETE", "/v1/models/m", "").expect(409);
        api.patch("a", "{\"bid_model\": null}").expect(200);
        api.call("DELETE", "/v1/models/m", "").expect(200);
        api.get("/v1/models/m").expect(404);
        api.patch("a", "{\"bid_model\": \"m\"}").expect(400);
        assertThat(put("m", SMALL).expect(201).text("version")).isEqualTo("3");
    }

    @Test
    void namingAModelThatWasOnceDeletedFencesNoUpload() {
        put("m", SMALL).expect(201);
        api.call("DELETE", "/v1/models/m", "");
        String position = put("m", SMALL)
                .expect(201)
                .response()
                .headers()
                .firstValue("Tamberlane-Position")
                .orElseThrow();
        api.put(TestApi.campaign("a").put("bid_model", "m")).expect(201);

        put("m", SMALL + "FRA,0", "Tamberlane-Fence", position).expect(200);
    }

    @Test
    void aStaleVersionAFenceOrARepeatUndoesNoLaterTable() {
        String position = put("m", SMALL, "Idempotency-Key", "k")
                .expect(201)
                .response()
                .headers()
                .firstValue("Tamberlane-Position")
                .orElseThrow();
        put("m", SMALL + "FRA,0", "If-Match", "\"1\"").expect(200);
        put("m", SMALL + "FRA,0", "If-Match", "\"1\"").expect(200);
        put("m", SMALL, "If-Match", "\"1\"").expect(412);
        put("m", SMALL, "If-None-Match", "*").expect(412);
        put("m", SMALL, "Tamberlane-Fence", position).expect(412);
        put("m", SMALL, "Idempotency-Key", "k").expect(201);
        assertThat(api.get("/v1/models/m").text("version")).isEqualTo("2");
    }

    @Test
    void pricingSurvivesPatchesAndASpreadsheet() {
        put("007", SMALL).expect(201);
        ObjectNode campaign = TestApi.campaign("a")
                .put("bid_cpm", "3")
                .put("bid_model", "007")
                .put("bid_strategy", "lowest_cost");
        campaign.withArrayProperty("bid_modifiers")
                .addObject()
                .put("factor", 0.5)
                .withArray("/targeting/countries")
                .add("de");
        assertThat(api.put(campaign.put("min_bid_cpm", "3.01")).expect(400).text("field"))
                .isEqualTo("min_bid_cpm");
        api.put(campaign.put("min_bid_cpm", "2")).expect(201);
        api.patch("a", "{\"min_bid_cpm\": 1.5}").expect(200);
        TestApi.Answer cut = api.patch("a", "{\"bid_cpm\": 1}").expect(200);
        assertThat(cut.json().get("bid_modifiers"))
                .hasToString("[{\"targeting\":{\"countries\":[\"DEU\"]},\"factor\":\"0.5\"}]");
        api.call(
                        "POST",
                        "/v1/campaigns",
                        api.get("/v1/campaigns?format=csv").response().body(),
                        "Content-Type",
                        "text/csv")
                .expect(200);
        assertThat(api.get("/v1/campaigns/a").json()).isEqualTo(cut.json());
        assertThat(api.patch("a", "{\"bid_modifiers\": [{\"targeting\": {}, \"factor\": 1.5}]}")
                        .expect(400)
                        .text("field"))
                .isEqualTo("bid_modifiers[0].factor");
        api.call("PATCH", "/v1/campaigns", "id,bid_modifiers,bid_strategy\na,,\n", "Content-Type", "text/csv")
                .expect(200);
        assertThat(api.get("/v1/campaigns/a").json().toString())
                .doesNotContain("bid_modifiers", "bid_strategy")
                .contains("bid_model");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "c"})
    void aDeletionYieldsToACampaignThatTookTheModelAfterItsScan(String id) {
        put("m", SMALL).expect(201);
        api.put(TestApi.campaign(id)).expect(201);
        AtomicInteger naming = justBefore(EditCommand.PutModel.class, api.shards.getFirst(), () -> {
            TestApi.Answer named = api.patch(id, "{\"bid_model\": \"m\"}");
            api.shards.getFirst().restart();
            return named;
        });

        api.call("DELETE", "/v1/models/m", "").expect(409);

        assertThat(naming).hasValue(200);
        api.shards.forEach(MemoryShard::catchUp);
        api.get("/v1/models/m").expect(200);
    }

    @ParameterizedTest
    @CsvSource({"a, patch", "b, patch", "c, create", "a, import", "b, import"})
    void aWriteThatWasCheckedBeforeTheDeletionIsRefused(String id, String how) {
        put("m", SMALL).expect(201);
        if (!how.equals("create")) {
            api.put(TestApi.campaign(id)).expect(201);
        }
        api.shards.forEach(MemoryShard::catchUp);
        AtomicInteger deletion =
                justBefore(EditCommand.Edit.class, api.shardOf(id), () -> api.call("DELETE", "/v1/models/m", ""));
        Supplier<TestApi.Answer> write = () -> switch (how) {
            case "patch" -> api.patch(id, "{\"bid_model\": \"m\"}");
            case "create" -> api.put(TestApi.campaign(id).put("bid_model", "m"));
            default -> api.bulk("PATCH", "", "id,bid_model\n" + id + ",m\n");
        };

        assertThat(write.get().expect(400).body()).contains("no model has that name");

        assertThat(deletion).hasValue(200);
        put("m", SMALL).expect(201);
        api.shards.forEach(MemoryShard::restart);
        write.get().expect(how.equals("create") ? 201 : 200);
        assertThat(api.get("/v1/campaigns/" + id).text("bid_model")).isEqualTo("m");
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "jsonl"})
    void anotherFleetTakesAnExportWhosePriceWasCutBelowItsMinimum(String format) throws Exception {
        api.put(TestApi.campaign("a").put("min_bid_cpm", "1")).expect(201);
        api.patch("a", "{\"bid_cpm\": 0.8}").expect(200);
        String export = api.get("/v1/campaigns?format=" + format).body();
        api.close();
        api = new TestApi(dir);

        api.bulk("PATCH", "", export).expect(200);

        assertThat(api.get("/v1/campaigns/a").text("min_bid_cpm")).isEqualTo("1.00");
    }

    /** Makes another call once, as such a command is about to be logged, and gives that call's status. */
    private static AtomicInteger justBefore(
            Class<? extends Command> type, MemoryShard shard, Supplier<TestApi.Answer> call) {
        var status = new AtomicInteger();
        shard.beforeSubmit = command -> {
            if (type.isInstance(command) && status.compareAndSet(0, 1)) {
                status.set(call.get().status());
            }
        };
        return status;
    }

    private TestApi.Answer put(String nameAndQuery, String csv, String... headers) {
        return api.call("PUT", "/v1/models/" + nameAndQuery, csv, headers);
    }
}
