package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.START;
import static org.tamberlane.admin.TestApi.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

@Tag("slow")
class ConsolePagesTest extends BrowserTest {
    @Test
    void aManagerCreatesAnOrderAndACampaignInIt() {
        open("write", "orders");
        press("New order");
        type("id", "spring", "advertiser", "acme", "daily_budget", "900", "time_zone", "America/New_York");
        click("#save");
        awaitText("main", "Daily budget\n$900.00");

        click("#nav-campaigns");
        press("New campaign");
        type(
                "id",
                "shoes",
                "advertiser",
                "acme",
                "order",
                "spring",
                "name",
                MARKUP,
                "daily_budget",
                "1.500",
                "bid_cpm",
                "2");
        type("time_zone", "America/New_York", "countries", "US\nDEU");
        browser.executeScript("document.querySelector('[name=end_time]').value = '2027-07-01T09:30'");
        press("Add banner");
        browser.switchTo()
                .activeElement()
                .sendKeys("b1", Keys.TAB, "acme.example", Keys.TAB, "<i>Shoes</i>", Keys.TAB, "300x250");
        click("#save");
        awaitText("#outcome", "Daily budget, $: 1.500 reads two ways");
        type("daily_budget", "15");
        click("#save");
        awaitText(".money", "Free");
        assertThat(text("main")).contains(MARKUP);

        JsonNode stored = api.get("/v1/campaigns/shoes").json();
        assertThat(stored.get("end_time").asText()).isEqualTo("2027-07-01T13:30:00Z");
        assertThat(stored.toString()).contains("\"order\":\"spring\"", "USA", "DEU", "<i>Shoes</i>");
        press("Settings");
        assertThat(control("[name=end_time]").getDomProperty("value")).isEqualTo("2027-07-01T09:30");
    }

    @Test
    void aNewAdvertiserNeverReplacesOneOfThatId() {
        for (String budget : new String[] {"5", "50"}) {
            open("write", "new/advertisers");
            type("id", "acme", "daily_budget", budget);
            click("#save");
            awaitText("main", budget.equals("5") ? "Daily budget\n$5.00" : "Not saved");
        }
        assertThat(api.get("/v1/advertisers/acme").text("daily_budget")).isEqualTo("5.00");
    }

    @Test
    void aFormChangesOnlyWhatWasTouchedAndUndoesNoLaterCut() {
        ObjectNode sale = campaign("sale").put("advertiser", MARKUP);
        ((ObjectNode) sale.at("/creatives/0"))
                .putObject("exchanges")
                .putObject("default")
                .putObject("ext")
                .put("brand", Long.MAX_VALUE);
        api.put(sale);
        open("write", "campaigns/sale/settings");
        type("weight", "3");
        control("[name=exchanges] [name=status]").sendKeys("approved");
        api.patch("sale", "{\"daily_budget\": 7, \"status\": \"paused\"}");
        click("#save");
        awaitText("#outcome", "Saved.");
        assertThat(api.get("/v1/campaigns/sale").json().toString())
                .contains("7.00", "paused", "approved", "\"weight\":3", String.valueOf(Long.MAX_VALUE));

        type("daily_budget", "500");
        api.patch("sale", "{\"daily_budget\": 3}");
        click("#save");
        accept("Raise the daily budget from $7.00 to $500.00?");
        awaitText("#outcome", "Not saved");
        assertThat(api.get("/v1/campaigns/sale").text("daily_budget")).isEqualTo("3.00");

        click("#nav-campaigns");
        accept("Leave this page? Your changes are not saved.");
        open("read", "campaigns/sale/history");
        awaitText(".changes", "daily_budget 7.00 3.00");
    }

    @Test
    void aPreviewsScriptRunsAndReachesNeitherTheConsoleNorItsToken() {
        open("read", "campaigns/sale/settings");
        type(
                "markup",
                "<p id=out></p><script>for (const steal of [() => parent.document, () => sessionStorage])"
                        + " try { steal(); out.append('reached ') } catch { out.append('barred ') }</script>");
        assertThat(browser.findElement(By.id("save")).isDisplayed()).isFalse();
        press("Preview");
        browser.switchTo().frame(control("iframe"));
        awaitText("#out", "barred barred");
    }

