package org.tamberlane.bidder.settings;

import static java.util.stream.Collectors.toUnmodifiableMap;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.privacy.PrivacyTerms;
import org.tamberlane.node.config.ExchangeConfig;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Secret;

/** What a bidder needs to give a browser its id, to tell exchanges of it, and to add it to audiences. */
public record CookieSettings(
        PrivacyTerms privacy,
        @Nullable String domain,
        Map<String, String> syncUrlsByExchange,
        @Nullable Secret userKey) {
    public static final CookieSettings DEFAULT = new CookieSettings(PrivacyTerms.DEFAULT, null, Map.of());

    public CookieSettings(PrivacyTerms privacy, @Nullable String domain, Map<String, String> syncUrlsByExchange) {
        this(privacy, domain, syncUrlsByExchange, null);
    }

    static CookieSettings of(FleetConfig fleet) {
        return new CookieSettings(
                new PrivacyTerms(fleet.tcfVendorId(), false),
                fleet.cookieDomain(),
                fleet.exchanges().stream()
                        .filter(exchange -> exchange.users().syncUrl() != null)
                        .collect(toUnmodifiableMap(
                                ExchangeConfig::name,
                                exchange ->
                                        Objects.requireNonNull(exchange.users().syncUrl()))),
                fleet.userKey());
    }
}
