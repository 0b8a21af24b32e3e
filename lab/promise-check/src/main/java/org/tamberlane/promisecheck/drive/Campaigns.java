package org.tamberlane.promisecheck.drive;

import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.tamberlane.promisecheck.history.Dollars;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Campaign;

/** The run's campaigns. Each targets a site of its own, so a request names the one campaign that may bid. */
public final class Campaigns {
    static final int BULK_GROUP_SIZE = 30;
    private static final long PLENTY = 100_000_000_000_000L;
    private final List<Campaign> byShareOfTraffic = new ArrayList<>();
    private final StringBuilder jsonLines = new StringBuilder();
    private final RandomGenerator random;
    private final History history;

    public Campaigns(RandomGenerator random, History history) {
        this.random = random;
        this.history = history;
        for (int i = 0; i < 6; i++) {
            add("daily-" + i, 8, random.nextInt(3, 400), false, "daily_budget");
            add("total-" + i, 8, random.nextInt(3, 400), false, "total_budget");
            add("winner-" + i, 8, random.nextInt(1000, 5000), true, i % 2 == 0 ? "daily_budget" : "total_budget");
        }
        for (int i = 0; i < Faults.Fault.values().length; i++) {
            for (String cut : List.of("pause-", "cut-daily-", "cut-total-")) {
                add(cut + i, 4, 0, false, "daily_budget");
            }
        }
        for (int i = 0; i < 2 * BULK_GROUP_SIZE; i++) {
            add("bulk-" + i, 1, 0, false, "daily_budget");
        }
        add("roomy", 30, 0, false, "daily_budget");
        add("even", 10, 0, false, "daily_budget");
    }

    public String jsonLines() {
        return jsonLines.toString();
    }

    Campaign draw(RandomGenerator generator) {
        return byShareOfTraffic.get(generator.nextInt(byShareOfTraffic.size()));
    }

    /** A budget of 0 bids stands for one that never runs out. */
    private void add(String id, int share, int budgetInBids, boolean alwaysWins, String tightField) {
        long cost = random.nextLong(500_000, 9_000_000);
        long budget = budgetInBids == 0 ? PLENTY : budgetInBids * cost + random.nextLong(cost);
        var campaign = new Campaign(id, cost, budget, alwaysWins);
        history.campaigns().put(id, campaign);
        for (int i = 0; i < share; i++) {
            byShareOfTraffic.add(campaign);
        }
        String budgets = "\"%s\":\"%s\"".formatted(tightField, Dollars.write(budget))
                + (tightField.equals("total_budget") ? ",\"daily_budget\":\"100000\"" : "");
        jsonLines.append("""
                {"id":"%s","advertiser":"acme",%s,"bid_cpm":"%s","pacing":"%s","time_zone":"%s",\
                "targeting":{"properties":["%s.example"]},"creatives":[{"id":"c","type":"banner",\
                "sizes":["300x250"],"markup":"<b>ad</b>","domain":"acme.example"}]}
                """.formatted(
                        id, budgets, Dollars.cpmOfCost(cost), id.equals("even") ? "even" : "asap", zoneNearNoon(), id));
    }

    private static String zoneNearNoon() {
        return "Etc/GMT%+d".formatted(ZonedDateTime.now(ZoneOffset.UTC).getHour() - 12);
    }
}
