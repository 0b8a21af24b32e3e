package org.tamberlane.node.config;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.ExchangeRules;

/**
 * An exchange, which posts to {@code /bid/NAME}.
 *
 * @param keys any one of them admits a request, in the {@code key} query parameter or in {@code keyHeader}
 * @param expectsNotices false if it is to keep all its bids when no wins come
 * @param expectsPrices false if wins without a price are usual, and no cause for an alert
 * @param statesGdpr whether it sends {@code gdpr: 1} wherever the GDPR applies
 * @param bidExt a JSON object, written as the {@code ext} of each bid
 * @param priceMacro written as it is into notice URLs, such as {@code ${AUCTION_PRICE}}
 * @param priceEncryption empty if prices are plain
 * @param verificationMacro written into notice URLs too, for the exchange to mark its scanner's calls
 * @param categoryMap the public categories that each of its own codes stands for
 * @param readyPath where the bid port says whether this bidder is ready
 */
public record ExchangeConfig(
        String name,
        List<Secret> keys,
        String keyHeader,
        Duration networkAllowance,
        Duration defaultTmax,
        boolean finalLosses,
        boolean expectsNotices,
        boolean expectsPrices,
        boolean statesGdpr,
        ExchangeUsers users,
        @Nullable String seat,
        @Nullable String bidExt,
        String priceMacro,
        PriceUnit priceUnit,
        List<PriceEncryption> priceEncryption,
        @Nullable String verificationMacro,
        Map<String, List<String>> categoryMap,
        ExchangeRules rules,
        BillingConfig billing,
        @Nullable String readyPath) {

    /** What the number that replaces the price macro means. */
    public enum PriceUnit {
        /** Dollars for a thousand impressions. */
        CPM,
        /** Millionths of a dollar for a thousand impressions. */
        CPM_MICROS,
        /** Millionths of a dollar for one impression. */
        IMPRESSION_MICROS
    }

    /** The two keys of Google's price encryption, each in web-safe base64. */
    public record PriceEncryption(Secret encryptionKey, Secret integrityKey) {
        /** The pair in use, and the one that is to replace it. Each makes every win URL longer. */
        public static final int MOST_PAIRS = 2;
    }
}
