package org.tamberlane.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.openqa.selenium.support.ui.ExpectedConditions.numberOfElementsToBe;
import static org.tamberlane.admin.TestApi.START;
import static org.tamberlane.admin.TestApi.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.support.ui.ExpectedConditions;
import org.openqa.selenium.support.ui.WebDriverWait;
import org.tamberlane.admin.shard.UnavailableException;

@Tag("slow")
class ConsoleTest extends BrowserTest {
    private static final String EAST = ".region:last-child";
    private static final String WEST = ".region:first-child";

    @Test
    void aStreamOfPricesKeepsOutNeitherResumeNorABudget() {
        api.patch("sale", "{\"status\": \"paused\"}");
        open("write", "campaigns/sale");
        var isOther = new AtomicBoolean();
        var cents = new AtomicInteger(10);
        api.shardOf("sale").beforeSubmit = _ -> {
            if (isOther.compareAndSet(false, true)) {
                api.patch("sale", "{\"bid_cpm\": 1." + cents.incrementAndGet() + "}");
                isOther.set(false);
            }
        };

        control("#pause").click();
        awaitText("#outcome", "Resumed.");
        typeBudget("10" + Keys.ENTER);
        awaitText("#outcome", "The budget is saved.");

        assertThat(stored()).isEqualTo("10.00 active");
    }

    @Test
    void aManagerSignsInFindsACampaignAndChangesIt() {
        api.bulk("POST", "", TestApi.lines(IntStream.range(0, 120).mapToObj(i -> campaign("c" + i))));
        browser.get(api.uri("/").toString());
        control("#token").sendKeys("wrong", Keys.ENTER);
        awaitText("#trouble", "not one of the fleet's admin tokens");
        assertThat(text("body")).doesNotContain("Sign out", "Campaigns");
        control("#token").sendKeys(TestApi.token("write"), Keys.ENTER);
        awaitText(".region", "1,200");
        awaitText(".region", "No money\n75.0%");
        assertThat(text("body")).contains("Healthy", "Live").doesNotContain("Sign in", "stopped", "admin token");

        control("#nav-campaigns").click();
        awaitText("main", "1 to 50 of 121");
        control("#search").sendKeys("brand");
        wait.until(numberOfElementsToBe(By.cssSelector("tbody tr"), 1));
        awaitText("tbody", MARKUP);
        click("tbody a");
        awaitText(".money", "Free\n$100.00");
        awaitText(".verdict", "No sampled request has matched");
        assertThat(browser.findElements(By.id("markup"))).isEmpty();
        assertThat(text("body")).doesNotContain("Sign in");

        api.setWallTime(START.plus(Duration.ofHours(1)));
        awaitText(".shortfall", "it is heading for $0.00 of $100.00 today");

        typeBudget("40" + Keys.ENTER);
        awaitText("#outcome", "The budget is saved.");
        control("#pause").click();
        awaitText(".verdict", "It is paused.");
        assertThat(stored()).isEqualTo("40.00 paused");
    }

    @Test
    void anEditGoesToAnotherNodeIfThisOneIsCutOff(@TempDir Path dir) throws IOException {
        try (var nodes = new TestPair(dir)) {
            nodes.first.put(campaign("sale"));
            nodes.second.put(campaign("sale"));
            nodes.cutOffFirst();
            browser.get(nodes.first.uri("/#token=" + TestApi.token("write")).toString());
            awaitText("main h1", "Fleet");
            browser.get(nodes.first.uri("/#/campaigns/sale").toString());
            control("#pause").click();
            awaitText("#outcome", "Paused.");
            assertThat(nodes.second.get("/v1/campaigns/sale").text("status")).isEqualTo("paused");
        }
    }

