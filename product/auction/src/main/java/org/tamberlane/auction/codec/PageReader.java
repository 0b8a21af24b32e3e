package org.tamberlane.auction.codec;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.Limits;
import org.tamberlane.auction.request.Page;
import org.tamberlane.auction.request.PageCategories;
import org.tamberlane.auction.request.PageHosts;
import org.tamberlane.auction.text.Values;

/** Remembers where the site, app or screen stands in the body, and goes back there when a {@link Page} asks. */
final class PageReader implements Page.Source {
    /** Only longer objects can pass a limit. */
    private static final int MAX_DEFERRED_BYTES = 2048;

    private final Values in;
    private final IntArrayList positions = new IntArrayList();
    private int bytes;

    PageReader(Values in) {
        this.in = in;
    }

    void clear() {
        positions.clear();
        bytes = 0;
    }

    /** For an object that has just been passed. */
    void add(int position) {
        positions.add(position);
        bytes += in.bytesSince(position);
    }

    boolean canWait() {
        return bytes <= MAX_DEFERRED_BYTES;
    }

    @Override
    public void fillHosts(PageHosts hosts) {
        boolean outer = in.beginPart();
        for (int i = 0; i < positions.size(); i++) {
            in.returnTo(positions.getInt(i));
            for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
                switch (field) {
                    case Field.DOMAIN -> hosts.addDomain(CommonValues.readApp(in));
                    case Field.PAGE -> hosts.addPage(CommonValues.readName(in, Kind.PROPERTY));
                    case Field.BUNDLE -> hosts.addBundle(CommonValues.readApp(in));
                    case Field.STOREURL -> readStoreUrl(hosts);
                    case Field.PUBLISHER -> readPublisher(hosts);
                    default -> in.skip();
                }
            }
        }
        hosts.hidesSite |= !in.endPart(outer);
    }

    @Override
    public void fillCategories(PageCategories categories) {
        for (int i = 0; i < positions.size(); i++) {
            in.returnTo(positions.getInt(i));
            CategoryReader.read(in, categories);
        }
    }

    /** A request need not have one, so one that is no text raises no doubt. */
    private void readStoreUrl(PageHosts hosts) {
        if (in.atObject()) {
            in.skip();
            return;
        }
        for (boolean more = in.firstItem(); more; more = in.nextItem()) {
            if (in.atScalar()) {
                hosts.addStoreUrl(CommonValues.readApp(in), in.effort);
            } else {
                in.skip();
            }
        }
    }

    private void readPublisher(PageHosts hosts) {
        for (int field = in.firstFieldIfObject(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.DOMAIN) {
                for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                    in.effort.spend(Limits.PAGE_EFFORT);
                    hosts.addPublisherDomain(CommonValues.readName(in, Kind.PROPERTY));
                }
            } else {
                in.skip();
            }
        }
    }
}
