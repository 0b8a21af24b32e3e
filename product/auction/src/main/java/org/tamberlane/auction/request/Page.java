package org.tamberlane.auction.request;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.json.Text;
import org.tamberlane.auction.key.Apps;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.key.OwnCodes;
import org.tamberlane.auction.key.ParsedAddresses;
import org.tamberlane.auction.key.Sites;

/** What only some campaigns ask about the site, app or screen. It is read from the body when the first one does. */
public final class Page {
    /** Longer objects are read at once, since only they can pass a limit, which must be known before matching. */
    private static final int MAX_DEFERRED_BYTES = 2048;

    private final JsonValues in;
    private final IntArrayList positions = new IntArrayList();
    private final Sites sites = new Sites();
    private final KeySet blockableProperties = new KeySet();
    private final KeySet ofOptionalNames = new KeySet();
    private final ParsedAddresses storeUrls = new ParsedAddresses((url, keys) -> {
        Apps.addStoreUrl(url, sites, keys);
        return true;
    });
    private final PageCategories categories = new PageCategories();
    private OwnCodes ownCodes = OwnCodes.NONE;
    private int bytes;
    private boolean hostsRead;
    private boolean categoriesRead;
    private boolean hidesSite;

    Page(JsonValues in) {
        this.in = in;
    }

    /** What a block list is held against: the app's names, the domain, the page's host, the publisher's domain and their parent domains. */
    public KeySet blockableProperties() {
        if (!hostsRead) {
            readHosts();
        }
        return blockableProperties;
    }

    /** Whether the site can't be read, or the page is a copy that does not say whose, or the bundle a store's page that hides it. */
    public boolean hidesSite() {
        blockableProperties();
        return hidesSite;
    }

    public PageCategories categories() {
        if (!categoriesRead) {
            readCategories();
        }
        categories.list.setOwnCodes(ownCodes);
        return categories;
    }

    @SuppressWarnings("ReferenceEquality")
    void setOwnCodes(OwnCodes ofExchange) {
        if (ownCodes != ofExchange) {
            ownCodes = ofExchange;
        }
    }

    void clear() {
        positions.clear();
        bytes = 0;
        hostsRead = false;
        categoriesRead = false;
    }

    /** For an object that has just been passed. */
    void add(int position) {
        positions.add(position);
        bytes += in.bytesSince(position);
    }

    /** After the whole request has been passed. */
    void finish() {
        if (bytes > MAX_DEFERRED_BYTES) {
            readHosts();
            readCategories();
        }
    }

    private void readHosts() {
        hostsRead = true;
        hidesSite = false;
        blockableProperties.clear();
        ofOptionalNames.clear();
        boolean stated = false;
        boolean outer = in.beginPart();
        for (int i = 0; i < positions.size(); i++) {
            in.returnTo(positions.getInt(i));
            for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
                switch (field) {
                    case Field.DOMAIN -> {
                        Text domain = CommonValues.readApp(in);
                        stated |= !domain.isEmpty();
                        hidesSite |= !sites.addBlockable(domain, blockableProperties);
                        if (domain.find('/', 0) < domain.length()) {
                            Apps.addBlockable(domain, blockableProperties);
                        }
                    }
                    case Field.PAGE -> {
                        Text address = CommonValues.readName(in, Kind.PROPERTY);
                        stated |= !address.isEmpty();
                        hidesSite |= !sites.addBlockable(address, blockableProperties);
                    }
                    case Field.BUNDLE -> {
                        Text bundle = CommonValues.readApp(in);
                        blockableProperties.add(Kind.PROPERTY.key(bundle));
                        hidesSite |= !Apps.addBlockable(bundle, blockableProperties);
                    }
                    case Field.STOREURL -> readStoreUrl();
                    case Field.PUBLISHER -> readPublisher();
                    default -> in.skip();
                }
            }
        }
        hidesSite |= !in.endPart(outer) || (stated && blockableProperties.isEmpty());
        blockableProperties.addAll(ofOptionalNames);
    }

    /** A request need not have one, so one that is no text raises no doubt. */
    private void readStoreUrl() {
        if (in.atObject()) {
            in.skip();
            return;
        }
        for (boolean more = in.firstItem(); more; more = in.nextItem()) {
            if (in.atScalar()) {
                storeUrls.add(CommonValues.readApp(in), ofOptionalNames, in.effort);
            } else {
                in.skip();
            }
        }
    }

    /** Prebid puts the site's root domain here. Others put a company's name, so one that is no domain raises no doubt. */
    private void readPublisher() {
        for (int field = in.firstFieldIfObject(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.DOMAIN) {
                for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                    in.effort.spend(Context.PAGE_EFFORT);
                    sites.addBlockable(CommonValues.readName(in, Kind.PROPERTY), ofOptionalNames);
                }
            } else {
                in.skip();
            }
        }
    }

    private void readCategories() {
        categoriesRead = true;
        categories.clear();
        for (int i = 0; i < positions.size(); i++) {
            in.returnTo(positions.getInt(i));
            categories.read(in);
        }
    }
}