    @ParameterizedTest
    @CsvSource({"true, 127.0.0.1", "false, 127.0.0.1", "true, localhost"})
    void aPauseWaitsNeitherForAHungNodeNorForItsReads(boolean hung, String host, @TempDir Path dir) throws IOException {
        var reads = new CompletableFuture<Boolean>();
        try (var nodes = new TestPair(dir)) {
            nodes.first.put(campaign("sale"));
            nodes.second.put(campaign("sale"));
            String console = "http://" + host + ":" + nodes.first.uri("/").getPort();
            browser.get(console + "/#token=" + TestApi.token("write"));
            awaitText("main h1", "Fleet");
            browser.get(console + "/#/campaigns/sale");
            WebElement pause = control("#pause");
            var reading = new CompletableFuture<Boolean>();
            nodes.first.shardOf("sale").beforeCatchUp = () -> {
                reading.complete(true);
                reads.join();
            };
            reading.join();
            nodes.cutOffFirst();
            nodes.first.awake = hung ? reads : nodes.first.awake;

            pause.click();

            // The first node's calls never end, and the browser would wait 20 s or more for them.
            new WebDriverWait(browser, Duration.ofSeconds(15))
                    .until(_ -> text("#outcome").equals("Paused."));
            assertThat(nodes.second.get("/v1/campaigns/sale").text("status")).isEqualTo("paused");
        } finally {
            reads.complete(true);
        }
    }

    @Test
    void aNodeThatDoesNotKnowTheTokenEndsNoPauseThatAnotherHas(@TempDir Path dir) throws IOException {
        try (var nodes = new TestPair(dir)) {
            nodes.first.put(campaign("sale"));
            browser.get(nodes.first.uri("/#token=" + TestApi.token("write")).toString());
            awaitText("main h1", "Fleet");
            browser.get(nodes.first.uri("/#/campaigns/sale").toString());
            WebElement pause = control("#pause");
            nodes.changeFleetOf(nodes.second, "- {name: manager, role: write, file: write}", "");
            var slow = new CompletableFuture<Boolean>();
            nodes.first.shardOf("sale").beforeSubmit = _ -> slow.join();
            try {
                pause.click();
                awaitText("#outcome", "Not confirmed yet");
            } finally {
                slow.complete(true);
            }

            awaitText("#outcome", "Paused.");
        }
    }

    @Test
    void typingOverASelectedBudgetDoesNotOverwriteAnotherTabsCut() {
        open("write", "campaigns/sale");
        typeBudget("");
        api.patch("sale", "{\"daily_budget\": 12}");
        awaitText(".money", "Free\n$12.00");

        new Actions(browser).sendKeys("30", Keys.ENTER).perform();

        awaitText("#outcome", "changed this campaign's budget to $12.00 while you typed 30.");
        assertThat(stored()).isEqualTo("12.00 active");
    }

    @Test
    void anotherTabsCutIsNeitherWrittenUnderTheCursorNorOverwrittenByOneDigit() {
        open("write", "campaigns/sale");
        typeBudget("");
        new Actions(browser).sendKeys(Keys.HOME, Keys.ARROW_RIGHT).perform();
        api.patch("sale", "{\"daily_budget\": 12}");
        awaitText("#outcome", "changed to $12.00");

        new Actions(browser).sendKeys(Keys.BACK_SPACE, "2", Keys.ENTER).perform();

        awaitText("#outcome", "changed this campaign's budget to $12.00 while you typed 200.00.");
        assertThat(stored()).isEqualTo("12.00 active");
    }

    @ParameterizedTest
    @ValueSource(strings = {"active", "paused"})
    void anOldPageDoesNotReviveAnArchivedCampaign(String shown) {
        api.patch("sale", "{\"status\": \"" + shown + "\"}");
        open("write", "campaigns/sale");
        WebElement button = control("#pause");

        whileThePageIsOld(() -> {
            api.patch("sale", "{\"status\": \"archived\"}");
            button.click();
            awaitText("#outcome", "Not saved: someone else has archived this campaign.");
        });

        assertThat(stored()).isEqualTo("100.00 archived");
    }

    @ParameterizedTest
    @CsvSource({"active, paused, Paused.", "paused, active, Resumed."})
    void anOldPageStillPausesAndResumesAfterOtherEdits(String shown, String wanted, String said) {
        api.patch("sale", "{\"status\": \"" + shown + "\"}");
        open("write", "campaigns/sale");
        WebElement button = control("#pause");

        whileThePageIsOld(() -> {
            api.patch("sale", "{\"daily_budget\": 7}");
            button.click();
            awaitText("#outcome", said);
        });

        assertThat(stored()).isEqualTo("7.00 " + wanted);
    }

