package org.tamberlane.campaign.meaning;

import com.ibm.icu.text.IDNA;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Knows the services that show another site's page at an address of their own: AMP caches, translators and archives. */
public final class PageCopies {
    /** Every such service's host starts with one of these, once {@code www.} is gone, or lies in one of the domains. */
    public static final List<String> HOST_STARTS =
            List.of("google.", "bing.", "translate.google", "web.archive.", "webcache.", "archive.");

    public static final List<String> DOMAINS =
            List.of("ampproject.org", "ampproject.net", "bing-amp.com", "amp.cloudflare.com", "translate.goog");

    /** The label before one of these spells the site, with a dash for each dot and two for each dash, or is a hash. */
    private static final List<String> CACHES =
            List.of("cdn.ampproject.org", "bing-amp.com", "amp.cloudflare.com", "translate.goog");

    /** An AMP cache's path starts with the kind of content, and may go on to an image's width and an {@code s} for HTTPS. */
    private static final Pattern CACHE_PATH = Pattern.compile("/(?:[cvir]|wp|ii(?:/w\\d+)?)/(?:s/)?(?=.)");

    private static final Pattern ORIGINAL_IN_ADDRESS = Pattern.compile("(?:(?:google|bing)\\.[a-z.]+/amp/(?:s/)?"
            + "|translate\\.google(?:usercontent)?\\.[a-z.]+/[^?]*+\\?(?:.*?&)??u="
            + "|web\\.archive\\.org/web/(?:[\\w*]++/)?"
            + "|webcache\\.googleusercontent\\.com/search\\?(?:.*?&)??q=cache:(?:[\\w-]{12}:)?)([^&+]*+)");

    /** These show nothing but other sites' pages. */
    private static final Pattern ONLY_COPIES = Pattern.compile(
            "ampproject\\.org|.*\\.ampproject\\.net|web\\.archive\\.org"
                    + "|(?:webcache|translate)\\.googleusercontent\\.com|translate\\.google\\.[a-z.]+|archive\\.(?:today|ph|is|li|vn|md|fo)");

    private static final IDNA UTS_46 = IDNA.getUTS46Instance(IDNA.NONTRANSITIONAL_TO_UNICODE);

    private PageCopies() {}

    /** The address of the page that this one copies: null if it is no copy, and empty if it does not say. */
    static @Nullable String original(Address copy) {
        String host = copy.name();
        for (int i = 0; i < CACHES.size(); i++) {
            int label = host.length() - CACHES.get(i).length() - 1;
            if (host.endsWith(CACHES.get(i)) && (label < 0 || host.charAt(label) == '.')) {
                Matcher path = CACHE_PATH
                        .matcher(copy.text())
                        .region(copy.restStart(), copy.text().length());
                if (!host.endsWith(".goog") && path.lookingAt()) {
                    return copy.text().substring(path.end());
                }
                return label < 0 ? "" : siteSpeltBy(host.substring(0, label));
            }
        }
        for (int i = 0; i < HOST_STARTS.size(); i++) {
            if (host.startsWith(HOST_STARTS.get(i))) {
                Matcher address = ORIGINAL_IN_ADDRESS.matcher(host + copy.rest());
                if (address.lookingAt()) {
                    return address.group(1);
                }
            }
        }
        return ONLY_COPIES.matcher(host).matches() ? "" : null;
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
