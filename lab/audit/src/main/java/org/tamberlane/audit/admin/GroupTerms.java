package org.tamberlane.audit.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.stream.Stream;

/**
 * An advertiser or an order as its owner set it up. Money is in nano-dollars, and a budget that it lacks is the largest.
 *
 * @param name as in its path, such as {@code orders/spring}, which no campaign's id can be
 */
public record GroupTerms(String name, boolean active, long dailyBudget, long totalBudget) {
    public static GroupTerms from(JsonNode json) {
        return new GroupTerms(
                (json.has("advertiser") ? "orders/" : "advertisers/")
                        + json.required("id").asText(),
                json.required("status").asText().equals("active"),
                budget(json, "daily_budget"),
                budget(json, "total_budget"));
    }

    /** The names of the groups that a campaign is in, which need have no record. */
    public static Stream<String> namesOver(JsonNode campaign) {
        return Stream.of(
                "orders/" + campaign.path("order").asText(),
                "advertisers/" + campaign.path("advertiser").asText());
    }

    public static boolean isName(String campaignOrGroup) {
        return campaignOrGroup.contains("/");
    }

    private static long budget(JsonNode json, String field) {
        return json.hasNonNull(field) ? Dollars.nanoUsd(json.get(field)) : Long.MAX_VALUE;
    }
}
