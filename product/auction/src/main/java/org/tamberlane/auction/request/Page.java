package org.tamberlane.auction.request;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.OwnCodes;

/** What only some campaigns ask about the site, app or screen. It is decoded when the first one does. */
public final class Page {
    /** The decoder of the request, whose body must not have changed. */
    public interface Source {
        void fillHosts(PageHosts hosts);

        void fillCategories(PageCategories categories);
    }

    private final PageHosts hosts = new PageHosts();
    private final PageCategories categories = new PageCategories();
    private OwnCodes ownCodes = OwnCodes.NONE;
    private @Nullable Source source;
    private boolean hostsFilled;
    private boolean categoriesFilled;

    @SuppressWarnings("ReferenceEquality")
    public void setSource(Source decoder) {
        if (source != decoder) { // Storing a reference costs a collector's barrier.
            source = decoder;
        }
    }

    /** What a block list is held against: the app's names, the domain, the page's host, the publisher's domain and their parent domains. */
    public KeySet blockableProperties() {
        return hosts().keys;
    }

    /** Whether the site can't be read, or the page is a copy that does not say whose, or the bundle a store's page that hides it. */
    public boolean hidesSite() {
        return hosts().hidesSite;
    }

    public PageCategories categories() {
        if (!categoriesFilled) {
            categoriesFilled = true;
            categories.clear();
            Objects.requireNonNull(source).fillCategories(categories);
        }
        categories.list.setOwnCodes(ownCodes);
        return categories;
    }

    /** Decodes all of it at once, for a page so long that it could pass a limit. That must be known before matching. */
    public void fill() {
        hosts();
        categories();
    }

    @SuppressWarnings("ReferenceEquality")
    void setOwnCodes(OwnCodes ofExchange) {
        if (ownCodes != ofExchange) {
            ownCodes = ofExchange;
        }
    }

    void clear() {
        hostsFilled = false;
        categoriesFilled = false;
    }

    private PageHosts hosts() {
        if (!hostsFilled) {
            hostsFilled = true;
            hosts.clear();
            Objects.requireNonNull(source).fillHosts(hosts);
            hosts.finish();
        }
        return hosts;
    }
}
