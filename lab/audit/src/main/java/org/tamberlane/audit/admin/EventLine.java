package org.tamberlane.audit.admin;

import com.fasterxml.jackson.databind.JsonNode;

/** One click or conversion, as the ledger lists it. */
public record EventLine(boolean isClick, String bidId, String campaign, String creative, long valueNanoUsd) {
    static EventLine from(JsonNode json) {
        return new EventLine(
                json.required("event").asText().equals("click"),
                json.required("bid_id").asText(),
                json.required("campaign").asText(),
                json.required("creative").asText(),
                Dollars.nanoUsd(json.required("value")));
    }
}
