package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.support.ui.ExpectedConditions.alertIsPresent;
import static org.tamberlane.admin.TestApi.campaign;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.Alert;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.escrow.wire.Format;

/** The settings forms save what they show, and say truly what came of it. */
@Tag("slow")
class ConsoleFormsTest extends BrowserTest {
    private static final String SALE = "/v1/campaigns/sale";
    private static final String SETTINGS = "campaigns/sale/settings";

    @Test
    void feesAreSetAndShownButNotToAnAgency() {
        api.commit(new TimeCommand.Step(0, 1, false, true, Format.REVISION));
        api.shards.forEach(Shard::catchUp);
        api.put(TestApi.campaign("ours")).expect(201);
        open("write", "campaigns/ours/settings");
        type("fee_percent", "12.5", "fee_cpm", "0.75");
        assertThat(save("Raise the fee from 0% to 12.5%?", "Raise the CPM fee from $0.00 to $0.75?"))
                .doesNotStartWith("Not saved");
        open("write", "campaigns/ours");
        awaitText("main", "12.5% fee");

        open("agency", "campaigns/ours/settings");
        type("daily_budget", "120");
        assertThat(text("main")).doesNotContain("Fee");
        assertThat(save()).doesNotStartWith("Not saved");
        TestApi.Answer stored = api.get("/v1/campaigns/ours");
        assertThat(List.of(stored.text("daily_budget"), stored.text("fee_percent"), stored.text("fee_cpm")))
                .containsExactly("120.00", "12.50", "0.75");
    }

    @Test
    void aPercentageMayHaveItsSignAndIsNotTypedInDollars() {
        api.commit(new TimeCommand.Step(0, 1, false, true, Format.REVISION));
        api.shards.forEach(Shard::catchUp);
        api.put(TestApi.campaign("ours")).expect(201);
        open("write", "campaigns/ours/settings");
        type("fee_percent", "12.5 %");
        assertThat(save("Raise the fee from 0% to 12.5%?")).doesNotStartWith("Not saved");

        type("fee_percent", "$2");
        assertThat(save()).startsWith("Not saved").contains("type a percentage");
        assertThat(api.get("/v1/campaigns/ours").text("fee_percent")).isEqualTo("12.50");
    }

    @ParameterizedTest
    @CsvSource({
        "campaigns/sale, daily_budget, daily budget",
        "campaigns/sale, total_budget, total budget",
        "campaigns/sale, bid_cpm, highest bid",
        "orders/spring, daily_budget, daily budget",
        "advertisers/acme, total_budget, total budget"
    })
    void anAmountIsSavedOnlyOverTheOneThatWasShown(String path, String field, String label) {
        api.call("PUT", "/v1/orders/spring", "{\"advertiser\": \"acme\"}").expect(201);
        api.call("PUT", "/v1/advertisers/acme", "{}").expect(201);
        api.call("PATCH", "/v1/" + path, "{\"" + field + "\": 100}").expect(200);
        open("write", path + "/settings");
        type(field, "120");
        api.call("PATCH", "/v1/" + path, "{\"" + field + "\": 900}").expect(200);

        assertThat(save()).startsWith("Not saved").contains("on-call", label + " to $900.00");
        assertThat(api.get("/v1/" + path).text(field)).isEqualTo("900.00");

        click("#save");
        accept("Someone else changed the " + label + " to $900.00. Replace that with yours?");
        awaitText("#outcome", "Saved.");
        assertThat(api.get("/v1/" + path).text(field)).isEqualTo("120.00");
    }

    @Test
    void aFirstTotalBudgetDoesNotOverwriteOneThatIsSetWhileItIsOnItsWay() {
        open("write", SETTINGS);
        type("total_budget", "120");
        api.shardOf("sale").beforeSubmit = _ -> {
            api.shardOf("sale").beforeSubmit = _ -> {};
            api.patch("sale", "{\"total_budget\": 900}");
        };

        assertThat(save()).startsWith("Not saved").contains("$900.00");
        assertThat(api.get(SALE).text("total_budget")).isEqualTo("900.00");
    }

