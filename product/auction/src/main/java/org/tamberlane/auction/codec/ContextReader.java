package org.tamberlane.auction.codec;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.key.Apps;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.Context;
import org.tamberlane.auction.request.Limits;
import org.tamberlane.auction.request.Place;
import org.tamberlane.auction.request.Segments;
import org.tamberlane.auction.text.Text;
import org.tamberlane.auction.text.Values;

/** Reads the device and the user, and the names of the site or app. */
final class ContextReader {
    private ContextReader() {}

    static void read(int object, Values in, Context context, UserIdReader ids) {
        boolean outer = in.beginPart();
        switch (object) {
            case Field.DEVICE -> readDevice(in, context, ids);
            case Field.USER -> readUser(in, context);
            case Field.REGS -> PrivacyReader.readRegs(in, context.privacy);
            default -> readProperty(in, context, object == Field.APP);
        }
        in.endPart(outer);
    }

    private static void readProperty(Values in, Context context, boolean isApp) {
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.DOMAIN || field == Field.PAGE) {
                in.effort.spend(Limits.PAGE_EFFORT);
            }
            if (field == Field.DOMAIN && !isApp) {
                Text domain = in.text();
                context.nameProperty(domain);
                context.siteDomain = Kind.PROPERTY.key(domain, in.effort);
            } else if (field == Field.BUNDLE && isApp) {
                Text bundle = in.text();
                if (context.siteDomain == Kind.NO_KEY) {
                    context.nameProperty(bundle);
                }
                context.appBundle = Apps.key(bundle, in.effort);
            } else {
                QuantityReader.read(field, in, context.quantity);
            }
        }
    }

    private static void readDevice(Values in, Context context, UserIdReader ids) {
        if (in.atMisshapenObject()) {
            context.devicePlace.obscure();
            context.privacy.forbid();
        }
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.GEO -> readPlace(in, context.devicePlace);
                case Field.OS -> context.operatingSystem = CommonValues.readKey(in, Kind.OPERATING_SYSTEM);
                case Field.DEVICETYPE -> context.deviceType = in.integer(0);
                case Field.DNT, Field.LMT -> context.privacy.forbidIf(in.flag());
                case Field.IFA -> {
                    ids.noteDeviceId();
                    in.skip();
                }
                case Field.EXT -> readDeviceExt(in, context);
                default -> in.skip();
            }
        }
    }

    private static void readDeviceExt(Values in, Context context) {
        context.privacy.forbidIf(in.atMisshapenObject());
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.ATTS) {
                PrivacyReader.readTrackingStatus(in, context.privacy);
            } else {
                QuantityReader.read(field, in, context.quantity);
            }
        }
    }

    private static void readUser(Values in, Context context) {
        if (in.atMisshapenObject()) {
            context.homePlace.obscure();
            context.privacy.forbid();
        }
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.GEO -> readPlace(in, context.homePlace);
                case Field.DATA -> readSegments(in, context.segments);
                case Field.CONSENT -> PrivacyReader.readConsent(in, context.privacy);
                case Field.EXT -> PrivacyReader.readUserExt(in, context.privacy);
                default -> in.skip();
            }
        }
    }

    private static void readPlace(Values in, Place place) {
        if (in.atMisshapenObject()) {
            place.obscure();
        }
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.COUNTRY -> {
                    boolean scalar = in.atScalar();
                    place.country = CommonValues.readKey(in, Kind.COUNTRY);
                    if (!scalar) {
                        place.obscure();
                    }
                }
                case Field.CITY -> place.city = CommonValues.readKey(in, Kind.CITY);
                case Field.REGION -> place.setRegion(in.text());
                default -> in.skip();
            }
        }
    }

    private static void readSegments(Values in, Segments segments) {
        boolean outer = in.beginPart();
        for (boolean more = in.firstItem(); more; more = in.nextItem()) {
            readProvider(in, segments);
        }
        segments.complete &= in.endPart(outer);
    }

    private static void readProvider(Values in, Segments segments) {
        long providerId = Kind.NO_KEY;
        long name = Kind.NO_KEY;
        segments.startProvider();
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.ID -> providerId = CommonValues.readKey(in, Kind.PROVIDER);
                case Field.NAME -> name = CommonValues.readKey(in, Kind.PROVIDER);
                case Field.SEGMENT -> {
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        readSegment(in, segments);
                    }
                }
                default -> in.skip();
            }
        }
        segments.endProvider(providerId, name);
    }

    private static void readSegment(Values in, Segments segments) {
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.ID) {
                segments.add(CommonValues.readKey(in, Kind.SEGMENT));
            } else {
                in.skip();
            }
        }
    }
}