    @Test
    void aSaveThatFailsAfterTheUserHasMovedOnIsReportedUntilDismissed() {
        open("write", "campaigns/sale");
        var movedOn = new CompletableFuture<Boolean>();
        api.shardOf("sale").beforeSubmit = _ -> {
            movedOn.join();
            throw new UnavailableException("there is no majority");
        };
        try {
            typeBudget("10" + Keys.ENTER);
            control("#nav-campaigns").click();
            awaitText("main h1", "Campaigns");
        } finally {
            movedOn.complete(true);
        }

        awaitText("#notices", "sale: It may not have been saved: there is no majority");
        control("#nav-fleet").click();
        awaitText("main h1", "Fleet");
        control("#notices button").click();
        wait.until(_ -> !text("body").contains("saved"));
    }

    @Test
    void aNodeThatRefusedIsAskedAgainWhileAnotherHangs(@TempDir Path dir) throws IOException {
        try (var nodes = new TestPair(dir)) {
            nodes.first.put(campaign("sale"));
            browser.get(nodes.first.uri("/#token=" + TestApi.token("write")).toString());
            awaitText("main h1", "Fleet");
            browser.get(nodes.first.uri("/#/campaigns/sale").toString());
            WebElement pause = control("#pause");
            nodes.second.awake = new CompletableFuture<>();
            nodes.cutOffFirst();
            pause.click();
            awaitText("#outcome", "Not confirmed yet");

            nodes.first.shardOf("sale").beforeSubmit = _ -> {};

            awaitText("#outcome", "Paused.");
            assertThat(nodes.first.get("/v1/campaigns/sale").text("status")).isEqualTo("paused");
        }
    }

    @Test
    void aClickThatIsHeldUpDoesNotUndoLaterOnes() {
        api.patch("sale", "{\"status\": \"paused\"}");
        open("write", "campaigns/sale");
        WebElement resume = control("#pause");
        MemoryShard shard = api.shardOf("sale");
        var held = new CompletableFuture<Boolean>();
        var awake = new CompletableFuture<Boolean>();
        shard.beforeSubmit = _ -> {
            shard.beforeSubmit = _ -> {};
            held.complete(true);
            awake.join();
        };
        try {
            resume.click();
            held.join();
            browser.navigate().refresh();
            control("#pause").click();
            awaitText("#outcome", "Resumed.");
            control("#pause").click();
            awaitText("#outcome", "Paused.");
        } finally {
            awake.complete(true);
        }

        wait.until(_ -> shard.held.isEmpty());
        assertThat(stored()).isEqualTo("100.00 paused");
    }

    @Test
    void aResumeThatIsRefusedIsNotSentAgainOverALaterPause() {
        api.patch("sale", "{\"status\": \"paused\"}");
        open("write", "campaigns/sale");
        WebElement resume = control("#pause");
        var edits = new AtomicInteger();
        var letThrough = new CompletableFuture<Boolean>();
        api.serve("/v1/campaigns/sale", request -> {
            if (request.method().equals("PATCH") && edits.incrementAndGet() == 1) {
                letThrough.join();
            }
            api.api.handle(request);
        });
        try {
            resume.click();
            wait.until(_ -> edits.get() == 1);
            control("#nav-campaigns").click();
            click("tbody a");
            control("#pause").click();
            awaitText("#outcome", "Resumed.");
            control("#pause").click();
            awaitText("#outcome", "Paused.");
        } finally {
            letThrough.complete(true);
        }

        wait.until(_ -> text("#notices").matches("(?s).*(Not saved|Resumed).*"));
        assertThat(stored()).isEqualTo("100.00 paused");
        assertThat(edits).hasValue(3);

        control("#sign-out").click();
        wait.until(_ -> !text("body").contains("sale"));
    }

    @Test
    void anOldPageDoesNotResumeOverAPauseThatChangedNothing() {
        api.patch("sale", "{\"status\": \"paused\"}");
        open("write", "campaigns/sale");
        WebElement resume = control("#pause");
        api.shardOf("sale").beforeSubmit = _ -> {
            api.shardOf("sale").beforeSubmit = _ -> {};
            api.patch("sale", "{\"status\": \"paused\"}");
        };

        resume.click();

        awaitText("#outcome", "Not saved: this campaign was edited after");
        assertThat(stored()).isEqualTo("100.00 paused");
    }

