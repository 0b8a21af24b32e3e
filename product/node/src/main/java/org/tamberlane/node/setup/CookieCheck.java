package org.tamberlane.node.setup;

import java.util.List;
import java.util.Locale;
import org.tamberlane.campaign.meaning.RegisteredDomains;
import org.tamberlane.node.config.FleetConfig;

/** Whether browsers will keep the cookie with their id, by the rules of RFC 6265, and send it to every region. */
final class CookieCheck {
    private CookieCheck() {}

    static List<String> warnings(FleetConfig fleet) {
        List<String> hosts = fleet.regions().stream()
                .map(region -> hostOf(region.noticeUrl()))
                .distinct()
                .toList();
        if (fleet.cookieDomain() == null) {
            boolean syncs =
                    fleet.exchanges().stream().anyMatch(each -> each.users().syncUrl() != null);
            return syncs && hosts.size() > 1
                    ? List.of("cookie_domain: is not set, so a browser gets another id at each of "
                            + String.join(", ", hosts))
                    : List.of();
        }
        String domain = fleet.cookieDomain().replaceFirst("^\\.", "").toLowerCase(Locale.ROOT);
        if (RegisteredDomains.isSuffix(domain)) {
            return List.of("cookie_domain: " + domain + " is a public suffix, for which browsers keep no cookie");
        }
        return hosts.stream()
                .filter(host -> !("." + host).endsWith("." + domain))
                .map(host -> "cookie_domain: " + domain + " does not cover " + host
                        + ", the host of a notice_url, so browsers discard the cookie that is set there")
                .toList();
    }

    private static String hostOf(String url) {
        return url.replaceFirst("^[^/]*//([^/]*?)(?::\\d+)?(?:/.*)?$", "$1").toLowerCase(Locale.ROOT);
    }
}
