package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.openqa.selenium.support.ui.ExpectedConditions.elementToBeClickable;
import static org.openqa.selenium.support.ui.ExpectedConditions.textMatches;
import static org.tamberlane.admin.TestApi.campaign;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebDriver;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.support.ui.ExpectedConditions;
import org.openqa.selenium.support.ui.Wait;
import org.openqa.selenium.support.ui.WebDriverWait;

/** The console in headless Chromium. Every assertion is on what a user can see. */
abstract class BrowserTest {
    static final String MARKUP = "<b id=markup>Brand</b>";
    static final File DRIVER = new File("/usr/bin/chromedriver");
    static ChromeDriver browser;

    Wait<WebDriver> wait;
    TestRegions fleet;
    TestApi api;

    @BeforeAll
    static void startBrowser() {
        assumeTrue(DRIVER.canExecute(), "the console's test needs Chromium: apt-get install chromium-driver");
        browser = new ChromeDriver(
                new ChromeDriverService.Builder().usingDriverExecutable(DRIVER).build(),
                new ChromeOptions()
                        .addArguments(
                                "--headless", "--no-sandbox", "--disable-dev-shm-usage", "--window-size=1400,900"));
    }

    @AfterAll
    static void stopBrowser() {
        if (browser != null) {
            browser.quit();
        }
    }

    @BeforeEach
    void start(@TempDir Path dir) throws IOException {
        wait = new WebDriverWait(browser, Duration.ofSeconds(60), Duration.ofMillis(50))
                .ignoring(StaleElementReferenceException.class);
        fleet = new TestRegions(dir);
        api = fleet.api;
        api.put(campaign("sale").put("advertiser", MARKUP));
    }

    @AfterEach
    void stop() {
        browser.get("about:blank");
        api.close();
    }

    void open(String role, String page) {
        browser.get(api.uri("/#token=" + TestApi.token(role)).toString());
        awaitText("main h1", role.equals("agency") ? "Campaigns" : "Fleet");
        browser.get(api.uri("/#/") + page);
    }

    void click(String selector) {
        wait.until(_ -> {
            control(selector).click();
            return true;
        });
    }

    WebElement control(String selector) {
        return wait.until(elementToBeClickable(By.cssSelector(selector)));
    }

    /** Only what is displayed. */
    String text(String selector) {
        return wait.until(_ -> browser.findElement(By.cssSelector(selector)).getText());
    }

    void awaitText(String selector, String text) {
        wait.until(textMatches(By.cssSelector(selector), Pattern.compile(Pattern.quote(text))));
    }

    void accept(String question) {
        var alert = wait.until(ExpectedConditions.alertIsPresent());
        assertThat(alert.getText()).isEqualTo(question);
        alert.accept();
    }

    /** By keyboard. */
    void press(String label) {
        wait.until(_ -> {
            wait.until(elementToBeClickable(By.xpath("//main//*[self::a or self::button][.='" + label + "']")))
                    .sendKeys(Keys.ENTER);
            return true;
        });
    }

    void type(String... namesAndTexts) {
        for (int i = 0; i < namesAndTexts.length; i += 2) {
            control("[name=" + namesAndTexts[i] + "]").sendKeys(Keys.chord(Keys.CONTROL, "a"), namesAndTexts[i + 1]);
        }
    }
}
