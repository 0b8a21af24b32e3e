package org.tamberlane.delivery.market;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.pacing.Plan;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Pricing;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.Json;

/** One campaign in a run: its settings and demand, which a case may change, and what became of its matches. */
public final class Line {
    public static final long DOLLAR = 1_000_000_000L;

    public final String kind;
    public long priceNanoUsd;
    public Pricing.Strategy strategy = Pricing.Strategy.FIXED;
    public long budgetNanoUsd;
    public Campaign.Pacing pacing = Campaign.Pacing.ASAP;
    public long totalNanoUsd = 1_000_000_000 * DOLLAR;
    public Instant end = Instant.parse("2100-01-01T00:00:00Z");
    public boolean paused;
    public String zone = "UTC";
    public double matchesPerSecond;
    public double winShare = 0.05;

    /** What a win pays, as a share of its bid. */
    public double priceShare = 1;

    public double meanNoticeMillis = 2_500;

    /** This share of its wins is priced {@link #slowMillis} later than that. */
    public double slowShare;

    public long slowMillis;

    /** Draws a further delay for each win's price and each final loss. */
    public ToLongFunction<SplittableRandom> spreadMillis = _ -> 0;

    /** An exchange, and how it draws a further delay for each notice. */
    public record Exchange(String name, ToLongFunction<SplittableRandom> delayMillis) {}

    /** Each match comes from one of these, by chance. With none, it comes from the default exchange. */
    public List<Exchange> exchanges = List.of();

    /** A slow price comes after a notice of zero, which is not slow. */
    public boolean zeroFirst;

    /** Each lost bid gets a final loss notice, after {@link #lossMillis}. */
    public boolean finalLosses;

    public long lossMillis;

    /** This share of its matches may be shown {@link #delaySeconds} after the bid, and the rest at once. */
    public double delayedShare;

    public int delaySeconds;

    /** The only hour of the week in which it may be shown, or -1 for all. */
    public int hourOfWeek = -1;

    /** The only region in which it matches, or -1 for all. */
    public int region = -1;

    public long matches;
    public long bids;

    /** In {@link Auctions}. */
    public long wins;

    public long referenceBids;
    public long spendNanoUsd;
    public long referenceSpendNanoUsd;
    public final long[] matchesByRegion = new long[Fleet.REGIONS];
    public final long[] bidsByRegion = new long[Fleet.REGIONS];

    /** Bids under each of the first few broker leases, by id. */
    public final long[] bidsByLease = new long[64];

    int number = -1;
    String id = "";
    long version;
    double untilNextMatch;

    @Nullable
    Plan plan;

    long referenceBidsAtStart;

    public Line(String kind, long budgetDollars, long cpmCents, double matchesPerSecond) {
        this.kind = kind;
        this.budgetNanoUsd = budgetDollars * DOLLAR;
        this.priceNanoUsd = cpmCents * 10_000;
        this.matchesPerSecond = matchesPerSecond;
    }

    public int number() {
        return number;
    }

    /** Whether an ad may be shown at this wall time, in UTC. */
    boolean mayShowAt(long wallMillis) {
        return wallMillis < end.toEpochMilli() && (hourOfWeek < 0 || (wallMillis / 3_600_000 + 72) % 168 == hourOfWeek);
    }

    Campaign toCampaign() {
        return CampaignJson.parse("""
                {"id": "%s", "advertiser": "a", "status": "%s", "pacing": "%s", "time_zone": "%s",
                 "daily_budget": "%s", "total_budget": "%s", "end_time": "%s", "bid_cpm": "%s", "bid_strategy": "%s",
                 "targeting": {"hours_of_week": [%s]},
                 "creatives": [{"id": "c", "type": "banner", "sizes": ["300x250"], "markup": "ad", "domain": "a.example"}]}
                """.formatted(
                        id,
                        paused ? "paused" : "active",
                        Json.name(pacing),
                        zone,
                        BigDecimal.valueOf(budgetNanoUsd, 9).toPlainString(),
                        BigDecimal.valueOf(totalNanoUsd, 9).toPlainString(),
                        end,
                        BigDecimal.valueOf(priceNanoUsd, 6).toPlainString(),
                        Json.name(strategy),
                        hourOfWeek < 0 ? "" : hourOfWeek));
    }
}
