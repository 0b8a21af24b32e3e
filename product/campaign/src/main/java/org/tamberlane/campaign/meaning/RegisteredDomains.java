package org.tamberlane.campaign.meaning;

import com.google.common.net.InternetDomainName;

/** Tells whose a host is, by the Public Suffix List that Guava carries. */
public final class RegisteredDomains {
    private RegisteredDomains() {}

    /** Its public suffix with one more label, such as acme.co.uk for shop.acme.co.uk. A last label is always a suffix. */
    public static String of(String domain) {
        String host = PropertyNames.host(domain);
        while (host.indexOf('.') != host.lastIndexOf('.') && !isSuffix(host) && !isSuffix(parent(host))) {
            host = parent(host);
        }
        return host;
    }

    private static String parent(String host) {
        return host.substring(host.indexOf('.') + 1);
    }

    /** Whether anyone can register a name under it, as under co.uk. */
    public static boolean isSuffix(String host) {
        return InternetDomainName.isValid(host) && InternetDomainName.from(host).isPublicSuffix();
    }
}