    @Test
    void anImportShowsItsFaultsThenItsChangesAndWaitsForTheWord(@TempDir Path dir) throws IOException {
        open("write", "import");
        Path file = dir.resolve("budgets.csv");
        control("#file")
                .sendKeys(
                        Files.writeString(file, "id;daily_budget\nsale;lots\n").toString());
        awaitText("main", "Nothing was imported");
        awaitText("tbody", "2 daily_budget sale");

        control("#file")
                .sendKeys(
                        Files.writeString(file, "id;daily_budget\nsale;5000\n").toString());
        awaitText("main", "sale daily_budget 100.00 5000.00");
        assertThat(api.get("/v1/campaigns/sale").text("daily_budget")).isEqualTo("100.00");
        press("Import, with these raises");
        awaitText("#outcome", "0 created, 1 changed");
        assertThat(api.get("/v1/campaigns/sale").text("daily_budget")).isEqualTo("5000.00");

        String many = TestApi.lines(IntStream.range(0, 600).mapToObj(i -> campaign("c" + i)));
        control("#file")
                .sendKeys(Files.writeString(dir.resolve("many.jsonl"), many).toString());
        press("Import");
        awaitText("#outcome", "600 created");
    }

    @Test
    void spendByCreativeAndHourHasRatesAndTotalsAndCanBeSorted() {
        api.put(campaign("zeal"));
        var wins = new TestWins(api);
        wins.add("sale", "one", 1_000_000);
        wins.add("zeal", "one", 2_000_000);
        wins.add("zeal", "one", 2_000_000);
        wins.addEvents("zeal", "one", "c");
        open("read", "spend");
        control("[name=group]").sendKeys("Creative");
        control("[name=period]").sendKeys("Hour");
        browser.executeScript("for (const date of document.querySelectorAll('[type=date]')) date.value = '2020-01-04'");
        press("Show");
        awaitText("tbody tr", "2020-01-04T12:00:00Z " + MARKUP + " sale c $0.001");
        awaitText("tfoot", "Total $0.005 $0.00 $0.005 3 1 33.33% 1 $0.005 $2.50");

        press("Click rate");
        awaitText("tbody tr", "zeal c $0.004 $0.00 $0.004 2 1 50.00% 1 $0.004 $2.50");
        press("Click rate");
        awaitText("tbody tr", "sale c");
    }

    @Test
    void spendIsGroupedAndDownloaded(@TempDir Path dir) throws IOException {
        browser.executeCdpCommand(
                "Browser.setDownloadBehavior", Map.of("behavior", "allow", "downloadPath", dir.toString()));
        open("read", "spend");
        control("[name=group]").sendKeys("Advertiser");
        String day = START.toString().substring(0, 10);
        browser.executeScript(
                "for (const date of document.querySelectorAll('[type=date]')) date.value = arguments[0]", day);
        press("Show");
        awaitText("tbody", day + " " + MARKUP + " $0.00");

        click("#download");
        Path file = dir.resolve("spend-" + day + "-" + day + ".csv");
        wait.until(_ -> file.toFile().length() > 0);
        assertThat(Files.readAllLines(file)).hasSize(2).last().asString().contains(MARKUP, day);
    }

    @Test
    void onlyAnOperatorWorksTheStopSwitchAndIsAskedFirst() {
        open("operate", "");
        control("form select").sendKeys("In a region", Keys.TAB);
        control("form.row input").sendKeys("east", Keys.ENTER);
        accept("Stop all bidding in east?");
        awaitText("#switches", "Bidding is stopped in east");

        open("write", "");
        awaitText("#switches", "Bidding is stopped in east");
        assertThat(text("main")).doesNotContain("Lift the stop");

        open("operate", "");
        press("Lift the stop in east");
        accept("Lift the stop in east?");
        awaitText("#outcome", "The start in east is saved.");
        assertThat(api.get("/v1/bidding").json().get("stopped_regions")).isEmpty();
    }

    @Test
    void theListShowsWhichCampaignsWillUnderspend() {
        api.put(campaign("resting").put("status", "paused"));
        api.setWallTime(START.plusSeconds(3_600));
        api.put(campaign("just-begun"));
        open("read", "campaigns");
        awaitText("main", "1 to 3 of 3");
        control("[aria-label=underspending]").sendKeys("Will");
        awaitText("main", "1 to 1 of 1");
        awaitText("tbody", "sale");
    }
}
