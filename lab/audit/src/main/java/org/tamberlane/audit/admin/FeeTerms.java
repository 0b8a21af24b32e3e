package org.tamberlane.audit.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;

/** A campaign's fees: hundredths of a percent of the media cost, and nano-dollars for one impression. */
public record FeeTerms(long basisPoints, long perImpression) {
    public static final FeeTerms NONE = new FeeTerms(0, 0);

    static FeeTerms from(JsonNode campaign) {
        return new FeeTerms(
                new BigDecimal(campaign.path("fee_percent").asText("0"))
                        .movePointRight(2)
                        .longValueExact(),
                new BigDecimal(campaign.path("fee_cpm").asText("0"))
                        .movePointRight(6)
                        .longValueExact());
    }

    /** What one impression at this media cost takes of a budget. */
    public long gross(long media) {
        return media + Math.multiplyExact(media, basisPoints) / 10_000 + perImpression;
    }
}