    @Test
    void aSteepRaiseAndAnArchivedCampaignAreAskedAbout() {
        api.patch("sale", "{\"status\": \"archived\"}");
        open("write", "campaigns/sale");

        control("#pause").click();
        wait.until(ExpectedConditions.alertIsPresent()).dismiss();
        typeBudget("100000" + Keys.ENTER);
        wait.until(ExpectedConditions.alertIsPresent()).dismiss();
        awaitText("#outcome", "Not saved");
        assertThat(stored()).isEqualTo("100.00 archived");

        control("#save").click();
        wait.until(ExpectedConditions.alertIsPresent()).accept();
        awaitText("#outcome", "The budget is saved.");
        assertThat(stored()).isEqualTo("100000.00 archived");
    }

    @Test
    void aMistypedSiteIsNotBlamedOnEarlierAuctions() {
        fleet.match("sale", 0, 50);
        open("read", "campaigns/sale");
        awaitText(".verdict", "campaigns that bid more");

        api.patch("sale", "{\"bid_cpm\": 9, \"targeting\": {\"properties\": [\"exmaple.com\"]}}");
        fleet.match("sale", 0, 50);
        fleet.pass(104);

        awaitText(".verdict", "No sampled request has matched");
    }

    @Test
    void anAsapCampaignDoesNotBlamePacing() {
        api.patch("sale", "{\"pacing\": \"asap\"}");
        api.match("sale", 0, 0, 50);
        fleet.pass(1);
        open("read", "campaigns/sale");

        awaitText(".verdict", "the wait for money to reach the bidders");
        assertThat(text(".funnel")).contains("Waiting for money").doesNotContain("Paced");
    }

    @Test
    void aRegionWhoseUnreadyBidderBidsIsNotSaidToMakeNoBids() {
        fleet.bidderProblems = List.of("it is warming up");
        fleet.pass(2);
        open("read", "");

        awaitText(WEST, "Degraded");
    }

    @Test
    void writeOffsAndMoneyPastACutAreExplained() {
        var wins = new TestWins(api);
        wins.add("sale", "one", 2_000_000);
        wins.add("sale", "one", 500_000_000);
        api.patch("sale", "{\"daily_budget\": 0.001}");
        open("read", "campaigns/sale");

        awaitText(".money", "$0.0035 more than the budget");
        assertThat(text(".money")).contains("$0.4975 of today's wins were written off");
    }

    @Test
    void theListKeepsItsFocusAndItsSearch() {
        open("read", "campaigns");
        control("#search").sendKeys("sale");
        awaitText("#scope", "Only the campaign");
        browser.executeScript("document.querySelector('tbody a').focus()");

        api.patch("sale", "{\"daily_budget\": 7}");
        awaitText("tbody", "$7.00");
        assertThat(browser.switchTo().activeElement().getText()).isEqualTo("sale");

        browser.navigate().refresh();
        awaitText("#scope", "Only the campaign");
    }

    @Test
    void noPageScrollsSidewaysOnAPhone() {
        api.put(campaign("long").put("advertiser", "x".repeat(100))).expect(201);
        browser.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", 360, "height", 740, "deviceScaleFactor", 1, "mobile", false));
        try {
            open("write", "");
            Map.of("", "Nodes", "campaigns", "long", "campaigns/long", "Funnel").forEach((page, content) -> {
                browser.get(api.uri("/#/") + page);
                awaitText("main", content);
                assertThat((Long) browser.executeScript("return document.documentElement.scrollWidth"))
                        .as(page)
                        .isLessThanOrEqualTo(360);
            });
        } finally {
            browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
        }
    }

    @Test
    void aConfirmationGoesOnceItIsNoLongerTrue() {
        fleet.match("sale", 50, 0);
        open("write", "campaigns/sale");
        awaitText(".verdict", "It is bidding.");
        control("#pause").click();
        awaitText("#outcome", "Paused.");
        assertThat(text("main")).doesNotContain("It is bidding.");
        api.patch("sale", "{\"status\": \"active\"}");
        awaitText("#pause", "Pause");
        assertThat(text("main")).doesNotContain("Paused.");

        typeBudget("40" + Keys.ENTER);
        awaitText("#outcome", "The budget is saved.");
        typeBudget("41");
        assertThat(text("main")).doesNotContain("saved");
    }

