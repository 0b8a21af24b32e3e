package org.tamberlane.auction.request;

import org.tamberlane.auction.key.Apps;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.key.ParsedAddresses;
import org.tamberlane.auction.key.Sites;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.Text;

/** The names under which a site or app may be blocked. The decoder allows for the effort of parsing each. */
public final class PageHosts {
    /** Set by the decoder too, if a name can't be read. */
    public boolean hidesSite;

    final KeySet keys = new KeySet();

    /** Of names that block, but do not make up for a domain or page that can't be read. */
    private final KeySet ofOptionalNames = new KeySet();

    private final Sites sites = new Sites();
    private final ParsedAddresses storeUrls = new ParsedAddresses((url, parsed) -> {
        Apps.addStoreUrl(url, sites, parsed);
        return true;
    });
    private boolean statesSite;

    public void addDomain(Text domain) {
        addPage(domain);
        if (domain.find('/', 0) < domain.length()) {
            Apps.addBlockable(domain, keys);
        }
    }

    public void addPage(Text address) {
        statesSite |= !address.isEmpty();
        hidesSite |= !sites.addBlockable(address, keys);
    }

    public void addBundle(Text bundle) {
        keys.add(Kind.PROPERTY.key(bundle));
        hidesSite |= !Apps.addBlockable(bundle, keys);
    }

    public void addStoreUrl(Text url, Effort effort) {
        storeUrls.add(url, ofOptionalNames, effort);
    }

    /** Prebid puts the site's root domain there. Others put a company's name, which hides nothing. */
    public void addPublisherDomain(Text domain) {
        sites.addBlockable(domain, ofOptionalNames);
    }

    void clear() {
        hidesSite = false;
        statesSite = false;
        keys.clear();
        ofOptionalNames.clear();
    }

    void finish() {
        hidesSite |= statesSite && keys.isEmpty();
        keys.addAll(ofOptionalNames);
    }
}
