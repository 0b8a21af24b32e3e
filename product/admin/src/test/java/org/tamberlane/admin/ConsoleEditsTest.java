package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.support.ui.ExpectedConditions;

/** The console saves what its user saw and chose, and loses nothing that they typed. */
@Tag("slow")
class ConsoleEditsTest extends BrowserTest {
    /** The cells of which some text is clipped, or lies beside the window. */
    private static final String CUT_CELLS = """
            return [...document.querySelectorAll('.changes td')]
                .filter(td => td.scrollWidth > td.clientWidth || td.getBoundingClientRect().right > innerWidth)
                .map(td => td.textContent)""";

    @TempDir
    Path files;

    @AfterEach
    void widen() {
        browser.manage().window().setSize(new Dimension(1400, 900));
    }

    @Test
    void anImportOverwritesNothingThatItsPreviewDidNotShow() throws IOException {
        api.put(campaign("shoes"));
        preview("budgets.csv", "id,daily_budget\nsale,120\nshoes,100\n");
        awaitText("main", "1 changed, 1 unchanged");
        api.patch("sale", "{\"daily_budget\": 900}");
        api.patch("shoes", "{\"daily_budget\": 700}");

        press("Import");
        awaitText("#outcome", "2 rows are stale");
        assertThat(text("tbody")).contains("sale someone else edited", "shoes someone else edited");
        assertThat(api.get("/v1/campaigns/sale").text("daily_budget")).isEqualTo("900.00");
        assertThat(api.get("/v1/campaigns/shoes").text("daily_budget")).isEqualTo("700.00");

        press("Check it again");
        awaitText("main", "shoes daily_budget 700.00 100.00");
        press("Import");
        awaitText("#outcome", "2 changed");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            name     | "mine"                 | "theirs"
            labels   | ["mine"]               | ["theirs"]
            end_time | "2090-01-01T00:00:00Z" | "2091-01-01T00:00:00Z"
            """)
    void norAColleaguesNameLabelsOrEnd(String field, String mine, String theirs) throws IOException {
        preview("rows.jsonl", "{\"id\": \"sale\", \"%s\": %s}".formatted(field, mine));
        awaitText("main", "1 changed");
        api.patch("sale", "{\"%s\": %s}".formatted(field, theirs)).expect(200);

        press("Import");
        awaitText("#outcome", "1 row is stale");
        assertThat(api.get("/v1/campaigns/sale").body()).contains(theirs);
    }

    @Test
    void norWhatIsSavedWhileItIsOnItsWayToTheLog() throws IOException {
        preview("budgets.csv", "id,daily_budget\nsale,120\n");
        awaitText("main", "1 changed");
        api.shardOf("sale").beforeSubmit = _ -> {
            api.shardOf("sale").beforeSubmit = _ -> {};
            api.patch("sale", "{\"daily_budget\": 900}").expect(200);
        };

        press("Import");
        awaitText("#outcome", "1 row is stale");
        assertThat(api.get("/v1/campaigns/sale").text("daily_budget")).isEqualTo("900.00");
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 1280})
    void everyAmountAndDifferenceOfAPreviewCanBeRead(int width) throws IOException {
        browser.manage().window().setSize(new Dimension(width, 800));
        String sites = "\"a-long-name-of-a-site-%d.example\"".repeat(6).replace("\"\"", "\",\"");
        String targeting = "{\"id\":\"sale\",\"targeting\":{\"properties\":[" + sites + "]}}";
        api.patch("sale", targeting.formatted(1, 2, 3, 4, 5, 6)).expect(200);
        var created = campaign("new")
                .put("advertiser", "An Advertiser ".repeat(9).strip())
                .put("daily_budget", 5_000_000);

        preview("rows.jsonl", targeting.formatted(1, 2, 3, 4, 5, 7) + "\n" + created + "\n");
        awaitText("tbody", "daily_budget 5000000.00");
        assertThat((List<?>) browser.executeScript(CUT_CELLS)).isEmpty();
        assertThat(browser.findElements(By.tagName("mark")))
                .extracting(WebElement::getText)
                .containsExactly("6", "7");

        press("Import");
        awaitText("#outcome", "1 created");
        open("read", "campaigns/sale/history");
        awaitText(".changes mark", "6");
        assertThat((List<?>) browser.executeScript(CUT_CELLS)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            campaigns | name      | Mine          | {"name": "Theirs"}
            campaigns | labels    | mine          | {"labels": ["theirs"]}
            campaigns | time_zone | Europe/Berlin | {"end_time": "2090-06-30T00:00:00Z"}
            campaigns | time_zone | Europe/Berlin | {"end_time": null}
            orders    | labels    | mine          | {"labels": ["theirs"]}
            orders    | time_zone | Europe/Berlin | {"end_time": "2090-06-30T00:00:00Z"}
            """)
    void aFormOverwritesNoFieldThatHasChangedSinceItWasLoaded(String kind, String field, String mine, String theirs) {
        String path = openSettingsWithAnEnd(kind);
        type(field, mine);
        var saved = api.call("PATCH", path, theirs).expect(200);

        click("#save");

        awaitText("#outcome", "aved");
        assertThat(text("#outcome")).contains("Not saved", "on-call changed");
        assertThat(api.get(path).json()).isEqualTo(saved.json());
    }