    @Test
    void anOpenPageShowsThatARestoreLostAPause() {
        byte[] backedUp = api.get("/v1/campaigns/sale").response().body().getBytes(UTF_8);
        open("write", "campaigns/sale");
        control("#pause").click();
        awaitText("#outcome", "Paused.");

        api.serve("/v1/campaigns/sale", request -> {
            if (request.path().endsWith("sale")) {
                request.setAnswerHeader("Content-Type", "application/json");
                try (var out = request.answer(200, backedUp.length)) {
                    out.write(backedUp);
                }
            } else {
                api.api.handle(request);
            }
        });

        awaitText("#pause", "Pause");
        assertThat(text("main")).doesNotContain("Paused.");
    }

    @Test
    void theMoneyAddsUpUnderATotalBudget() {
        api.patch("sale", "{\"total_budget\": 30}");
        open("read", "campaigns/sale");
        awaitText(".money", "Free\n$30.00\nBeyond its total budget\n$70.00");
    }

    @Test
    void aDoubleClickTurnsOnePageAndArchivedBudgetsAreNotAddedUp() {
        api.bulk("POST", "", TestApi.lines(IntStream.range(0, 61).mapToObj(i -> campaign("c" + i))));
        api.patch("sale", "{\"status\": \"archived\"}");
        open("read", "campaigns");
        awaitText("main", "1 to 50 of 62");
        assertThat(text("main")).contains("Daily budgets\n$6,100.00");

        browser.executeScript("""
                const next = [...document.querySelectorAll("button")].find((each) => each.textContent === "Next");
                next.click();
                next.click();""");

        awaitText("main", "51 to 62 of 62");
    }

    @Test
    void anAddressThatIsNoIdSaysSo() {
        open("read", "campaigns/100%");
        awaitText("#trouble", "There is no campaign with the id '100%'");
    }

    @Test
    void aPauseThatNoNodeAnswersIsSaidToBeUnconfirmed() {
        open("write", "campaigns/sale");
        WebElement pause = control("#pause");
        var awake = new CompletableFuture<Boolean>();
        api.awake = awake;
        try {
            pause.click();
            awaitText("#outcome", "Not confirmed yet");
        } finally {
            awake.complete(true);
        }
        awaitText("#outcome", "Paused.");
    }

    @Test
    void aBudgetThatReadsTwoWaysIsNotSaved() {
        open("write", "campaigns/sale");
        typeBudget("1.500" + Keys.ENTER);
        awaitText("#outcome", "saved");
        assertThat(text("#outcome")).startsWith("Not saved");
        assertThat(stored()).isEqualTo("100.00 active");

        typeBudget("1,500" + Keys.ENTER);
        awaitText("#outcome", "no separators");

        typeBudget("$1.5000" + Keys.ENTER);
        awaitText("#outcome", "The budget is saved.");
        assertThat(stored()).isEqualTo("1.50 active");
    }

    @Test
    void anAgencyIsTakenToItsOwnCampaigns() {
        api.put(campaign("ours")).expect(201);
        open("agency", "");
        awaitText("main", "ours");

        assertThat(text("body")).doesNotContain("sale", "Fleet", "limited");
    }

    @Test
    void aReaderChangesNothing() {
        open("read", "campaigns/sale");
        assertThat(browser.getCurrentUrl()).doesNotContain("token");
        awaitText(".money", "Free");

        assertThat(text("main")).doesNotContain("Pause", "Save");
    }

    @Test
    void noNumberOfClicksOnSaveOverwritesAnotherTabsCut() {
        open("write", "campaigns/sale");
        typeBudget("500");
        api.patch("sale", "{\"daily_budget\": 51}");
        doubleClick("#save");
        awaitText("#outcome", "someone else changed this campaign's budget to $51.00");
        new Actions(browser).click().perform();
        control("#budget").sendKeys(Keys.ENTER);
        awaitText(".money", "Free\n$51.00");
        assertThat(control("#budget").getDomProperty("value")).isEqualTo("51.00");
        assertThat(text("#outcome")).startsWith("Not saved");
        assertThat(stored()).isEqualTo("51.00 active");

        typeBudget("500" + Keys.ENTER);
        awaitText("#outcome", "The budget is saved.");
        assertThat(stored()).isEqualTo("500.00 active");
    }

