package org.tamberlane.node.config;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tamberlane.campaign.Conversion;
import org.tamberlane.campaign.Currencies;
import org.tamberlane.campaign.ExchangeRules;
import org.tamberlane.campaign.ExchangeRules.BillingNotice;
import org.tamberlane.campaign.meaning.Macros;
import org.tamberlane.node.config.ExchangeConfig.PriceEncryption;
import org.tamberlane.node.config.ExchangeConfig.PriceUnit;

/** Reads one entry under {@code exchanges}. */
final class ExchangeReader {
    private static final int LEAST_KEY_LENGTH = 8;

    private ExchangeReader() {}

    static ExchangeConfig read(Setting exchange, Setting maxBillingWindow, boolean logsAuctions) {
        exchange.allowing(
                "name",
                "key_files",
                "key_header",
                "network_allowance",
                "default_tmax",
                "final_losses",
                "expects_notices",
                "expects_prices",
                "states_gdpr",
                "eid_sources",
                "uses_user_id",
                "sync_url",
                "seat",
                "bid_ext",
                "price_step",
                "price_macro",
                "price_unit",
                "price_encryption",
                "verification_macro",
                "category_map",
                "currency",
                "billing_ids",
                "requires_approval",
                "billing_window",
                "bid_feedback",
                "billing_notice",
                "profile",
                "ready_path",
                "click_macro",
                "report_losses",
                "reads_mtype");
        Duration allowance = exchange.get("network_allowance").or(Duration.ofMillis(10), s -> s.duration("0ms", "10s"));
        Duration defaultTmax = exchange.get("default_tmax").or(Duration.ofMillis(80), s -> s.duration("1ms", "60s"));
        exchange.get("network_allowance")
                .require(allowance.compareTo(defaultTmax) < 0, "must be shorter than default_tmax");
        List<PriceEncryption> encryption = exchange.get("price_encryption").or(List.of(), ExchangeReader::pairsOfKeys);
        exchange.get("price_unit")
                .require(
                        encryption.isEmpty() || !exchange.get("price_unit").isAbsent(),
                        "is required with price_encryption, since a wrong guess is off a thousandfold");
        return new ExchangeConfig(
                exchange.get("name").name(),
                exchange.get("key_files").list(file -> file.secret(LEAST_KEY_LENGTH)),
                exchange.get("key_header").or("X-Api-Key", s -> s.matching("[A-Za-z0-9_-]+", "an HTTP header's name")),
                allowance,
                defaultTmax,
                exchange.get("final_losses").or(false, Setting::flag),
                exchange.get("expects_notices").or(true, Setting::flag),
                exchange.get("expects_prices").or(true, Setting::flag),
                exchange.get("states_gdpr").or(false, Setting::flag),
                ExchangeUsers.read(exchange),
                exchange.get("seat").optional(Setting::text),
                exchange.get("bid_ext").optional(ExchangeReader::jsonObject),
                exchange.get("price_macro").or("${AUCTION_PRICE}", s -> macro(s, "${AUCTION_PRICE}")),
                exchange.get("price_unit").or(PriceUnit.CPM, s -> s.choice(PriceUnit.class)),
                encryption,
                exchange.get("verification_macro").optional(s -> macro(s, "%%?VERIFICATION:1:0%%")),
                exchange.get("category_map").or(Map.of(), ExchangeReader::categoryMap),
                rules(exchange, logsAuctions && exchange.get("final_losses").or(false, Setting::flag)),
                BillingConfig.read(exchange, maxBillingWindow),
                exchange.get("ready_path").optional(ExchangeReader::readyPath));
    }

    private static ExchangeRules rules(Setting exchange, boolean usuallyReportsLosses) {
        return new ExchangeRules(
                Currencies.of(exchange.get("currency")
                        .or("USD", s -> s.matching("[A-Z]{3}", "a code of three capitals, such as EUR"))),
                exchange.get("price_step").or(Conversion.USUAL_STEP, ExchangeReader::stepNanos),
                exchange.get("billing_ids")
                        .or(
                                List.of(),
                                ids -> ids.list(id ->
                                        Long.parseLong(id.matching("[1-9][0-9]{0,17}", "a whole number above 0")))),
                exchange.get("requires_approval").or(false, Setting::flag),
                exchange.get("billing_notice").or(BillingNotice.BURL, s -> s.choice(BillingNotice.class)),
                exchange.get("click_macro").or("", s -> macro(s, "%%CLICK_URL_UNESC%%")),
                exchange.get("report_losses").or(usuallyReportsLosses, Setting::flag),
                ExchangeProfiles.countsDisclosedBytes(exchange),
                exchange.get("reads_mtype").or(true, Setting::flag));
    }

    private static long stepNanos(Setting step) {
        String text = step.value().isNumber()
                ? step.value().decimalValue().stripTrailingZeros().toPlainString()
                : step.text();
        step.require(
                text.matches("0\\.0{0,5}10*|10{0,4}"), "must be a power of ten from 0.000001 to 10000, such as 0.01");
        return new BigDecimal(text).movePointRight(9).longValueExact();
    }

    private static String readyPath(Setting path) {
        path.matching("(/[A-Za-z0-9._~-]{1,64}){1,8}", "a path such as /ready");
        path.require(
                !path.text().matches("(?i).*/(bid|win|loss|report|click)/.*"),
                "must not lie under /bid, /win, /loss, /report or /click");
        return path.text();
    }

    private static Map<String, List<String>> categoryMap(Setting map) {
        Map<String, List<String>> categories = new HashMap<>();
        for (String code : map.keys()) {
            Setting mapped = map.get(code);
            categories.put(code, mapped.value().isArray() ? mapped.list(Setting::text) : List.of(mapped.text()));
        }
        return categories;
    }

    private static String macro(Setting setting, String example) {
        return setting.matching("[!-~&&[^\"\\\\&#]]{1,64}", "a macro such as " + example);
    }

    private static String jsonObject(Setting setting) {
        setting.require(setting.value().isObject(), "must be an object");
        setting.require(!Macros.hasOurs(setting.value().toString()), "has a macro that is never filled here");
        return setting.value().toString();
    }

    private static List<PriceEncryption> pairsOfKeys(Setting oneOrList) {
        if (!oneOrList.value().isArray()) {
            return List.of(pairOfKeys(oneOrList));
        }
        oneOrList.require(oneOrList.value().size() <= PriceEncryption.MOST_PAIRS, "must list one or two pairs of keys");
        return oneOrList.list(ExchangeReader::pairOfKeys);
    }

    private static PriceEncryption pairOfKeys(Setting keys) {
        keys.allowing("encryption_key_file", "integrity_key_file");
        return new PriceEncryption(
                keys.get("encryption_key_file").secret(LEAST_KEY_LENGTH),
                keys.get("integrity_key_file").secret(LEAST_KEY_LENGTH));
    }
}