    @Test
    void anOlderTabIsToldWhoChangedWhatAndKeepsBothEdits() {
        open("write", SETTINGS);
        type("countries", "DEU");
        api.patch("sale", "{\"name\": \"Theirs\", \"targeting\": {\"cities\": [\"Bonn\"]}}");

        assertThat(save()).startsWith("Not saved").contains("on-call", "name to “Theirs”", "cities");
        assertThat(value("name")).isEqualTo("Theirs");
        assertThat(value("countries")).isEqualTo("DEU");

        assertThat(save()).startsWith("Saved.");
        assertThat(api.get(SALE).body()).contains("Theirs", "Bonn", "DEU");
    }

    @Test
    void bothTimesAreSavedInTheZoneOnTheScreen() {
        api.patch("sale", "{\"end_time\": \"2027-03-01T00:00:30Z\"}");
        open("write", SETTINGS);
        type("time_zone", "America/New_York");
        browser.executeScript("document.querySelector('[name=start_time]').value = '2027-02-01T00:00'");

        String said = save();

        assertThat(said).startsWith("Saved.");
        assertThat(api.get(SALE).text("start_time")).isEqualTo("2027-02-01T05:00:00Z");
        assertThat(api.get(SALE).text("end_time")).isEqualTo("2027-03-01T05:00:30Z");
        assertThat(value("end_time")).isEqualTo("2027-03-01T00:00");
        assertThat(said).contains("America/New_York", "current day ends");
    }

    @Test
    void entriesBetweenCommasAreRefusedUnlessTheyAreQuotedAsOne() {
        api.patch("sale", "{\"targeting\": {\"cities\": [\"Washington, D.C.\"]}}");
        open("write", SETTINGS);
        for (String list : new String[] {"operating_systems", "regions", "deals", "cities"}) {
            type(list, "AB, CD");
            assertThat(save()).startsWith("Not saved").contains("“AB, CD”", "a line of its own");
            type(list, "AB\nCD");
        }

        type("cities", "Washington, D.C.\n\"Frankfurt, Oder\"");
        assertThat(save()).startsWith("Saved.");
        assertThat(api.get(SALE).json().at("/targeting/cities"))
                .hasToString("[\"Washington, D.C.\",\"Frankfurt, Oder\"]");
    }

    @Test
    void aBidMayHaveThreeDecimals() {
        open("write", SETTINGS);
        type("bid_cpm", "2.125");
        assertThat(save()).startsWith("Saved.");
        assertThat(api.get(SALE).text("bid_cpm")).isEqualTo("2.125");
    }

    @Test
    void anEditOfOneAdLeavesAnothersNumbers() {
        ObjectNode two = campaign("two");
        var first = (ObjectNode) two.at("/creatives/0");
        first.set("exchanges", Json.parseObject("{\"one\": {\"status\": \"approved\"}}"));
        two.withArray("creatives")
                .add(first.deepCopy().put("id", "other").<ObjectNode>set("exchanges", Json.parseObject("""
                {"two": {"status": "approved", "ext": {"a": 0.1234567890123456789, "b": 1.0, "c": 1e-400}}}""")));
        String before = api.put(two).expect(201).json().at("/creatives/1").toString();
        open("write", "campaigns/two/settings");
        type("markup", "<i>New</i>");

        String said = save();

        assertThat(api.get("/v1/campaigns/two").json().at("/creatives/1")).hasToString(before);
        assertThat(said).doesNotContain("The ad other");
    }

