package org.tamberlane.campaign.meaning;

import com.ibm.icu.text.IDNA;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Knows the services that show another site's page at an address of their own: AMP caches, translators and archives. */
public final class PageCopies {
    /** Every such service's host starts with one of these, once {@code www.} is gone, or lies in one of the domains. */
    public static final List<String> HOST_STARTS = List.of("google.", "bing.", "translate.google.");

    public static final List<String> DOMAINS = List.of(
            "ampproject.org",
            "ampproject.net",
            "bing-amp.com",
            "amp.cloudflare.com",
            "translate.goog",
            "web.archive.org",
            "webcache.googleusercontent.com");

    /** Its first label spells the site, with a dash for each dot and two for each dash, or is a hash. */
    private static final Pattern CACHE_HOST = Pattern.compile(
            "(?:([\\w-]+)\\.)?(?:cdn\\.ampproject\\.org|bing-amp\\.com|amp\\.cloudflare\\.com|translate\\.goog)");

    private static final Pattern CACHE_PATH =
            Pattern.compile("/(?:[cvir]|wp|ii(?:/w\\d+)?)/(?:s/)?(.+)", Pattern.DOTALL);

    private static final Pattern ORIGINAL_IN_ADDRESS = Pattern.compile(
            "(?:(?:google|bing)\\.[a-z.]+/amp/(?:s/)?"
                    + "|translate\\.google\\.[a-z.]+/[^?]*+\\?(?:[^&]*+&)*?u="
                    + "|web\\.archive\\.org/web/\\w++/"
                    + "|webcache\\.googleusercontent\\.com/search\\?(?:[^&]*+&)*?q=cache:(?:[\\w-]{12}:)?)([^&+]*+).*",
            Pattern.DOTALL);

    private static final IDNA UTS_46 = IDNA.getUTS46Instance(IDNA.NONTRANSITIONAL_TO_UNICODE);

    private PageCopies() {}

    /** The address of the page that this one copies: null if it is no copy, and empty if it does not say. */
    static @Nullable String original(String host, String path) {
        Matcher cache = CACHE_HOST.matcher(host);
        if (cache.matches()) {
            Matcher named = CACHE_PATH.matcher(path);
            if (!host.endsWith(".goog") && named.matches()) {
                return named.group(1);
            }
            return cache.group(1) == null ? "" : siteSpeltBy(cache.group(1));
        }
        if (host.endsWith(".ampproject.net")) { // the frame of an ad on some AMP page
            return "";
        }
        Matcher address = ORIGINAL_IN_ADDRESS.matcher(host + path);
        return address.matches() ? address.group(1) : null;
    }

    private static String siteSpeltBy(String label) {
        String text = UTS_46.labelToUnicode(label, new StringBuilder(), new IDNA.Info())
                .toString();
        if (text.length() > 4
                && text.startsWith("0-")
                && text.endsWith("-0")) { // which keep a label from looking like punycode
            text = text.substring(2, text.length() - 2);
        }
        String site = text.replace('-', '.').replace("..", "-");
        return site.contains(".") ? site : "";
    }
}
