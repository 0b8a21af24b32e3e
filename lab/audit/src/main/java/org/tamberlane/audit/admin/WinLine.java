package org.tamberlane.audit.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** One line of the ledger's win log, in nano-dollars. */
public record WinLine(
        String bidId,
        String requestId,
        CampaignDay campaignDay,
        String noticeTime,
        long cost,
        long charged,
        long writtenOff,
        List<String> flags,
        String currency,
        boolean changesOnlyBill,
        long fees) {
    public WinLine(
            String bidId,
            String requestId,
            CampaignDay campaignDay,
            String noticeTime,
            long cost,
            long charged,
            long writtenOff,
            List<String> flags) {
        this(bidId, requestId, campaignDay, noticeTime, cost, charged, writtenOff, flags, "USD", false, 0);
    }

    public WinLine(
            String bidId,
            String requestId,
            CampaignDay campaignDay,
            String noticeTime,
            long cost,
            long charged,
            long writtenOff) {
        this(bidId, requestId, campaignDay, noticeTime, cost, charged, writtenOff, List.of());
    }

    /** What it charges beside fees. */
    public long media() {
        return charged - fees;
    }

    public boolean has(String flag) {
        return flags.contains(flag);
    }

    static WinLine from(JsonNode json) {
        return new WinLine(
                json.required("bid_id").asText(),
                json.required("request_id").asText(),
                new CampaignDay(
                        json.required("campaign").asText(), json.required("day").asText()),
                json.required("notice_time").asText(),
                Dollars.nanoUsd(json.required("cost")),
                Dollars.nanoUsd(json.required("charged")),
                Dollars.nanoUsd(json.required("written_off")),
                json.required("flags").valueStream().map(JsonNode::asText).toList(),
                json.path("exchange_currency").asText("USD"),
                isZero(json, "cost") && isZero(json, "charged") && !isZero(json, "exchange_cost"),
                json.has("fees") ? Dollars.nanoUsd(json.get("fees")) : 0);
    }

    private static boolean isZero(JsonNode json, String amount) {
        return json.path(amount).asDouble() == 0;
    }
}
