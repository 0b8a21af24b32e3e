package org.tamberlane.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.CampaignJson;

/** A campaign that an earlier release stored, with lists that would now be refused. */
class StoredFlawsTest extends ApiTest {
    @BeforeEach
    void store() {
        ObjectNode json = campaign("old");
        ObjectNode targeting = json.putObject("targeting");
        targeting.putArray("properties").add("news.example.sports");
        targeting.putArray("blocked_properties").add("*.bad.example").add("xNxA");
        targeting.putArray("blocked_segments").add("Loadingxxx");
        PackedCampaign valid = PackedCampaign.of(CampaignJson.read(json));
        byte[] offer = new String(valid.offer(), ISO_8859_1)
                .replace("example.sports", "example/sports")
                .replace("xNxA", "#N/A")
                .replace("Loadingxxx", "Loading...")
                .getBytes(ISO_8859_1);
        var stored = new PackedCampaign(valid.outline(), offer);
        api.shardOf("old")
                .commit(new EditCommand.Edit("dana", List.of(new CampaignWrite(stored, CampaignWrite.ABSENT))));
        ObjectNode sound = campaign("sound");
        ((ObjectNode) sound.at("/creatives/0")).putArray("categories").add("IAB1");
        api.put(sound).expect(201);
    }

    @Test
    void itIsFlaggedWhereverItIsShown() {
        String[] fields = {
            "targeting.properties[0]",
            "targeting.blocked_properties[1]",
            "targeting.blocked_segments[0]",
            "creatives[0].categories"
        };
        assertThat(api.get("/v1/campaigns/old").json().get("warnings").findValuesAsText("field"))
                .containsExactly(fields);
        assertThat(api.get("/v1/campaigns/sound").json().has("warnings")).isFalse();
        assertThat(api.get("/v1/campaigns?flagged=true").json().get("campaigns"))
                .singleElement()
                .satisfies(found -> assertThat(found.findValuesAsText("field")).containsExactly(fields));

        var funnel = api.get("/v1/campaigns/old/funnel").json();
        assertThat(funnel.get("warnings").findValuesAsText("field")).containsExactly(fields);
        assertThat(funnel.get("problems").findValuesAsText("code")).contains("unusable_list");
    }

    @Test
    void anExportOfFlaggedCampaignsGivesTheReasonsAndImportsBack() {
        api.put(campaign("uncategorised")).expect(201);
        for (String format : List.of("csv", "jsonl")) {
            String file = api.get("/v1/campaigns?flagged=true&format=" + format).body();

            assertThat(file.lines().toList().getLast()).contains("uncategorised", "has no category code");
            assertThat(api.bulk("POST", "", file).expect(200).text("unchanged")).isEqualTo("2");
            assertThat(api.get("/v1/campaigns?format=" + format).body()).doesNotContain("warnings");
        }
    }

    @Test
    void itCanBeCutAndPausedInEveryWay() {
        api.patch("old", "{\"daily_budget\": 90}").expect(200);
        api.patch("old", "{\"daily_budget\": 80, \"targeting\": {\"countries\": [\"USA\"]}}")
                .expect(200);
        api.put(((ObjectNode) api.get("/v1/campaigns/old").json()).put("daily_budget", 70))
                .expect(200);
        for (String method : List.of("PATCH", "POST")) {
            String csv = api.get("/v1/campaigns?format=csv&flagged=true").body();
            assertThat(api.bulk(
                                    method,
                                    "",
                                    csv.replace("70.00", "60")
                                            .replace("active", method.equals("POST") ? "paused" : "active"))
                            .expect(200)
                            .text("updated"))
                    .isEqualTo("1");
        }
        var now = api.get("/v1/campaigns/old");
        assertThat(now.text("daily_budget") + " " + now.text("status")).isEqualTo("60.00 paused");
    }

    @Test
    void itTakesNoNewFlawAndAnotherCampaignNoneOfItsOwn() {
        assertThat(api.patch("old", "{\"targeting\": {\"blocked_properties\": [\"#N/A\", \"bad*\"]}}")
                        .expect(400)
                        .text("field"))
                .isEqualTo("targeting.blocked_properties[1]");
        assertThat(api.bulk("PATCH", "", "id,Blocked Properties\nsound,#N/A")
                        .expect(400)
                        .text("errors/0/column"))
                .isEqualTo("Blocked Properties");
    }
}