    @Test
    void aDoubleClickPausesAndOnesOwnPauseIsNoConflict() {
        open("write", "campaigns/sale");
        typeBudget("40");
        doubleClick("#pause");
        awaitText(".verdict", "It is paused.");
        assertThat(control("#pause").getText()).isEqualTo("Resume");
        api.patch("sale", "{\"bid_cpm\": 3}");
        doubleClick("#save");
        awaitText("#outcome", "The budget is saved.");
        assertThat(stored()).isEqualTo("40.00 paused");
    }

    @Test
    void aRegionIsHealthyOnlyWhileItCanBid() {
        open("read", "");
        awaitText(WEST, "Healthy");
        fleet.silent.add("west-bidder");
        fleet.pass(700);
        awaitText(WEST, "Not bidding\nNo bidder is reporting.");
        fleet.stop("region", "east");
        awaitText(EAST, "Stopped");
        awaitText("#switches", "Bidding is stopped in east.");
        assertThat(text("main")).doesNotContain("Healthy");
        api.call("PUT", "/v1/bidding", "{\"enabled\": true, \"region\": \"east\"}");
        wait.until(_ -> !text("main").contains("stopped"));
    }

    @Test
    void aCampaignThatTheStopSwitchStoppedSaysSo() {
        fleet.match("sale", 50, 0);
        open("read", "campaigns/sale");
        awaitText(".verdict", "It is bidding.");
        fleet.stop("exchange", "one");
        fleet.pass(6);
        awaitText(".verdict", "It is not bidding: the stop switch has stopped bidding for the exchange one");
    }

    @Test
    void aCutOffNodeShowsTheOtherRegionsAsUnknown() {
        fleet.cutOffTheEast();
        open("read", "");
        awaitText(WEST, "Unknown");
        assertThat(text(WEST)).contains("Requests/s\n?").doesNotContain("silent", "not ready", "None");
        assertThat(text("main")).contains("ledger is cut off", "Requests a second, without west");
    }

    @Test
    void aHungNodeIsNotLiveThoughItsCallsHaveYetToFail() {
        open("read", "");
        awaitText("main", "Live");
        api.awake = new CompletableFuture<>();
        awaitText("#trouble", "No news of the fleet");
        assertThat(text("body")).doesNotContain("Live", "Healthy", "No ledger node");
        api.awake.complete(true);
        awaitText("main", "Live");
        wait.until(_ -> !browser.findElement(By.id("trouble")).isDisplayed());
    }

    @Test
    void anAdvertisersTotalsHoldNoOthers() {
        api.put(campaign("x").put("advertiser", "brand13").put("daily_budget", 7));
        api.put(campaign("y").put("advertiser", "brand131").put("daily_budget", 20));
        open("read", "campaigns");
        control("#search").sendKeys("brand13");
        awaitText("#scope", "Only the advertiser");
        assertThat(text("main")).contains("Daily budgets\n$7.00").doesNotContain("brand131");
        click("#scope button");
        awaitText("main", "Daily budgets\n$27.00");
    }

    /** The page's reads get no answer meanwhile. */
    private void whileThePageIsOld(Runnable steps) {
        var reads = new CompletableFuture<Boolean>();
        api.shardOf("sale").beforeCatchUp = reads::join;
        try {
            steps.run();
        } finally {
            reads.complete(true);
        }
    }

    private String stored() {
        var stored = api.get("/v1/campaigns/sale");
        return stored.text("daily_budget") + " " + stored.text("status");
    }

    private void typeBudget(String keys) {
        control("#budget").sendKeys(Keys.chord(Keys.CONTROL, "a"), keys);
    }

    /** At a person's speed, so that the first click is answered before the second. */
    private void doubleClick(String selector) {
        new Actions(browser)
                .click(control(selector))
                .pause(Duration.ofMillis(200))
                .click()
                .perform();
    }
}
