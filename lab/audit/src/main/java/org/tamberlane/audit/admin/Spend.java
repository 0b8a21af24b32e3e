package org.tamberlane.audit.admin;

import com.fasterxml.jackson.databind.JsonNode;

/** What the ledger says of one campaign's day, in nano-dollars. */
public record Spend(
        String campaign,
        String day,
        long budget,
        long limit,
        long charged,
        long held,
        long writtenOff,
        long writtenOffAsLate,
        long wins,
        long heldLong,
        long chargedEarlier,
        long fees) {
    public Spend(
            String campaign,
            String day,
            long budget,
            long limit,
            long charged,
            long held,
            long writtenOff,
            long writtenOffAsLate,
            long wins,
            long heldLong,
            long chargedEarlier) {
        this(
                campaign,
                day,
                budget,
                limit,
                charged,
                held,
                writtenOff,
                writtenOffAsLate,
                wins,
                heldLong,
                chargedEarlier,
                0);
    }

    /** What its own bids' wins were charged. The rest is for those of earlier, final days. */
    public long ownCharged() {
        return charged - chargedEarlier;
    }

    public static Spend from(JsonNode json) {
        return new Spend(
                json.required("campaign").asText(),
                json.required("day").asText(),
                Dollars.nanoUsd(json.required("budget")),
                Dollars.nanoUsd(json.required("limit")),
                Dollars.nanoUsd(json.required("charged")),
                Dollars.nanoUsd(json.required("held")),
                Dollars.nanoUsd(json.required("written_off")),
                Dollars.nanoUsd(json.required("written_off_after_loss"))
                        + Dollars.nanoUsd(json.required("written_off_after_window"))
                        + (json.has("written_off_restore") ? Dollars.nanoUsd(json.get("written_off_restore")) : 0),
                json.required("wins").asLong(),
                json.has("held_long") ? Dollars.nanoUsd(json.get("held_long")) : 0,
                json.has("charged_earlier") ? Dollars.nanoUsd(json.get("charged_earlier")) : 0,
                json.has("fees") ? Dollars.nanoUsd(json.get("fees")) : 0);
    }

    public CampaignDay campaignDay() {
        return new CampaignDay(campaign, day);
    }
}
