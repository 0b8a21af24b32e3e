package org.tamberlane.promisecheck.drive;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tamberlane.promisecheck.history.Dollars;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Campaign;
import org.tamberlane.promisecheck.history.Scenario;

/** The run's campaigns. Each targets a site of its own, so a request names the one campaign that may bid. */
public final class Campaigns {
    static final int BULK_GROUP_SIZE = 30;
    static final String ROOMY = "roomy";
    /** Every bid of a campaign with this prefix is won, and billed after its money has lapsed. */
    static final String BILLED_LATE = "late-";

    /** Every bid of a campaign with this prefix is won, and notified at zero before its full price. */
    static final String ZERO_FIRST = "zero-";

    private static final Set<Fault> WITH_NEW_CAMPAIGNS =
            Set.of(Fault.PAUSE_OF_UNKNOWN_CAMPAIGN, Fault.BRIEFLY_LONG_WINDOW);
    /** Enough that each shard is likely to get one. */
    static final int NEW_PER_FAULT = 4;

    private static final long PLENTY = 100_000_000_000_000L;
    private final List<Campaign> byShareOfTraffic = new ArrayList<>();
    private final Map<String, String> jsonById = new LinkedHashMap<>();
    private final RandomGenerator random;
    private final History history;
    private final String zone;
    private final boolean withFees;
    private final Instant flightEnd = Instant.now().plus(Duration.ofDays(30)).truncatedTo(ChronoUnit.SECONDS);

    public Campaigns(RandomGenerator random, History history, String zone, boolean withFees) {
        this.withFees = withFees;
        this.zone = zone;
        int winnerBids = history.scenario() == Scenario.DAYS ? 100 : 400;
        this.random = random;
        this.history = history;
        for (int i = 0; i < 6; i++) {
            add("daily-" + i, 8, random.nextInt(3, 400), false, "daily_budget");
            add("total-" + i, 8, random.nextInt(3, 400), false, "total_budget");
            add(
                    "winner-" + i,
                    8,
                    random.nextInt(winnerBids, 5 * winnerBids),
                    true,
                    i % 2 == 0 ? "daily_budget" : "total_budget");
        }
        for (Fault fault : Fault.of(history.scenario())) {
            add("pause-" + fault.ordinal(), 4, 0, false, "daily_budget");
            add("cut-daily-" + fault.ordinal(), 4, 0, false, "daily_budget");
            add("cut-total-" + fault.ordinal(), 4, 0, false, "total_budget");
            add("price-" + fault.ordinal(), 2, 0, false, "daily_budget");
            newDuring(fault).forEach(id -> add(id, 2, 0, false, "daily_budget"));
        }
        if (history.scenario() == Scenario.LINKS) {
            for (int i = 0; i < 4; i++) {
                add(BILLED_LATE + i, 4, random.nextInt(20, 60), false, i % 2 == 0 ? "daily_budget" : "total_budget");
            }
        }
        for (int i = 0; i < 2 * BULK_GROUP_SIZE; i++) {
            add("bulk-" + i, 1, 0, false, "daily_budget");
        }
        add(ROOMY, 30, 0, false, "daily_budget");
        add("even", 10, 0, false, "daily_budget");
        add(ZERO_FIRST + "daily", 4, random.nextInt(100, 600), false, "daily_budget");
        add(ZERO_FIRST + "total", 4, random.nextInt(600, 1500), false, "total_budget");
        if (history.scenario() == Scenario.CRASHES) {
            add(History.MIXED_WINDOWS + "daily", 4, random.nextInt(100, 600), false, "daily_budget");
            add(History.MIXED_WINDOWS + "total", 4, random.nextInt(600, 1500), false, "total_budget");
            Fault.of(Scenario.CRASHES)
                    .forEach(fault -> add(History.MIXED_WINDOWS + fault.ordinal(), 2, 0, false, "daily_budget"));
        }
        define(History.FLOODED, "\"daily_budget\":\"100000\"", 10_000);
        for (int i = 0; history.scenario() == Scenario.CONVERSIONS && i < NEW_PER_FAULT; i++) {
            define(History.VISITED + i, "\"daily_budget\":\"100000\"", 10_000);
            jsonById.computeIfPresent(
                    History.VISITED + i,
                    (_, json) -> json.replace(
                            "<b>ad</b>\"",
                            "${TAMBERLANE_CLICK_URL}\",\"click_url\":\"https://acme.example/${TAMBERLANE_CLICK_ID}\""));
        }
    }

    /** The campaigns that exist from the start. */
    public String jsonLines() {
        return jsonLines(
                jsonById.keySet().stream().filter(id -> !id.startsWith("new-")).toList());
    }

    String jsonLines(List<String> ids) {
        return ids.stream().map(jsonById::get).collect(Collectors.joining());
    }

    /** The campaigns that get requests from the start, and are created only during this fault. */
    static List<String> newDuring(Fault fault) {
        return IntStream.range(0, WITH_NEW_CAMPAIGNS.contains(fault) ? NEW_PER_FAULT : 0)
                .mapToObj(i -> "new-" + fault.ordinal() + "-" + i)
                .toList();
    }

    Campaign draw(RandomGenerator generator) {
        return byShareOfTraffic.get(generator.nextInt(byShareOfTraffic.size()));
    }

    /** A budget of 0 bids stands for one that never runs out. */
    private void add(String id, int share, int budgetInBids, boolean alwaysWins, String tightField) {
        long cost = random.nextLong(500_000, 9_000_000);
        long basisPoints = withFees ? random.nextLong(10_000) : 0;
        long perImpression = withFees ? 100 * random.nextLong(20_000) : 0;
        long gross = new Campaign(id, cost, 0, false, false, basisPoints, perImpression).gross(cost);
        long budget = budgetInBids == 0 ? PLENTY : budgetInBids * gross + random.nextLong(cost);
        var campaign = new Campaign(
                id, cost, budget, tightField.equals("daily_budget"), alwaysWins, basisPoints, perImpression);
        history.campaigns().put(id, campaign);
        for (int i = 0; i < share; i++) {
            byShareOfTraffic.add(campaign);
        }
        String budgets = "\"%s\":\"%s\"".formatted(tightField, Dollars.write(budget))
                + (tightField.equals("total_budget") ? ",\"daily_budget\":\"100000\"" : "");
        String fees = ",\"fee_percent\":%d.%02d,\"fee_cpm\":\"%s\""
                .formatted(basisPoints / 100, basisPoints % 100, Dollars.cpmOfCost(perImpression));
        define(id, withFees ? budgets + fees : budgets, cost);
    }

    private void define(String id, String budgets, long cost) {
        jsonById.put(id, """
                {"id":"%s","advertiser":"acme",%s,"bid_cpm":"%s","pacing":"%s","time_zone":"%s","end_time":"%s",\
                "targeting":{"properties":["%s.example"]},"creatives":[{"id":"c","type":"banner",\
                "sizes":["300x250"],"markup":"<b>ad</b>","domain":"acme.example"}]}
                """.formatted(
                id, budgets, Dollars.cpmOfCost(cost), id.equals("even") ? "even" : "asap", zone, flightEnd, id));
    }
}
