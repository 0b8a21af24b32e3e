package org.tamberlane.exchange.campaigns;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.tamberlane.exchange.Json;
import org.tamberlane.exchange.workload.Campaign;

/** Writes a generated campaign as the admin API takes it. */
public final class CampaignLines {

    private CampaignLines() {}

    /** For a campaign that is made now. */
    public static String line(Campaign campaign) {
        return inOrder(campaign, null, 0, false, 0);
    }

    public static String line(Campaign campaign, Instant made) {
        return json(campaign, made) + "\n";
    }

    static String inOrder(
            Campaign campaign, @Nullable String order, int frequencyCap, boolean countsClicks, double feeShare) {
        ObjectNode json = json(campaign, Instant.now().truncatedTo(ChronoUnit.SECONDS));
        if (countsClicks) {
            json.withArrayProperty("creatives").forEach(creative -> countClicks((ObjectNode) creative));
        }
        var ofCampaign = new SplittableRandom(campaign.id().hashCode());
        if (ofCampaign.nextDouble() < feeShare) {
            json.put("fee_percent", decimal(ofCampaign.nextInt(500, 4_000), 2))
                    .put("fee_cpm", decimal(ofCampaign.nextInt(15_000), 4));
        }
        if (frequencyCap > 0) {
            json.putArray("frequency_caps")
                    .addObject()
                    .put("impressions", frequencyCap)
                    .put("per", "24h");
        }
        return (order == null ? json : json.put("order", order)) + "\n";
    }

    /** The ad's link becomes its {@code click_url}, which hands on the click id. */
    private static void countClicks(ObjectNode creative) {
        String markup = creative.required("markup").asText();
        String page = markup.split("\"", 3)[1];
        creative.put("markup", markup.replace(page, "${TAMBERLANE_CLICK_URL}"))
                .put("click_url", page + "&click_id=${TAMBERLANE_CLICK_ID}");
    }

    private static ObjectNode json(Campaign campaign, Instant made) {
        ObjectNode json = Json.MAPPER
                .createObjectNode()
                .put("id", campaign.id())
                .put("advertiser", campaign.advertiser())
                .put("daily_budget", decimal(campaign.dailyBudgetNanoUsd(), 9))
                .put("pacing", campaign.evenPacing() ? "even" : "asap")
                .put("bid_cpm", decimal(campaign.priceNanoUsd(), 6));
        campaign.totalBudgetNanoUsd().ifPresent(nanoUsd -> json.put("total_budget", decimal(nanoUsd, 9)));
        campaign.flight()
                .ifPresent(flight -> json.put(
                                "start_time", made.plus(flight.start()).toString())
                        .put("end_time", made.plus(flight.end()).toString()));
        ObjectNode targeting = json.putObject("targeting");
        putList(targeting, "countries", campaign.countries());
        putList(targeting, "properties", campaign.properties());
        putList(targeting, "blocked_properties", campaign.blockedProperties());
        putList(targeting, "segments", campaign.segments());
        ArrayNode creatives = json.putArray("creatives");
        for (String size : campaign.sizes()) {
            ObjectNode creative = creatives
                    .addObject()
                    .put("id", size)
                    .put("type", "banner")
                    .put("markup", markup(campaign, size))
                    .put("domain", campaign.domain());
            putList(creative, "sizes", List.of(size));
            putList(creative, "categories", List.of(campaign.category()));
        }
        return json;
    }

    private static String markup(Campaign campaign, String size) {
        return """
            <a href="https://%1$s/offers?utm_source=display&utm_campaign=%2$s" target="_blank" rel="noopener">\
            <img src="https://cdn.%1$s/creatives/%2$s/%3$s.png" alt="See the offer" border="0"></a>\
            <img src="https://measure.example/view?c=%2$s" width="1" height="1" style="display:none">""".formatted(campaign.domain(), campaign.id(), size);
    }

    private static void putList(ObjectNode parent, String name, List<String> values) {
        if (!values.isEmpty()) {
            values.forEach(parent.putArray(name)::add);
        }
    }

    private static String decimal(long value, int scale) {
        return BigDecimal.valueOf(value, scale).stripTrailingZeros().toPlainString();
    }
}
