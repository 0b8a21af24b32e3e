package org.tamberlane.auction.request;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.json.MalformedRequest;
import org.tamberlane.auction.json.Text;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;

/** Where the ad would be shown, and to whom: what campaigns target. A value that makes no sense counts as unknown. */
public final class Context {
    /** Of the site or app, or both if the request has both. */
    public final KeySet properties = new KeySet();

    /** What a block list is held against: the properties, the page's host and their parent domains. */
    public final KeySet blockableProperties = new KeySet();

    /** With their parents. */
    public final KeySet categories = new KeySet();

    /** Empty where privacy forbids their use. */
    public final KeySet segments = new KeySet();

    public long operatingSystem;

    /** 0 if unknown. */
    public int deviceType;

    final Privacy privacy = new Privacy();
    private final Place devicePlace = new Place();
    private final Place homePlace = new Place();
    private long siteDomain;
    private long appBundle;

    /** The device's place, or the user's if that alone names a country. */
    public Place place() {
        boolean useHome =
                devicePlace.country == Kind.NO_KEY && (homePlace.country != Kind.NO_KEY || devicePlace.isUnknown());
        return useHome ? homePlace : devicePlace;
    }

    void clear() {
        properties.clear();
        siteDomain = Kind.NO_KEY;
        appBundle = Kind.NO_KEY;
        blockableProperties.clear();
        categories.clear();
        segments.clear();
        operatingSystem = Kind.NO_KEY;
        deviceType = 0;
        privacy.clear();
        devicePlace.clear();
        homePlace.clear();
    }

    void read(Field object, JsonValues in) {
        boolean outer = in.beginPart();
        switch (object) {
            case DEVICE -> readDevice(in);
            case USER -> readUser(in);
            case REGS -> privacy.readRegs(in);
            default -> readProperty(in, object == Field.APP);
        }
        in.endPart(outer);
    }

    void finish() {
        if (Math.max(segments.size(), categories.size()) > Limits.TARGETED_VALUES) {
            throw new MalformedRequest("more than " + Limits.TARGETED_VALUES + " segments or content categories");
        }
        properties.add(siteDomain);
        properties.add(appBundle);
        if (!privacy.allowsSegments()) {
            segments.clear();
        }
        place().finish();
    }

    private void readProperty(JsonValues in, boolean isApp) {
        for (Field field = in.firstField(); field != null; field = in.nextField()) {
            switch (field) {
                case DOMAIN, PAGE -> {
                    Text domain = in.text();
                    Kind.PROPERTY.addWithParents(domain, blockableProperties);
                    if (field == Field.DOMAIN && !isApp) {
                        siteDomain = Kind.PROPERTY.key(domain);
                    }
                }
                case BUNDLE -> {
                    long bundle = Kind.PROPERTY.key(in.text());
                    appBundle = isApp ? bundle : appBundle;
                    blockableProperties.add(bundle);
                }
                case CAT, SECTIONCAT, PAGECAT -> readCategories(in);
                case CONTENT -> readContent(in);
                default -> in.skip();
            }
        }
    }

    private void readContent(JsonValues in) {
        for (Field field = in.firstField(); field != null; field = in.nextField()) {
            if (field == Field.CAT) {
                readCategories(in);
            } else {
                in.skip();
            }
        }
    }

    private void readCategories(JsonValues in) {
        for (boolean more = in.firstItem(); more; more = in.nextItem()) {
            Kind.CATEGORY.addWithParents(in.text(), categories);
        }
    }

    private void readDevice(JsonValues in) {
        for (Field field = in.firstField(); field != null; field = in.nextField()) {
            switch (field) {
                case GEO -> devicePlace.read(in);
                case OS -> operatingSystem = Kind.OPERATING_SYSTEM.key(in.text());
                case DEVICETYPE -> deviceType = in.integer(0);
                case DNT, LMT -> privacy.readOptOutFlag(in);
                default -> in.skip();
            }
        }
    }

    private void readUser(JsonValues in) {
        for (Field field = in.firstField(); field != null; field = in.nextField()) {
            switch (field) {
                case GEO -> homePlace.read(in);
                case DATA -> {
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        readDataProvider(in);
                    }
                }
                case CONSENT -> privacy.readConsent(in);
                case EXT -> privacy.readUserExt(in);
                default -> in.skip();
            }
        }
    }

    private void readDataProvider(JsonValues in) {
        for (Field field = in.firstField(); field != null; field = in.nextField()) {
            if (field == Field.SEGMENT) {
                for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                    readSegment(in);
                }
            } else {
                in.skip();
            }
        }
    }

    private void readSegment(JsonValues in) {
        for (Field field = in.firstField(); field != null; field = in.nextField()) {
            if (field == Field.ID) {
                segments.add(Kind.SEGMENT.key(in.text()));
            } else {
                in.skip();
            }
        }
    }
}