    @ParameterizedTest
    @ValueSource(strings = {"campaigns", "orders"})
    void butSavesBesideAChangeOfAnotherField(String kind) {
        String path = openSettingsWithAnEnd(kind);
        type("name", "Mine");
        api.call("PATCH", path, "{\"labels\": [\"theirs\"]}").expect(200);

        click("#save");

        awaitText("#outcome", "Saved.");
        assertThat(List.of(api.get(path).text("name"), api.get(path).text("labels/0")))
                .containsExactly("Mine", "theirs");
    }

    @ParameterizedTest
    @ValueSource(strings = {"campaigns", "orders"})
    void norAnEndThatIsSetDuringItsLastTry(String kind) {
        String path = openSettingsWithAnEnd(kind);
        browser.executeScript("arguments[0].value = '2080-01-01T00:00'", control("[name=end_time]"));
        api.call("PATCH", path, "{\"daily_budget\": 1}").expect(200);
        // The page's own calls, so that each colleague's edit comes just before a given try.
        browser.executeScript("""
                const [theirs, send] = [[null, {daily_budget: 2}, {end_time: "2090-06-30T00:00:00Z"}], fetch];
                window.fetch = async (url, request) => {
                  const patch = request.method === "PATCH" && theirs.shift();
                  if (patch) {
                    const headers = {Authorization: request.headers.Authorization};
                    await send(url.split("?")[0], {method: "PATCH", headers, body: JSON.stringify(patch)});
                  }
                  return send(url, request);
                };
                """);

        click("#save");

        awaitText("#outcome", "aved");
        assertThat(api.get(path).text("end_time")).isEqualTo("2090-06-30T00:00:00Z");
        assertThat(text("#outcome")).contains("Not saved");
    }

    @Test
    void andItsEarlierEndGetsThroughAStreamOfOtherEdits() {
        String path = openSettingsWithAnEnd("campaigns");
        browser.executeScript("arguments[0].value = '2080-01-01T00:00'", control("[name=end_time]"));
        var others = new AtomicInteger();
        var isOther = new AtomicBoolean();
        api.shardOf("sale").beforeSubmit = _ -> {
            if (isOther.compareAndSet(false, true)) {
                api.patch("sale", "{\"daily_budget\": %d}".formatted(others.incrementAndGet()));
                isOther.set(false);
            }
        };

        click("#save");

        awaitText("#outcome", "Saved.");
        assertThat(api.get(path).text("end_time")).isEqualTo("2080-01-01T00:00:00Z");
    }

    @Test
    void aFormThatIsLeftDuringItsSaveKeepsTheEditsIfThatIsRefused() {
        open("write", "campaigns/sale/settings");
        type("daily_budget", "150");
        api.patch("sale", "{\"daily_budget\": 3}");
        browser.executeScript("document.getElementById('save').click(); location.hash = '#/campaigns'");
        awaitText("#notices", "Not saved");
        click("#sign-out");
        wait.until(ExpectedConditions.alertIsPresent()).dismiss();

        browser.navigate().back();
        assertThat(control("[name=daily_budget]").getDomProperty("value")).isEqualTo("150");

        click("#save");
        wait.until(ExpectedConditions.alertIsPresent()).accept();
        accept("Raise the daily budget from $3.00 to $150.00?");
        awaitText("#outcome", "Saved.");
        assertThat(text("#notices")).isEmpty();
    }

    @Test
    void aUserWhoReturnsDuringASlowSaveSeesWhatIsSaved() {
        open("write", "campaigns/sale/settings");
        type("daily_budget", "50");
        var majority = new CompletableFuture<Boolean>();
        api.shardOf("sale").beforeSubmit = _ -> majority.join();
        try {
            click("#save");
            click("#nav-campaigns");
            awaitText("main h1", "Campaigns");
            browser.navigate().back();
            awaitText("main h1", "settings");
        } finally {
            majority.complete(true);
        }
        awaitText("#outcome", "Saved.");
        assertThat(control("[name=daily_budget]").getDomProperty("value")).isEqualTo("50.00");
        assertThat(text("#notices")).isEmpty();
    }

    @Test
    void aDoubleClickRemovesOneRow() {
        api.patch("sale", """
                {"frequency_caps": [{"impressions": 1, "per": "1h"}, {"impressions": 2, "per": "2h"}, {"impressions": 3, "per": "3h"}]}""").expect(200);
        open("write", "campaigns/sale/settings");
        WebElement remove = control("[name=frequency_caps] .item > button");
        browser.executeScript("arguments[0].scrollIntoView({block: 'center'})", remove);
        new Actions(browser)
                .moveToElement(remove)
                .click()
                .pause(Duration.ofMillis(50))
                .click()
                .perform();
        assertThat(browser.findElements(By.cssSelector("[name=frequency_caps] .item")))
                .hasSize(2);
    }

    @Test
    void aTypedBudgetIsNotLeftWithoutAQuestion() {
        open("write", "campaigns/sale");
        control("#budget").sendKeys(Keys.chord(Keys.CONTROL, "a"), "5");
        click("#nav-campaigns");
        accept("Leave this page? Your changes are not saved.");
    }

    /** Returns its path in the API. */
    private String openSettingsWithAnEnd(String kind) {
        api.call("PUT", "/v1/orders/sale", "{\"advertiser\": \"acme\"}").expect(201);
        String path = "/v1/" + kind + "/sale";
        api.call("PATCH", path, "{\"end_time\": \"2090-03-01T00:00:00Z\"}").expect(200);
        open("write", kind + "/sale/settings");
        return path;
    }

    private void preview(String name, String rows) throws IOException {
        open("write", "import");
        control("#file").sendKeys(Files.writeString(files.resolve(name), rows).toString());
    }
}
