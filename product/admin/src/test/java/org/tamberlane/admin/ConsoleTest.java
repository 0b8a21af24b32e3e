package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.openqa.selenium.support.ui.ExpectedConditions.elementToBeClickable;
import static org.openqa.selenium.support.ui.ExpectedConditions.numberOfElementsToBe;
import static org.openqa.selenium.support.ui.ExpectedConditions.textMatches;
import static org.tamberlane.admin.TestApi.campaign;

import java.io.File;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.support.ui.WebDriverWait;
import org.tamberlane.node.config.Role;
import org.tamberlane.status.NodeReport;
import org.tamberlane.status.StatusFrame;
import org.tamberlane.status.Traffic;

/** The console in headless Chromium. */
class ConsoleTest extends ApiTest {
    private static final File DRIVER = new File("/usr/bin/chromedriver");
    private static final String MARKUP = "<b id=markup>Brand</b>";

    private ChromeDriver browser;
    private WebDriverWait wait;

    @Test
    void aManagerSignsInFindsACampaignAndChangesIt() {
        assumeTrue(DRIVER.canExecute(), "the console's test needs Chromium: apt-get install chromium-driver");
        api.bulk("POST", "", TestApi.lines(IntStream.range(0, 120).mapToObj(i -> campaign("c" + i))));
        api.put(campaign("sale").put("advertiser", MARKUP));
        var traffic = new Traffic(1_200, 300, 9, Map.of("no_money", 900L), new TreeMap<>(Map.of(2_000L, 1_200L)));
        api.api.hear(
                new StatusFrame(List.of(new NodeReport("east-1", Role.BIDDER, "east", List.of(), traffic)), List.of()));
        api.api.tick();
        browser = new ChromeDriver(
                new ChromeDriverService.Builder().usingDriverExecutable(DRIVER).build(),
                new ChromeOptions()
                        .addArguments(
                                "--headless", "--no-sandbox", "--disable-dev-shm-usage", "--window-size=1400,900"));
        wait = new WebDriverWait(browser, Duration.ofSeconds(60), Duration.ofMillis(50));
        try {
            signIn();
            findTheCampaign();
            changeIt();
            aReaderChangesNothing();
        } finally {
            browser.quit();
        }
    }

    private void signIn() {
        browser.get(api.uri("/").toString());
        control("#token").sendKeys("wrong", Keys.ENTER);
        awaitText("#trouble", "not one of the fleet's admin tokens");
        control("#token").sendKeys(TestApi.token("write"), Keys.ENTER);
        awaitText(".region", "1,200");
        awaitText(".region", "No money\n75.0%");
    }

    private void findTheCampaign() {
        control("#nav-campaigns").click();
        awaitText("main", "1 to 50 of 121");
        control("#search").sendKeys("brand");
        wait.until(numberOfElementsToBe(By.cssSelector("tbody tr"), 1));
        awaitText("tbody", MARKUP);
        wait.ignoring(StaleElementReferenceException.class).until(_ -> {
            control("tbody a").click();
            return true;
        });
        awaitText(".money", "Free\n$100.00");
        awaitText(".verdict", "No request has matched");
        assertThat(browser.findElements(By.id("markup"))).isEmpty();
    }

    private void changeIt() {
        typeBudget("40");
        api.patch("sale", "{\"daily_budget\": 70}");
        control("#budget").sendKeys(Keys.ENTER);
        awaitText("#outcome", "someone else changed this campaign");
        awaitText(".money", "Free\n$70.00");
        wait.until(_ -> "70.00".equals(control("#budget").getDomProperty("value")));

        typeBudget("40" + Keys.ENTER);
        awaitText("#outcome", "The budget is saved.");
        control("#pause").click();
        awaitText(".verdict", "It is paused.");
        var stored = api.get("/v1/campaigns/sale");
        assertThat(List.of(stored.text("daily_budget"), stored.text("status"))).containsExactly("40.00", "paused");
    }

    private void aReaderChangesNothing() {
        browser.get(api.uri("/#token=" + TestApi.token("read")).toString());
        awaitText("main h1", "Fleet");
        assertThat(browser.getCurrentUrl()).doesNotContain("token");
        browser.get(api.uri("/#/campaigns/sale").toString());
        control("#pause").click();
        awaitText("#outcome", "has the read role");
        assertThat(api.get("/v1/campaigns/sale").text("status")).isEqualTo("paused");
    }

    private void typeBudget(String keys) {
        control("#budget").sendKeys(Keys.chord(Keys.CONTROL, "a"), keys);
    }

    private WebElement control(String selector) {
        return wait.until(elementToBeClickable(By.cssSelector(selector)));
    }

    private void awaitText(String selector, String text) {
        wait.until(textMatches(By.cssSelector(selector), Pattern.compile(Pattern.quote(text))));
    }
}
