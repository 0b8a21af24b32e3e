package org.tamberlane.node.config;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/** The defaults that an exchange's {@code profile} gives its other settings. docs/exchange-profiles.md has the source of each. */
final class ExchangeProfiles {
    /** Those under {@code encrypted} hold only beside {@code price_encryption}. */
    private static final String PROFILES = """
            google:
              billing_window: 1h
              bid_feedback: true
              uses_user_id: true
              price_step: 0.01
              click_macro: "%%CLICK_URL_UNESC%%"
              verification_macro: "%%?VERIFICATION:1:0%%"
              encrypted: {price_macro: "%%WINNING_PRICE%%", price_unit: impression_micros}
            xandr:
              billing_window: {banner: 5m, video: 6h, audio: 6h, native: 6h}
              requires_approval: true
              ready_path: /ready
            index:
              billing_window: {banner: 10m, video: 3h, audio: 3h, native: 3h}
            openx:
              default_tmax: 125ms
              billing_notice: markup
              encrypted: {price_macro: "${AUCTION_PRICE:OXCRYPT}", price_unit: impression_micros}
            pubmatic:
              default_tmax: 100ms
              billing_notice: markup
            prebid-server:
              billing_notice: markup
              expects_prices: false
              reads_mtype: false
            """;

    private ExchangeProfiles() {}

    /** The exchange's settings, with its profile's in place of the absent ones. */
    static Setting fill(Setting exchange) {
        if (exchange.get("profile").isAbsent()) {
            return exchange;
        }
        JsonNode all = all();
        List<String> names = all.propertyStream().map(Map.Entry::getKey).toList();
        var filled = (ObjectNode) all.get(
                exchange.get("profile").matching(String.join("|", names), "one of " + String.join(", ", names)));
        if (filled.remove("encrypted") instanceof ObjectNode more
                && !exchange.get("price_encryption").isAbsent()) {
            filled.setAll(more);
        }
        exchange.keys().stream()
                .filter(key -> !exchange.get(key).isAbsent())
                .forEach(key -> filled.set(key, exchange.get(key).value()));
        return new Setting(exchange.path(), filled, exchange.folder());
    }

    static boolean countsDisclosedBytes(Setting exchange) {
        return exchange.get("profile").or("", Setting::text).equals("prebid-server");
    }

    private static JsonNode all() {
        try {
            return new YAMLMapper().readTree(PROFILES);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