    @Test
    void aSaveAfterARefusalKeepsAColleaguesRejectionAndNewAd() {
        ObjectNode shared = campaign("shared");
        ObjectNode other = shared.withObject("/creatives/0").deepCopy().put("id", "other");
        shared.withArray("creatives").add(other);
        api.put(shared).expect(201);
        open("write", "campaigns/shared/settings");
        type("markup", "<i>New</i>");
        shared.withArray("creatives").add(other.deepCopy().put("id", "third"));
        other.withObject("/exchanges/one").put("status", "rejected");
        api.put(shared).expect(200);

        assertThat(save()).contains("save again");
        click("#save");
        awaitText("#outcome", "Saved.");

        var ads = api.get("/v1/campaigns/shared").json().path("creatives");
        assertThat(ads.findValuesAsText("id")).containsExactly("c", "other", "third");
        assertThat(ads.at("/0/markup").asText()).isEqualTo("<i>New</i>");
        assertThat(ads.at("/1/exchanges/one/status").asText()).isEqualTo("rejected");
    }

    @Test
    void anApprovalIsNotCarriedOverToAColleaguesNewAd() {
        ObjectNode judged = campaign("judged");
        judged.withObject("/creatives/0/exchanges/one").put("status", "pending");
        api.put(judged).expect(201);
        open("write", "campaigns/judged/settings");
        type("name", "Judged");
        browser.findElement(By.xpath("//option[.='approved']")).click();
        judged.withObject("/creatives/0").put("markup", "<i>New</i>");
        api.put(judged).expect(200);

        assertThat(save()).contains("save again");
        click("#save");
        awaitText("#outcome", "Saved.");

        assertThat(api.get("/v1/campaigns/judged")
                        .json()
                        .at("/creatives/0/exchanges/one/status")
                        .asText())
                .isEqualTo("pending");
    }

    @ParameterizedTest
    @CsvSource({"approved, weight, 3", "rejected, weight, 3", "rejected, markup, '\"<i>New</i>\"'"})
    void aVerdictOutlastsAColleaguesEditThatCannotMakeItUnsafe(String verdict, String field, String value)
            throws IOException {
        String id = verdict + "-" + field;
        ObjectNode judged = campaign(id);
        judged.withObject("/creatives/0/exchanges/one").put("status", "pending");
        api.put(judged).expect(201);
        open("write", "campaigns/" + id + "/settings");
        type("name", "Judged");
        browser.findElement(By.xpath("//option[.='" + verdict + "']")).click();
        judged.withObject("/creatives/0").set(field, Json.MAPPER.readTree(value));
        api.put(judged).expect(200);

        assertThat(save()).contains("save again");
        click("#save");
        awaitText("#outcome", "Saved.");

        assertThat(api.get("/v1/campaigns/" + id)
                        .json()
                        .at("/creatives/0/exchanges/one/status")
                        .asText())
                .isEqualTo(verdict);
    }

    @Test
    void aRejectedAdCanBeMadePending() {
        ObjectNode rejected = campaign("rejected");
        rejected.withObject("/creatives/0/exchanges/one").put("status", "rejected");
        api.put(rejected).expect(201);
        open("write", "campaigns/rejected/settings");
        wait.until(page -> page.findElement(By.xpath("//option[.='pending']"))).click();

        assertThat(save()).contains("Saved.");
        assertThat(api.get("/v1/campaigns/rejected")
                        .json()
                        .at("/creatives/0/exchanges/one/status")
                        .asText())
                .isEqualTo("pending");
    }

    @Test
    void aSaveSaysWhichApprovalsItReset() {
        ObjectNode approved = campaign("approved");
        approved.withObject("/creatives/0/exchanges/one").put("status", "approved");
        api.put(approved).expect(201);
        open("write", "campaigns/approved/settings");
        type("markup", "<i>New</i>");

        assertThat(save()).contains("The ad c has changed, so its review is pending again at one.");
    }

    @Test
    void unsavedEditsAreNotCalledSavedAndAreNotLeftUnasked() {
        open("write", SETTINGS);
        type("name", "Spring");
        assertThat(save()).startsWith("Saved.");
        control("[name=status]").sendKeys("paused");
        assertThat(text("main")).doesNotContain("Saved.");

        click("#nav-campaigns");
        wait.until(alertIsPresent()).dismiss();
        wait.until(_ -> String.valueOf(browser.getCurrentUrl()).endsWith(SETTINGS));
        assertThat(value("status")).isEqualTo("paused");
        assertThat(browser.executeScript("return dispatchEvent(new Event('beforeunload', {cancelable: true}))"))
                .isEqualTo(false);

        click("#nav-campaigns");
        accept("Leave this page? Your changes are not saved.");
        awaitText("main h1", "Campaigns");
    }

