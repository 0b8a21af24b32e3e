package org.tamberlane.node.config;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Macro;

/**
 * How an exchange names users.
 *
 * @param eidSources the sources in {@code user.eids} whose ids are used, in lower case
 * @param syncUrl where {@code /sync/EXCHANGE} sends a browser. It has {@link #USER_ID}, and may have the IAB's consent macros
 */
public record ExchangeUsers(
        List<String> eidSources,
        boolean usesUserId,
        @Nullable String syncUrl) {
    public static final String USER_ID = "${TAMBERLANE_USER_ID}";

    /** No macro stands in its host, so no caller can choose where it leads. */
    private static final String URL_FORM = "https?://[A-Za-z0-9.:\\[\\]-]{1,260}[/?][!-~]{1,2000}";

    static ExchangeUsers read(Setting exchange) {
        return new ExchangeUsers(
                exchange.get("eid_sources")
                        .or(List.of(), all -> all.list(each -> each.text().toLowerCase(Locale.ROOT))),
                exchange.get("uses_user_id").or(false, Setting::flag),
                exchange.get("sync_url").optional(ExchangeUsers::syncUrl));
    }

    private static String syncUrl(Setting setting) {
        String url = setting.matching(URL_FORM, "an address such as https://exchange.example/match?id=" + USER_ID);
        setting.require(url.contains(USER_ID), "must have " + USER_ID);
        setting.require(
                !Macro.without(url.replace(USER_ID, ""), macro -> !macro.isOurs())
                        .contains("${"),
                "has a macro that is never filled here");
        return url;
    }
}
