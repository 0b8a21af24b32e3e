package org.tamberlane.campaign.meaning;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Stream;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.Crid;

/**
 * The domains to which a creative's clicks may lead. A click's address carries them as digests, so that any bidder can judge a
 * destination, and an address that has been served never changes its meaning.
 */
public final class ClickDomains {
    public static final int MOST = 20;

    /** Too many for anyone to find another name with the same. */
    private static final int DIGEST_BYTES = 10;

    private ClickDomains() {}

    /** Of its {@code domain} and its {@code click_domains}. A public suffix is left out, since anyone can have a name under it. */
    public static byte[] digests(Creative creative) {
        var all = new ByteArrayOutputStream();
        Stream.concat(Stream.of(creative.domain()), creative.serving().clickDomains().stream())
                .map(ClickDomains::ascii)
                .filter(domain -> !domain.isEmpty() && !RegisteredDomains.isSuffix(domain))
                .distinct()
                .forEach(domain -> all.writeBytes(digest(domain)));
        return all.toByteArray();
    }

    /** Whether a host in ASCII is one of those domains, or lies under one. */
    public static boolean include(byte[] digests, int from, int length, String host) {
        for (String domain = host.toLowerCase(Locale.ROOT); ; domain = domain.substring(domain.indexOf('.') + 1)) {
            byte[] digest = digest(domain);
            for (int at = from; at < from + length; at += DIGEST_BYTES) {
                if (Arrays.equals(digests, at, at + DIGEST_BYTES, digest, 0, DIGEST_BYTES)) {
                    return true;
                }
            }
            if (domain.indexOf('.') < 0) {
                return false;
            }
        }
    }

    /** As a browser sends it, or empty if it is no domain. */
    public static String ascii(String domain) {
        return Address.wholeName(domain);
    }

    private static byte[] digest(String domain) {
        return Arrays.copyOf(Crid.sha256().digest(domain.getBytes(US_ASCII)), DIGEST_BYTES);
    }
}