    @Test
    void moreClicksOnSaveLeaveItsAnswerInView() {
        open("write", SETTINGS);
        type("bid_cpm", "3");
        var answered = new CompletableFuture<Boolean>();
        api.shardOf("sale").beforeSubmit = _ -> answered.join();
        boolean couldType;
        try {
            press("Save");
            press("Save");
            couldType = browser.findElement(By.name("name")).isEnabled();
        } finally {
            answered.complete(true);
        }
        awaitText("#outcome", "Saved.");

        assertThat(save()).startsWith("Saved.").contains("categor");
        assertThat(couldType).isFalse();
    }

    @Test
    void aSeatWithNoValueIsRefused() {
        open("write", SETTINGS);
        press("Add a seat");
        type("key", "one");
        assertThat(save()).startsWith("Not saved: Seats: one has no seat.");
    }

    @Test
    void aTakenIdAndABadIdAreCalledThat() {
        open("write", "new/campaigns");
        type("id", "sale", "advertiser", "acme", "daily_budget", "5", "bid_cpm", "2");
        press("Add banner");
        browser.switchTo().activeElement().sendKeys("b", Keys.TAB, "acme.example", Keys.TAB, "ad", Keys.TAB, "300x250");
        assertThat(save()).startsWith("Not saved: Id: “sale” is taken.");

        for (String id : new String[] {"a/b", ".."}) {
            type("id", id);
            assertThat(save()).startsWith("Not saved: Id: use up to 64 letters");
        }
    }

    @Test
    void aRangeOfHoursIsExplainedAndALabelIsOnlyText() {
        open("write", SETTINGS);
        type("hours_of_week", "9-17");
        assertThat(save()).contains("“9-17” is not a whole number");

        type("hours_of_week", "9", "labels", "{Q1} push", "segments", "{\"provider\": \"a.example\", \"id\": \"7\"}");
        assertThat(save()).startsWith("Saved.");
        assertThat(api.get(SALE).text("labels/0")).isEqualTo("{Q1} push");
        assertThat(api.get(SALE).text("targeting/segments/0/provider")).isEqualTo("a.example");
    }

    @Test
    void aCapOnAFleetWithNoProfilesNodeHasAWarning() {
        api.call("PUT", "/v1/orders/spring", "{\"advertiser\": \"acme\"}").expect(201);
        open("write", "orders/spring/settings");
        press("Add a cap");
        assertThat(save()).startsWith("Saved.");
        awaitText("main", "the fleet has no profiles node");

        press("spring");
        awaitText("main", "Charged on all days");
        awaitText("main", "the fleet has no profiles node");
    }

    @Test
    void anAdvertiserThatNoCampaignHasIsMarkedAndALookalikeRefused() {
        api.put(campaign("shoes")).expect(201);
        open("write", "new/advertisers");
        type("id", "Acme", "daily_budget", "5");
        click("#save");
        awaitText("#outcome", "differs only in letter case from the advertiser 'acme'");
        api.get("/v1/advertisers/Acme").expect(404);

        type("id", "zenith");
        click("#save");

        awaitText("main", "Charged on all days");
        awaitText("main", "No campaign has the advertiser “zenith”");
    }

    /** Agrees to these questions, and returns what the form then says. */
    private String save(String... questions) {
        control("#save").sendKeys(Keys.ENTER);
        for (String question : questions) {
            Alert asked = wait.until(alertIsPresent());
            assertThat(asked.getText()).isEqualTo(question);
            asked.accept();
        }
        return wait.until(_ -> {
            String said = text("#outcome");
            return said.matches("|Saving…|Not confirmed yet.*") ? null : said;
        });
    }

    private String value(String name) {
        return String.valueOf(control("[name=" + name + "]").getDomProperty("value"));
    }
}
