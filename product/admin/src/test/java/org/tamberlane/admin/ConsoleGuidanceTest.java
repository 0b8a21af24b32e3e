package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import org.openqa.selenium.support.ui.ExpectedConditions;

/** The console asks before what can't be undone, and shows what belongs together. */
@Tag("slow")
class ConsoleGuidanceTest extends BrowserTest {
    private static final String ORDER = "/v1/orders/spring";

    @Test
    void aCampaignWhoseSpendWouldUseUpAnOrderJoinsItOnlyAfterAQuestion() {
        api.call("PUT", ORDER, "{\"advertiser\": \"acme\", \"total_budget\": 0.001}")
                .expect(201);
        api.put(campaign("shoes")).expect(201);
        new TestWins(api).add("shoes", "one", 2_000_000);
        open("write", "campaigns/shoes/settings");
        type("order", "spring");
        click("#save");

        assertThat(decline()).contains("$0.002", "uses up the total budget of spring", "can't leave");
        assertThat(api.get("/v1/campaigns/shoes").json().has("order")).isFalse();

        api.api.start();
        api.call("PATCH", ORDER, "{\"total_budget\": 5}").expect(200);
        click("#save");
        awaitText("#outcome", "Saved.");
    }

    @Test
    void anOrderForAnAdvertiserInAnotherCaseIsRefused() {
        api.put(campaign("shoes").put("advertiser", "zen")).expect(201);
        open("write", "new/orders");
        type("id", "spring", "advertiser", "Zen");
        click("#save");

        awaitText("#outcome", "differs only in letter case from the advertiser 'zen'");
        api.get(ORDER).expect(404);
    }

    @Test
    void anOrderAndAnAdvertiserShowTheirOwnCampaignsAndWhoChangedThem() {
        api.call("PUT", ORDER, "{\"advertiser\": \"acme\", \"daily_budget\": 70}")
                .expect(201);
        api.call("PATCH", ORDER, "{\"daily_budget\": 60}").expect(200);
        api.call("PUT", "/v1/advertisers/acme", "{}").expect(201);
        api.put(campaign("shoes").put("order", "spring")).expect(201);
        api.put(campaign("hats")).expect(201);
        api.put(campaign("socks").put("advertiser", "acme-two")).expect(201);

        open("read", "orders/spring");
        awaitText(".members", "Campaigns: 1");
        assertThat(text(".members")).contains("shoes");
        assertThat(text(".changes")).containsPattern("daily_budget 70.00 60.00");

        open("agency", "advertisers/acme");
        awaitText(".members", "Campaigns: 2");
        assertThat(text(".members")).contains("shoes", "hats");
    }

    @Test
    void spendStartsWithTheDayThatHasBegunFurthestEast() {
        LocalDate there = LocalDate.now(ZoneId.of("Pacific/Kiritimati"));
        open("read", "spend");

        assertThat(LocalDate.parse(control("[name=to]").getDomProperty("value")))
                .isAfterOrEqualTo(there);
    }

    @Test
    void aFaultIsNamedByItsLabelAndGetsTheFocusWhichASaveKeeps() {
        open("write", "campaigns/sale/settings");
        control("[name=creatives] [name=id]").sendKeys(Keys.chord(Keys.CONTROL, "a"), Keys.DELETE);
        control("[name=name]").sendKeys("Sale", Keys.ENTER);
        awaitText("#outcome", "Not saved: Creatives › row 1 › Id of this banner ad: is required");
        awaitFocusOn("id");

        browser.switchTo().activeElement().sendKeys("new", Keys.ENTER);
        awaitText("#outcome", "Saved.");
        awaitFocusOn("id");
    }

    @Test
    void aDrainedRegionHasABannerAndAnOperatorCanEndIt() {
        api.call("PUT", "/v1/bidding", "{\"drain\": true, \"region\": \"west\"}")
                .expect(200);
        fleet.bidderProblems = List.of("bids: its region is drained");
        fleet.pass(1);
        open("operate", "");
        awaitText("#switches", "west is drained");
        awaitText(".region", "Drained");

        press("End the drain of west");
        accept("End the drain of west?");
        awaitText("#outcome", "is saved");
        assertThat(api.get("/v1/bidding").json().has("drained_regions")).isFalse();
        wait.until(_ -> text("#switches").isEmpty());
    }

    @Test
    void aCampaignIsFoundByItsNameAndAReaderExportsAll(@TempDir Path dir) {
        browser.executeCdpCommand(
                "Browser.setDownloadBehavior", Map.of("behavior", "allow", "downloadPath", dir.toString()));
        api.put(campaign("c-4711").put("name", "Winter Boots")).expect(201);
        open("read", "campaigns");
        control("#search").sendKeys("boots");
        awaitText("#scope", "“boots”");
        assertThat(text("tbody")).contains("c-4711", "Winter Boots").doesNotContain("sale");
        assertThat(text("main")).doesNotContain("Import");

        press("Export all");
        Path file = dir.resolve("campaigns.csv");
        wait.until(_ -> file.toFile().length() > 0);
        assertThat(file).content().contains("c-4711", "sale");
    }

    @Test
    void audiencesAreListedWithWhereTheyAreAwaited(@TempDir Path dir) throws IOException {
        api.close();
        api = TestUsers.api(dir);
        api.call("PUT", "/v1/audiences/buyers/members", "ann\nbob\ncy\n").expect(200);
        open("read", "audiences");

        awaitText("tbody", "buyers 3 not in force yet");
        assertThat(text("tbody")).contains("It waits for east.");
    }

    private String decline() {
        var alert = wait.until(ExpectedConditions.alertIsPresent());
        String question = alert.getText();
        alert.dismiss();
        awaitText("#outcome", "Not saved.");
        return question;
    }

    private void awaitFocusOn(String name) {
        wait.until(_ -> name.equals(browser.switchTo().activeElement().getDomAttribute("name")));
    }
}
