package org.tamberlane.auction;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.key.OwnCodes;
import org.tamberlane.auction.notice.PriceFormat;
import org.tamberlane.auction.privacy.PrivacyTerms;

/**
 * How one exchange differs from another in what it sends and expects.
 *
 * @param name what campaigns call it in their targeting
 * @param seat our seat there, or null if it gave us none
 * @param bidExt a JSON object sent as every bid's {@code ext}, or null
 * @param defaultTmaxMillis stands in for a missing {@code tmax}
 * @param finalLosses whether a loss notice rules out a later win, in which case bids carry {@code lurl}
 */
public record ExchangeSettings(
        String name,
        @Nullable String seat,
        @Nullable String bidExt,
        int defaultTmaxMillis,
        boolean finalLosses,
        PriceFormat price,
        PrivacyTerms privacy,
        OwnCodes ownCodes) {
    public static final int DEFAULT_TMAX_MILLIS = 80;

    private static final ObjectMapper JSON = new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    public ExchangeSettings {
        if (defaultTmaxMillis <= 0) {
            throw new IllegalArgumentException("the default tmax must be positive");
        }
        if (bidExt != null) {
            requireObject(bidExt);
        }
    }

    /** An exchange that follows the specification and needs no seat. */
    public static ExchangeSettings standard(String name, boolean finalLosses) {
        return new ExchangeSettings(
                name,
                null,
                null,
                DEFAULT_TMAX_MILLIS,
                finalLosses,
                PriceFormat.STANDARD,
                PrivacyTerms.DEFAULT,
                OwnCodes.NONE);
    }

    public ExchangeSettings withPrivacy(PrivacyTerms terms) {
        return new ExchangeSettings(name, seat, bidExt, defaultTmaxMillis, finalLosses, price, terms, ownCodes);
    }

    public ExchangeSettings withOwnCodes(OwnCodes codes) {
        return new ExchangeSettings(name, seat, bidExt, defaultTmaxMillis, finalLosses, price, privacy, codes);
    }

    private static void requireObject(String bidExt) {
        JsonNode parsed;
        try {
            parsed = JSON.readTree(bidExt);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("the bid ext is not JSON: " + e.getOriginalMessage(), e);
        }
        if (!parsed.isObject()) {
            throw new IllegalArgumentException("the bid ext must be a JSON object");
        }
    }
}
