package org.tamberlane.audit.admin;

import com.fasterxml.jackson.databind.JsonNode;

/** What the ledger says of one campaign's day, in nano-dollars. */
public record Spend(
        String campaign, String day, long budget, long limit, long charged, long held, long writtenOff, long wins) {
    public static Spend from(JsonNode json) {
        return new Spend(
                json.required("campaign").asText(),
                json.required("day").asText(),
                Dollars.nanos(json.required("budget")),
                Dollars.nanos(json.required("limit")),
                Dollars.nanos(json.required("charged")),
                Dollars.nanos(json.required("held")),
                Dollars.nanos(json.required("written_off")),
                json.required("wins").asLong());
    }

    public CampaignDay campaignDay() {
        return new CampaignDay(campaign, day);
    }
}
